# A journal forgot an epoch whose segments it had deleted, so a recovery lost it with no loss

**How it showed.** An epoch landed 100 events after the archive's end, and retired. Its journal deleted them, and rejoined twice. The restored cell never heard of that epoch, and closed the window without them.

**Found by** a tester, a model.

**Cause.** Each new epoch dropped from the state those before the oldest segment, so no hello named them.

**Fix.** The journal remembers the last 64 such epochs, with their names. The cell then enrols them again, and they stall as `damaged` until their loss is declared.

**Cost.** A larger state and hello for a host that rejoins often.

**Beyond those.** The state and the hello must have a bound, so a journal forgets epochs before the last 64, or 16,384 spans of runs. At first that was silent too. The hello now gives each epoch's parent, which the journal already kept. A recovered cell that has heard of neither the oldest epoch in a hello nor its parent enrols a debt, which stalls until a loss is declared. A cell that knows the parent has every earlier enrolment, as its log is a prefix. The stall is needless if the forgotten epochs were empty.

**Tests.** `TestP1AnEpochWhoseSegmentsAreGoneStillOwesItsEvents` and `TestP1EpochsThatAJournalHasForgottenEndAsALoss`.
