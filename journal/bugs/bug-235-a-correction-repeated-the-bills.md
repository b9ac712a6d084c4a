# Correcting a recovery with large bills did not fit a frame

**How it showed.** By reading: raising a recovery's watermark wrote all the bills again in one entry, which past 32 MiB could not be sent to the other replicas.

**Found by** the author of another fix, a model.

**Cause.** A correction begins the life again, which made the ledger forget the bills.

**Fix and cost.** The control says that the bills stay. That is one optional field in an entry.

**Test.** `TestRaisingARecoverysWatermarkTakesASmallEntryWhateverTheBills`, which measures the entry and does not build 32 MiB of bills.
