# Bug 4362: a trickle of backlog from each cell

**Area.** store

**Showed.** In `big-fleet`, closes went from 26 to 75 s during the return. Each of the eight cells went on landing about 65,000 events of backlog a second, which added a quarter to the biller's events.

**Cause.** The leader paces a passed host's backlog by what the biller has read. But it lets one entry through each half second whatever the biller says, so that a stuck biller cannot stop the watermark. An entry of backlog has up to 32,768 events. That is little for one cell and a biller with time to spare. It is too much for eight cells and a biller that live load keeps two thirds busy.

**Not fixed.** A slower trickle is one constant, but the proof would then come later, and each cell may still have a million events unread. A better rule would trickle only for a biller that makes no progress at all. Neither could be tried at full size, and nothing smaller shows the trade.

**Test.** `TestBug4362ABacklogWaitsForABillerThatHasLittleTimeToSpare` is marked as a known bug.
