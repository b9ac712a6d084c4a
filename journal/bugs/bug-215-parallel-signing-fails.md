# Requests that were signed side by side failed

**How it showed.** 3 of 14 renewals exited 1 on a CA that 0.2 had revoked with. The fix of bug 89 brought it in.

**Found by.** A tester, which is a model.

**Cause.** Signing filled `revoked/` without the CA's lock, and every process wrote the same temporary file.

**Fix.** Issuing, signing and revoking all hold the lock, and wait up to 5 minutes for it. Two revocations at once used to fail too.

**Cost.** Commands on one CA take turns.

**Tests.** `TestCommandsOnOneCARunSideBySide`.
