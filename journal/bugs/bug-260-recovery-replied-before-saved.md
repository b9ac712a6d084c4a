# `cell recover` exited 0 before the new life was saved

**How it showed.** A survivor that was killed straight after `cell recover --watermark` had exited 0 came back in its earlier life.

**Found by** a tester, a model.

**Cause.** The request only queued the change, and the reply did not wait for the write. `cell init` replied in the same way.

**Fix.** An operator's request that begins or joins a life is answered once that is on the disk.

**Cost.** The reply waits for the write, and for room if the disk is full.

**Test.** `TestARecoveryIsSavedBeforeItsReply` cuts the power at the reply, and fails without the fix. No test does so for `cell init`.
