# A preview of one huge tenant outgrew the memory

**How it showed.** The test of a million lines once peaked at 306 MiB of 256. With a request for that tenant's usage it peaked at 643 MiB. No release had the bug.

**Cause.** A preview copied all of a tenant's steps and meters in a slice, even from scratch files. Provisional rows divide their work by tenant, so they did the same.

**Fix.** A preview copies about a thirty-second of the Book's memory for a slice. It reads further segments in place, and passes over the other tenants in them.

**Test.** `TestAMillionLinesOfOneTenantStayWithinTheMemory`, in its previewed cases.
