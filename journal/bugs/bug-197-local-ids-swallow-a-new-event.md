# Bug 197: with local ids, a new meter was taken for the retry of one like it

**Showed.** Two meters had one amount and one time in whole seconds. The first landed, and the host's next journal called the second a duplicate: 200 was billed as 100.

**Found by** a tester. The fix of 18 brought it in.

**Cause.** With no id in the log, a retry and a new event with the same content and time leave the same traces.

**Fix.** The log gets the id where that is likely. From a meter whose own time is in whole milliseconds until one with a finer time, ids are shipped in spite of `--local-ids`. Each record already says which it does, so no format changes.

Refusing such an event was rejected: most are true retries, the refusal would fail their whole batch, and one that was saved while cut off has already been confirmed.

**Cost.** A daemon that dates meters by a coarse clock loses the saving. One with a fine clock ships about one id in a thousand.

**What remains.** Two events that are alike to the microsecond, that have no meter, or of which release 0.2 saved the first. [Bug 267](bug-267-coarse-event-with-no-meter.md) fixed the first two, and `docs/promises.md` has the third.

**Tests.** `TestP1WithLocalIDsMetersThatAreAlikeAreToldApart` and `TestP1KeysAndNoIDsAreShippedWhateverTheirTimes`, as later fixes have changed and renamed them. This fix had the other tests of the recall date their meters off the millisecond, so that their ids stayed local.

**Later.** Shipping the ids was [bug 248](bug-248-local-ids-are-shipped.md). A hash beside the block has replaced it, for every type of event, and the test of shipped ids went with it.
