# No alert for an archiver that restarted through an outage

**How it showed.** With S3 out of reach for 20 minutes, no alert of the archive's fired.

**Found by** the review of release 0.2.0, by a model.

**Cause.** The archiver exited at its start on any error of the bucket, and each start set the checkpoint's age to zero.

**Fix and cost.** It waits for a bucket that does not answer, and exits only on a refusal. Once it can list the archive, the age is that of the newest checkpoint. `PlimsollArchiverNotStarting` covers restarts for other reasons, during which the age cannot be known.

**Tests.** `TestAnArchiverThatStartsInAnOutageWaitsAndSaysSo`, and a case in the alerts' tests.
