# Bug 638: one failed or wrong answer of `alive` ended a sandbox that had no history

**Showed.** A Python daemon started with no history, and its `alive` raised for the first second. A sandbox that ran 6.0 s was billed 0.5 s. One wrong no just before the agent's restart did the same: 9.3 s was billed as 1.6 s.

**Fix.** Only a no as the first answer ends such a sandbox. Without a yes it is still not renewed.

**Test.** `test_bug_638_only_a_first_no_ends_a_sandbox_with_no_history`.

**Area.** trackers
