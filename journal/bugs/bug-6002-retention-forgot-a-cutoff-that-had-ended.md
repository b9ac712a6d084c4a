# Bug 6002: retention forgot the closed windows of a biller that had left the cutoff

**Area.** store

**Found by** a model that read the code. Release 0.6.0 has it too.

**Showed.** Only in a test of the core. A biller closed windows without a host, and was changed to `--close-at watermark`. The host returned while the biller was down. Retention then kept only the log from the biller's position, though it may read those windows again to bill the late events. No wrong amount was shown.

**Cause.** The ledger asked only how the database closes now.

**Fix.** It also asks whether the database closed at the cutoff any window that was unsealed at its position.

**Cost.** Those windows stay until the biller has passed the host's return.

**Test.** `TestBug6002RetentionKeepsThoseWindowsAfterTheBillerHasLeftTheCutoff`.
