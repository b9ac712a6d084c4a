# Bug 2372: a clone reaps a sandbox that it shares with its running original

**Open.** `TestACloneListsASharedSandboxThatItsOriginalRuns` shows it.

**Found by** a model that tried other fixes from outside.

**Showed.** A sandbox slept when the journal was copied, and the original woke it. The clone's forced exit reaped it, so 17.7 s were billed as 5.6.

**Cause.** Only a sandbox that the copy never knew is [unclaimed](../640-a-copy-inherits-its-originals-sandboxes.md).

**Why it is open.** No fix has been tried. The original's take of a stopped sandbox could make that unclaimed too.
