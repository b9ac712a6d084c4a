# An archive volume that hung looked ready

**How it showed.** After 100 s with nothing archived, `/readyz` was 200 and the log was silent.

**Found by.** A tester, which was a model.

**Cause.** Both told only of errors, and a call to a dead volume never returns one.

**Fix and cost.** Each call to the bucket is timed, and each write within an upload. After 30 s the archiver logs it, and is not ready until it returns. A single request to S3 that takes so long counts too.

**Tests.** `TestAVolumeThatHangsIsNotReadyAndALongUploadIs`, which fails without the fix.
