# Bug 5720: a forgotten sandbox's note was saved for ever

**Area.** agent

**Found by** a model, in reading its own fix of bug 5034. It was never released.

**Showed.** A full table forgot a sandbox that a reboot had ended. A late renew then listed it again, with the same end. The journal saved that sandbox's note again and again.

**Cause.** A saved note was counted for the table's entry or for the forgotten name, and never for both.

**Fix.** It counts for both.

**Cost.** None.

**Test.** `TestBug5112…`, which did not end without the fix.
