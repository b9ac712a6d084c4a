# A restart inside a resealed window always failed

**How it showed.** After a recovery, the biller exited at each start, saying that a manifest differed.

**Found by.** The review of release 0.2.0.

**Cause.** A checkpoint that was saved in the new life, inside a closed window, still counted events that only the old life had. The check of the manifest was skipped only if the lives differed.

**Fix and cost.** A closed window that the checkpoint has part of is not checked against its manifest. It is never committed again, and the manifest is still compared with what was billed, so a difference is unresolved.

**Tests.** `TestBillingGoesOnAfterARestartInsideAResealedWindow`.
