# Bug 171: a replay let a late stop end a later run

**How it showed.** A cut-off host rebooted, and its daemon sent a stop from before a sandbox's last wake. The sandbox stayed listed, rightly, but was gone after the next reboot. Found by the author of the fix of bug 111, in fresh seeds of the simulation.

**Cause.** A start replayed the events of earlier boots without knowing which had been dated before the reboot that preceded them.

**Fix.** Each reboot in the mark keeps what tells that, in an optional field.

**Tests.** `TestP9AStopFromBeforeARebootEndsNoLaterRunWhenItIsReplayed`.
