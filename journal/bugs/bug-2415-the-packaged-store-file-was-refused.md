# Bug 2415: the packaged file of a replica was refused with max-bytes

**Found by** a model that tried the fix of bug 2401 from outside.

**Showed.** `store.yaml` with `max-bytes: 1GiB` made the replica exit 2, saying that the key may be meant for `agent`.

**Cause.** That fix wanted a second key that only a replica takes. The file's `dir`, `listen` and `witness-dir` are an agent's keys too.

**Fix.** A file also speaks for a service if it has all that the service needs, and lacks something that the other needs. The fix costs nothing.

**Test.** `TestBug2415EachPackagedFileTakesItsServicesFlagWithTwoMeanings`.
