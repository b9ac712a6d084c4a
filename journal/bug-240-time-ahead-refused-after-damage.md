# Bug 240: after damage took an id, a time that is ahead is refused

**Open.**

**Showed.** Twelve seconds after a start that found a damaged record, a request with a new id dated 8 s ahead got a 400, as too old. Release 0.2.0 saved the event and moved it down.

**Found by** a tester.

**Cause.** The fix of bug 204. A lost id may have had a time from a fast clock, and once the record is gone, nothing tells its retry from a new event that is dated ahead.

**Not fixed.** Accepting the event brings back bug 204, which saves a retry twice. A refusal is the lesser fault, as the caller hears of it. No other fix was tried. The message now names the cause.

**The audit.** The tester reports that `audit run tail --rate 30 --seed 10717` breaks `append replies` on these refusals, and on those of times from before the agent's start. The audit is unchanged.

**Test.** `TestATimeAheadIsMovedAfterDamageTookAnID`, marked as a known bug.
