# After a salvage, an out-of-use disk could not finish its epoch

**How it showed.** A disk had been adopted with `--out-of-use`. A later recovery's survivor had a bad bit among its events, and the disk was adopted again. All its events landed, but the epoch stayed `forked`.

**Found by** a tester, a model, in the fix of bug 200.

**Cause and fix.** Those of bug 306: the salvage had landed the later events under a new epoch, so the journal could not reach its seal. They now wait for it.

**Test.** `TestP2NoSalvagedEventOvertakesOneThatItsJournalSends`. The tester's script passes.
