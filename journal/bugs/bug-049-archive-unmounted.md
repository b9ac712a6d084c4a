# The archiver wrote under an empty mount point

**How it showed.** With the directory unmounted, `/readyz` was 200 and retention passed windows that were not in the archive.

**Found by** the review of release 0.2.0, by a model.

**Cause.** The cell's id was read only at the start, and every write makes its directories.

**Fix and cost.** Each write is made only if the id is there and is this cell's, before and after it. A failed step forgets its listing. That is two small reads for each object. Of the same kind: a new file whose directory failed to sync stayed listed, so the retry took it as archived. It is now removed.

**Tests.** `TestAnArchiverStopsWhileItsVolumeIsUnmounted`, which also checks retention, and `TestANewFileWhoseDirectoryFailsToSyncIsNotListed`.
