# Bug 2260: a recovery forgets a reap in a row that closed early

**Found by** the model that fixed bug 2031.

**Shows.** Under `--by-tenant`, a tenant's row with a reap closes while another host is away. The cell and the reap's host are destroyed, and the recovered cell lacks the reap. The sandbox is then charged to the end of its lease. Only a `resealed` entry for the early window tells. A second model showed the same after `--lost-cell`, if the biller was killed before its next save.

**Cause.** A recovery bills the open windows afresh from the cell, and only whole windows leave a checkpoint.

**Still open.** The state would have to keep some tenants' events from the cell's old life, and read the other tenants' from its new one. Saving the state with every part would mend only the lost cell, and would delay each part by seconds. It was not tried.

**Test.** `TestBug2260AReapInARowThatClosedEarlyOutlivesARecovery` expects the failure.
