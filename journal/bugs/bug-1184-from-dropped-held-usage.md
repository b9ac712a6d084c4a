# Bug 1184: setting `from` dropped what a lost state was holding

**Found by** a model that was testing delivery after release 0.4.0.

**Showed.** Rows and credits that the lost state had held were neither sent nor listed.

**Cause.** `from` was the manual's only remedy.

**Fix.** `recover` lists them as differences; see [entry 630](../630-a-stripe-state-cannot-be-rebuilt.md).

**Cost.** A lost state needs a person.

**Test.** `TestACreditThatWentInPiecesIsGivenOnceThoughTheStateIsLostOrRestored`.
