# Bug 5380: a test of the archiver waited for a generation to end

**Area.** archive

**Showed.** In a model's repeats of CI's jobs, `TestAnArchiverIsKilledBeforeAndAfterEachKindOfRequest` gave up waiting for the archiver to delete a stretch of the log.

**Cause.** The test's. An archive rightly keeps its log from where the host's generation of numbered blocks began, and a first generation lasts between 15 s and two minutes. The test passed only if some stretch ended before the first event, or if the generation ended within its minute of patience. With such early stretches left out of its pattern, it failed twice in two runs.

**Fix.** Its store has `--retain 20s`, so a generation lasts 5 s. With the same narrower pattern it then passed twice in two. The kills and checks are unchanged.
