# Bug 368: an old stop that was given again took back the next run's renews

**Showed.** An end and a start had one time, and were given again to a new tracker. 21 s were billed as 6.

**Found by** a tester, a model.

**Cause.** The renews were taken back before the journal could call the stop a duplicate, and the guard by time passed a tie.

**Fix.** The lookup of a change from before the tracker began now has its own id. Nothing is saved ahead of one that is known.

**Cost.** None. With no lookup, the tie is still taken for a late stop.

**Test.** `TestAnOldStopThatIsGivenAgainTakesBackNothingOfARunThatBeganAtItsTime`.
