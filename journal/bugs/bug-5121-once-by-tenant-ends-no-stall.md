# Bug 5121: the cutoff ends no stall of a database that was once billed by tenant

**Area.** biller

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** However long ago a database had had `--by-tenant`, a change to the cutoff began only at the present, so the stalled windows went on waiting.

**Cause.** The change allowed for lost commits that might have closed any window up to the cutoff for some tenant.

**Fix.** It goes by how far the cells have been told that any database with these ids has closed for any tenant. That also covers a twin that bills by tenant, which the old rule missed.

**What is left.** An early close that was lost before any cell heard of it is not allowed for. A window that has closed for some tenant must still wait for the watermark.

**Test.** `TestBug5121TheCutoffEndsAStallOfADatabaseThatWasOnceBilledByTenant`.
