# Bug 2257: a restart beside a dead cell ended live usage

**Found by** a model that tested this work from outside.

**Shows.** A biller was restarted while one of two cells was down. `/v1/usage` answered 503 until that cell was back.

**Cause.** The biller read no cell until all had said who they were.

**Fix.** After 5 s it goes on without those of its pinned cells that are silent, and begins again when one answers. It still waits if a cell is to be dropped or given up.

**Cost.** The state is loaded once more when the cell returns.

**Test.** `TestBug2257ABillerThatStartsBesideASilentCellServesLiveUsage`.
