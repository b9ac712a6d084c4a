# Bug 3660: transcripts fill the billing database

**Area.** biller

**Showed.** `big-bill` filled a disk of 24 GB within five minutes, twice, and PostgreSQL stopped. Table `pages` grew by about 70 MB a second.

**Cause.** With short windows every event goes into the transcript, which is kept until the state is saved again. With a standby that can be five minutes. A restart would also have to bill all of it.

**A wrong guess.** That PostgreSQL reclaimed deleted pages too slowly. With its vacuum at full speed the table grew as before, and 19.7 of its 21.8 GB were live. That setting was taken out again.

**Fix.** The transcript is a fifth of the size, the state is saved once the transcript outgrows it, and PostgreSQL truncates both and deletes neither. See [journal 1740](../1740-the-transcript-is-abridged.md) and [1741](../1741-passing-pages-are-truncated.md).

**Tests.** `TestBug3660TheBookIsSavedBetweenClosesOnceTheTranscriptOutgrowsIt`, `TestBug3660ATranscriptThatTheDatabaseIsSlowToTakeWaitsInAScratchFile` and `TestBug3660LargePassingFilesAreReadBackAndLeaveNothingToVacuum`.
