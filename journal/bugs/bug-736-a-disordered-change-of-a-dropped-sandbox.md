# Bug 736: a change that comes out of order misleads the record of a dropped sandbox (open)

**Showed.** By reading, and then in a test. A sandbox that the list has dropped comes back with no memory of its last change. So an older resize that is saved after a newer one gives the list its size. By the same cause, an older stop hides a later run.

**Harm.** Later renews put the record right, once the sandbox has been dropped and renewed again. A tracker with no history that starts before then takes the sandbox over at the older size, or not at all, and says nothing.

**Remedy.** Give changes in order, or give a history. A fix would read the sandbox's record back when such a change arrives.

**Test.** `TestBug736AnOlderResizeOfADroppedSandboxLeavesItsSize`.
