# A loss that was declared again in a recovery started later than the first

**How it showed.** `audit run recover-wait` failed `P7 never changes` once: a window that had carried a loss was resealed without it, though the operator had declared that loss again.

**Found by** the audit, in the promise check, by a model.

**Cause.** A loss began at its producer's present bound. A journal had reached the recovered cell before the second declaration, and raised that bound past the window's end.

**Who was wrong.** The system. In the audit the journal was the lost disk itself, so that window lacked nothing. But the cell cannot tell that disk from an older image of it, whose bound rises to the present. The windows that lack the original's events would then carry no loss, although the operator followed the runbook. The audit is unchanged.

**Fix.** Until a recovery is confirmed, a loss starts at the bound that the survivor knew, as it always did for a host that stayed away. The ledger keeps that bound until the confirmation.

**Cost.** One field in version 3 of the ledger's checkpoint. Such a loss can name windows that lack nothing.

**Test.** `TestP6ALossInARecoveryStartsAtTheBoundThatTheSurvivorKnew`. The audit's failure needs a window to end within about a second of the bound, and four runs without the fix did not repeat it. Its cause is from the checker's note on that run, and from reading. That seed passes with the fix, but also did without it.
