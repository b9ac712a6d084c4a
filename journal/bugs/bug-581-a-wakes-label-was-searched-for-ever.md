# Bug 581: the biller searched for a wake's label for ever

**Showed.** A window never closed, with one core busy. An untracked wake with no lease lay within a late change's hold, and its step had also been taken apart by its gaps.

**Found by** seed 1319 of the scrambled histories, before any release.

**Cause.** The search was for the first part, but the waiting sandbox had the whole step, so the answer was applied to nothing.

**Fix.** `visitor.unsplit` asks for the whole step. `TrackedCases` has the example.

**Area.** biller
