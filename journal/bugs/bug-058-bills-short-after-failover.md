# `bills` printed too little across a failover

**How it showed.** The primary went while `bills --to` printed. It gave 4,080 of 4,260 rows, and exit 0.

**Found by.** The review of release 0.2.0.

**Cause.** Rows are read in batches, and a later batch could reach a standby that lagged. An empty batch was taken for the end.

**Fix and cost.** Each batch is read in a snapshot that first checks that all which was closed at the start still is. Otherwise `bills` exits 1. That covers windows, adjustments and unresolved entries too, and costs one small query for each batch.

**Tests.** `TestBillsFailsIfTheDatabaseGoesBackWhileItPrints`.
