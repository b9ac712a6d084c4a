# Bug 367: a tenant whose sandbox the list had dropped lost its grant

**Showed.** One tenant had a sandbox with a lease of ten minutes, and another started 20,000. The first lost its grant. With the host cut off, its windows became final while the sandbox ran, and its reap landed moved.

**Found by** a tester.

**Cause.** That of [366](bug-366-retire-seals-a-host-with-unlisted-sandboxes.md): only listed sandboxes kept a grant.

**Fix.** A dropped sandbox has no tenant left, so no grant is released while one may be running.

**Cost.** Such a host holds more tenants in an absence.

**Test.** `TestP10ATenantKeepsItsGrantThoughTheListHasDroppedItsSandbox`, which fails without the fix. The tester's script passes.

**Area.** agent
