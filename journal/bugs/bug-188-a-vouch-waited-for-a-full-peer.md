# `cell vouch` did nothing while a full or hung peer answered

**How it showed.** The replica stayed behind its gate.

**Found by.** The review of release 0.2.0, by a model, as a suspicion.

**Cause.** It waited for each peer that was up to save a new term, which that one could not.

**Fix and cost.** A peer that cannot write is not waited for. This came with the fixes of bugs 33 to 37.

**Tests.** `TestAVouchDoesNotWaitForAPeerThatCannotWrite`, which fails without the fix.
