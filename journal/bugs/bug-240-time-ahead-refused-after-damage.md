# Bug 240: after damage took an id, a time that was ahead was refused

**Showed.** Twelve seconds after a start that found a damaged record, a request with a new id dated 8 s ahead got a 400, as too old. Release 0.2.0 saved the event and moved it down.

**Found by** a tester.

**Cause.** The fix of bug 204. A lost id may have had a time from a fast clock, and once the record was gone, nothing told its retry from a new event that is dated ahead. So all such times were refused.

**Fix.** The journal records the missing fact. Before it saves an id whose own time, or whose wall clock, is more than `--max-skew` ahead, it syncs that time to the file `ahead`. Only those times are refused after a loss. If that file is lost too, or the ids are another journal's, all are, as before.

**Cost.** A second sync for a commit that has such an event, and one every 1.5 s while the wall clock is fast or unchecked and ids are being saved. Past 32 stretches the nearest are joined, so times between them are refused too.

**The audit.** The tester reported that `audit run tail --rate 30 --seed 10717` also breaks `append replies` on refusals of times from before the agent's start. Those remain, and the audit is unchanged.

**Tests.** `TestATimeAheadIsMovedAfterDamageTookAnID`, `TestP1OnlyTheFutureTimesThatLostIDsHadAreRefused`. Those of 204 are unchanged.
