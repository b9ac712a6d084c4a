# Bug 690: a late take made a stopped sandbox run on at size zero

**Showed.** A history had a resize and a stop, and the take of that run came late. With no `Alive`, the tracker then renewed the stopped sandbox for good, at size zero. Its running time was billed. The seeded fleet could not see that, as it took a size of zero for not running.

**Cause.** The recalled resize changed its place among the sandbox's changes after the tracker had worked out whether the sandbox ran.

**Fix.** The tracker works that out again.

**Test.** Seed 640 of `TestTheRarestHistoriesAreBilledAsTheyRan`.
