# Bug 2081: `verify --since` passed when its first windows were missing

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** Three windows were deleted from the middle of an archive, and `--since` named the first. It exited 0.

**Cause.** The first window that was left passed for the archive's beginning.

**Fix.** The range must begin at `--since`, if the archive has or had any earlier window.

**Cost.** None.

**Test.** `TestBug2081TheFirstWindowsOfARangeAreMissed`.
