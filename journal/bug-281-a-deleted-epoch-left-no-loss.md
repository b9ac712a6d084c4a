# A journal forgot an epoch whose segments it had deleted, so a recovery lost it with no loss

**How it showed.** An epoch landed 100 events after the archive's end, and retired. Its journal deleted them, and rejoined twice. The restored cell never heard of that epoch, and closed the window without them.

**Found by** a tester, a model.

**Cause.** Each new epoch dropped from the state those before the oldest segment, so no hello named them.

**Fix.** The journal remembers the last 64 such epochs, with their names. The cell then enrols them again, and they stall as `damaged` until their loss is declared.

**Cost.** A larger state and hello for a host that rejoins often.

**What is left.** A journal that has had more than 64 epochs, or 16,384 spans of runs in them, since the survivor's end and has deleted them all still forgets the oldest. The state and the hello must have a bound.

**Test.** `TestP1AnEpochWhoseSegmentsAreGoneStillOwesItsEvents`.
