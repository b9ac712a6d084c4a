# A recovery's salvage dropped the hashes of local ids

**How it showed.** With `--local-ids`, a meter landed, and a recovery landed it again. The host's next journal took a new meter of the same amount and time for a retry, so 200 was billed as 100.

**Found by** a tester, a model, in the fix of bug 200.

**Cause.** The survivor copied an entry's batches without their clues. Its note also left out the skew that each epoch allows, which sets how far a loss reaches.

**Fix.** The copy has the clues, and a batch that lands again takes those of its own events, renumbered if it lands under a new epoch. The note and an epoch's departure have the skew.

**Cost.** The clues' bytes in the copy.

**Test.** `TestP1SalvagedEventsKeepTheirCluesAndTheirEpochItsSkew`, which fails without the fix. The tester's script passes.
