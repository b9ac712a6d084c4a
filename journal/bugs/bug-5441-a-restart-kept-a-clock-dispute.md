# Bug 5441: a restart kept a dispute between clocks for good

**Area.** store

**Found by** a model that tried the fix of [bug 3021](bug-3021-power-returns-without-a-replica.md) on real processes. No release has this bug.

**Showed.** Power returned to four of five replicas, and one clock was an hour slow for a few seconds. Another replica was restarted meanwhile. The clock was corrected, and no window had closed 90 s later.

**Cause.** A replica stored only that some clock had differed. Nothing cleared that in the same boot.

**Fix.** It stores the readings that differed. They are then judged as they were before the restart, so the separate rule for a restart is gone.

**Test.** `TestBug5441ADisputeThatARestartRemembersEndsOnceTheClocksAgree`
