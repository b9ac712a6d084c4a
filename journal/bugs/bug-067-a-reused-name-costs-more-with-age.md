# Bug 67: a name that is used again and again cost more as it aged (partly fixed)

**Partly fixed.**

**Showed.** One name, reused each minute in 12 cells, cost 4 s an hour after two weeks. Found by the review of release 0.2.0.

**Cause.** Three. Older steps were put away only behind a pause of two seconds in every cell, so lives that overlap, or follow at once, stayed in memory and were judged again for each slice. One stay that was never stopped made every later claim of the name fetch its whole past, in case it repeated that stay. And the rules searched a list of hosts for each step.

**Fix.** Where a name's last stays all begin with fresh claims, the lives before them are put away (`rules/bygone.go`). A stay that another host of its cell has followed cannot be repeated, so it no longer counts as open. Hosts are indexed. An hour of the 12-cell name now takes 4 ms after two weeks.

**What failed.** The first cut passed 1,500 histories against `naive`, and was wrong: a wake could find a sleeper of another cell among the steps that were put away, and take its terms. A test of the cut alone found that in its 85,208th history. A million pass now.

**Second fix.** The review's case still failed at times, with 52 ms an hour after two years. The name's past was not fetched. But a worker cleared all of its scratch space after every round, and one slice with the whole past had grown that for good. It now lets go of large scratch space. The case then takes 15 to 19 ms for its hour, and the hours after that take 0.4 ms, as at first.

**Third fix.** A name whose whole history of 24 steps or more has been read stays in memory with its last few lives, also while it is reaped. It puts away only [lives that have ended](../442-forgetting-ended-lives.md), so a move, a wake or a slightly late event asks the archive nothing. That knowledge is not saved: after a restart, the first such event reads the past once more.

**Fourth fix.** A collector's reap fetched the whole past, 12 times an hour. It now does so only on the terms that forgetting uses: within a lease of the ended lives, or for a wake in a new cell after one of them was collected. And a round holds only as many long pasts as fit in a sixteenth of the budget, or one. The other names wait for the next pass.

**What remains.** The whole past is read for the first event that needs it after a restart, for an event that is later than the kept lives, and for a few lives after a kept host's reboot. One name's past must fit in memory then. Nothing is put away behind a namesake that keeps running in another cell, or while lives that move follow each other with no pause. Those steps are counted, and are judged again in each slice.

**What failed for moves.** An adopt from another cell was let off the past if it could only go on with a claim that came after all that is put away, and such an adopt closed the old host's stay to repeats. That matched the whole history on 500,000 generated pasts. But the test's name still asked the archive 4 times an hour. Once the claim is put away, the adopt has only a stand-in before it, which says nothing of its instance, so the next life in another cell asks again. The cost still grew with age, and the change was taken out.

**Cost.** A moved event of such a name now reads the archive, where its steps used to be in memory. No format changes.

**Tests.** `TestAnHourOfAReusedNameCostsTheSameAtAnyAge`, `TestP9BygonesChangeNoLaterCharge`, `TestP9BillsAreThoseOfTheNaiveRules/reuses` and `TestALargeRoundLeavesNoScratchSpaceToClear`. The third fix has `TestBug67AReusedNameThatMovesOrSleepsCostsTheSameAtAnyAge` and `TestP9BillsOfMuchReusedNamesAreThoseOfTheNaiveRules`. The fourth has `TestBug67EndedLivesAreReadForTheEventsThatNeedThem` and `TestBug67ARoundHoldsOnlyAsManyLongPastsAsFitInMemory`. `TestAReusedNameThatAlwaysRunsSomewhereCostsMoreWithAge` shows what remains.
