# Bug 2411: `cell add` never gave up on a replica that died while it copied

**Found by.** A model that read the code of release 0.4.0.

**Showed.** The command logged `still adding` for ever.

**Cause.** It went on while the leader's answer changed, and that answer has the length of the log, which grows.

**Fix.** It also asks whether the new replica still runs.

**Cost.** None.

**Test.** `TestBug2411CellAddEndsIfTheNewReplicaDiesWhileItCopies`.
