# Bug 736: a change that comes out of order misleads the record of a dropped sandbox

**Showed.** By reading, and then in a test. A sandbox that the list has dropped comes back with no memory of its last change. So an older resize that is saved after a newer one gives the list its size. By the same cause, an older stop hides a later run.

**Harm.** Later renews put the record right, once the sandbox has been dropped and renewed again. A tracker with no history that starts before then takes the sandbox over at the older size, or not at all, and says nothing.

**Fix.** Before the list applies a change to a sandbox that it once dropped, it reads the time of the last change back from the shelf. It does the same before it replaces the record, which is at most once an hour for a sandbox that is only renewed. Nothing more is kept in memory.

**Test.** `TestBug736AnOlderChangeOfADroppedSandboxAltersNothing` and `TestOlderChangesAlterNothingThroughCrashes`.

**Area.** agent
