# Bug 274: with a wide `--max-skew`, a loss missed a window

**Showed.** With `--max-skew 1m`, an event was saved 25 s ahead, and its disk was declared lost. Its window was sealed with no event and no loss.

**Found by** a tester, a model.

**Cause.** A loss ended 10 s after its declaration, which is twice the default skew, whatever the host's was.

**Fix.** The hello gives the host's skew, and the ledger keeps the highest of each epoch. A loss reaches twice that far, and at least 10 s. A skew that was raised while the host was cut off, and never told, cannot be known.

**Cost.** An optional field in the hello, and one in an epoch's naming.

**Test.** `TestP6ALossReachesAsFarAheadAsItsHostCouldDate` fails without the fix. The tester's script passes. Nothing else was tried.
