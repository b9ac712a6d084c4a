# Bug 4001: the archiver stalls in silence at damage

**Area.** archive

**Showed.** With one entry damaged on every replica, the archiver waited there for the minute that it was watched, and logged nothing. It must wait, but should say why.

**Cause.** At first its stream never gave up, which was bug 4000. After that fix, a small window was still read three times, for 30 s each, before any failure was logged. The reading ahead dropped its error, was repeated because it was by then stale, and was followed by the ordinary reading.

**Fix.** The first failure is kept, and is reported unless the archive has the window's events elsewhere. So the log names the entry after 30 s, as it does for a large window, and `plimsoll_archive_failures_total` counts it.

**Test.** `TestBug4001TheFirstFailureToReadAWindowIsReported`
