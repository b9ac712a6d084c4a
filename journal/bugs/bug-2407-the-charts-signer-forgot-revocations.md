# Bug 2407: the chart's signer forgot revocations

**Found by.** It was left open by the fix of bug 1088.

**Showed.** After a restart with an old Secret, a revoked token added hosts. So did any signer with a read-only `--tls-dir` and no `--state-dir`.

**Cause.** The chart gave the signer no disk, and a signer that could not keep its copy only warned.

**Fix.** Such a signer does not start. The chart's signers are a StatefulSet, each with a small volume.

**Cost.** Two volumes of 1 GiB.

**Test.** `TestBug2407ASignerWithNowhereToKeepItsRevocationsDoesNotStart` and `TestTheImageAndTheChart`.
