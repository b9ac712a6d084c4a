# Bug 2271: a restart beside a dead cell overwrote the provisional rows

**Found by** a model that tested this work from outside. The fix of bug 2257 caused it, and no release has it.

**Shows.** A biller was restarted while one of two cells was down. `bills --provisional` fell from 1001 tokens to 1, and said nothing.

**Cause.** The biller stored previews that lacked the silent cell's events since the checkpoint.

**Fix.** It stores none until every cell has answered.

**Cost.** Until then the stored rows do not grow. `/v1/usage` still follows the other cells.

**Test.** `TestBug2271ARestartBesideASilentCellKeepsTheProvisionalRows`.
