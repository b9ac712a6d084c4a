# Bug 324: a retry of a billed event that a recovered cell lacks is billed again (partly fixed)

**How it shows.** A meter lands and is billed, but its daemon gets no answer. The cell is recovered from a survivor that lacks it, and the host's disk is gone too. The daemon's retry goes to the host's next journal, lands at the recovery's watermark, and is billed again.

**Found by** the simulation with a damaged survivor, whose seed a model traced. It needs no damage.

**Cause.** A journal learns its host's other ids from the cell's log, and this one is no longer there. The biller's record names billed events by run and number, which a retry on another journal does not share.

**Fix, where the first journal returns.** The retry only had to wait. The welcome names another journal's epoch whose bound is still in the sealed windows, unless the bills show that it lacks nothing that was billed. A journal then holds back its events from the first with an id, and reads the ids once that epoch has caught up (`shipper/await.go`, `intake/awaited.go`). It first sends all that it has for the sealed windows and goes on sending bounds, so two journals cannot wait for each other. As first written, two damaged ones did, since damage pins a bound; a reread found that. Such a journal now leaves its damage behind in the old epoch before it waits.

**Cost.** After a recovery, a host's second journal lands no event with an id until its first is back, adopted or declared lost. That epoch holds the watermark anyway. The welcome has a new field.

**Second fix, where the survivor never knew the first journal.** There was then no epoch to wait for. But the bills show such a journal: they have a run of the host that no epoch has, or more of a run than an image of it saved (`billedForgotten`). Events with ids now wait for that too, until it is back or the recovery is confirmed. Hosts connect before the bills are given, so until then a gap in the host's epoch numbers counts as a sign. An image already waits, as it may have been outrun.

**Its cost.** A new journal of a recovered cell, or one whose epoch an earlier recovery numbered, keeps its events with ids until `--bills`, or with none until `--confirm`. So does an adoption of it. The watermark stands meanwhile in any case. The welcome has two more fields.

**What remains.** The retry is billed again if the first try does not land before it:

- its journal is destroyed, as above, or in seed 1295 at commit 5704066a, where an image has replaced it. In seed 970935 there, the first try's record is damaged and there are no bills, so nothing has its id;
- its journal returns, but must leave it out as billed, and that loss is declared. Seed 930225 at commit eeefd29f has this, with an unchecked clock and no bills;
- the survivor has no epoch of its journal, and the recovery is confirmed without it, or the retry ships before the bills from a journal with no sign of it;
- the retry is in an earlier epoch that its journal sends again, or before an event of a sealed window.

**Why that is open.** With what is kept today, the retry cannot be told from a late event that was never saved, which must be billed. Refusing all such events would lose those. The biller could keep a hash of every billed id for `--max-late`, and the recovery could pass those to the hosts. That is a row for each event in place of a range for each run, and local ids never reach it. It would change the biller's database, the record that a recovery takes, the ledger's checkpoint and the welcome, and has not been built. It was designed twice and put aside, by reading and with no measurement:

- Every id is at least 14 bytes with its content and time, so about 2.5 GB an hour for a cell at its peak. All of a window's must commit before its close, and the biller keeps no event in memory today.
- Each journal's last ids would bound that. But no close can know which journal is about to die, so each would write them for every host, and a retry from further back would still be billed twice.

**What was tried.** A host's new journal shortened its ids' horizon to the end of the billed windows, as it does when the log has expired. The retry was then refused. So was a meter of the same age that had never been sent, which lands today. That trades a double bill for a missing one, and was taken out. The horizon is also checked only at an append, so it cannot stop a retry that was saved before the bills were given.

**Tests.** `TestP7ARetryWaitsForTheBilledEventsThatAnotherJournalHasYetToLandAgain`, `TestP7ARetryWaitsForAJournalThatTheSurvivorNeverKnew`, and the two whose names end in `DoNotWaitForEachOther`. `TestP7ARetryOfABilledEventThatARecoveryLacksIsNotBilledAgain` shows what remains.

**Now listed.** The biller notes, in its checkpoint, how far windows were closed when a cell's life changed. Each later event with meters that is moved out of one of those windows is billed as before, and listed as `maybe_billed`. Listing only where the cell has resealed a window with other events was considered and dropped: a retry can land beside its first try, and the manifests then agree. `TestP7AMeterThatMayHaveBeenBilledBeforeARecoveryIsListed` shows it. The journal still cannot tell the retry, which is what the shipper's test shows.

**A limit.** `TestP7ARetryOfABilledMeterThatARecoveryLacksIsListed` follows the double bill through real processes to its `maybe_billed` entry. The shipper's expected failure is now `TestP7ARetryOfABilledEventThatARecoveryLacksIsMovedOutOfItsWindow`.
