# The survivor of a recovery that was done again led on

**How it showed.** A recovery's survivor went down, the cell was recovered from another disk, and the first survivor returned. It led its own life for good. Hosts retired there with events that the true cell never got, and the archiver deleted the true life's checkpoints.

**Found by** a tester, a model, in the fixes of bugs 45, 48 and 126.

**Cause.** Lives were ordered only by descent, and these two came from one. A lone voter also needed nobody to go on leading. The archiver believed whichever replica answered.

**Fix.** A life records when it began, and that orders two of which neither comes from the other. The earlier is then treated as an ancestor is. A leader that yields steps down, a recovery that is not confirmed gives way while it hears a later one, and a lone survivor listens for a second after a restart. The archive's contents name the last confirmed life. Only a life that comes from it, or a later confirmed one, is archived, and the archiver passes over a replica that offers another.

**Cost.** Optional fields in the state, the hello, an archived checkpoint and `contents.json`, and that second.

**What is left.** The order is by the two survivors' clocks, so it is wrong if they differ by more than the time between the recoveries. Two recoveries that release 0.2 made have no order. A survivor that cannot reach the later life still leads, as in bug 126.

**Tests.** `TestP1TheSurvivorOfARecoveryThatWasDoneAgainLeadsNoMore`, `TestP1ALoneSurvivorThatWasCutOffStepsDownForALaterRecovery` and `TestAnArchiverKeepsAConfirmedLifeWhenAnEarlierOneAnswers`.
