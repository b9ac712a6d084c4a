# Bug 5942: an old backup's bills hid an earlier recovery

**Area.** store

**Found by** a model that tested the fix of bug 5011 on real processes. Release 0.6.0 has that bug itself.

**Showed.** A cell that had been recovered at the cutoff was later restored from its archive, with a backup from before that recovery as `--bills`. The backup was not refused, and a follower that charges each id once had 201 tokens for 101.

**Cause.** As [bug 5941](bug-5941-a-second-recovery-forgot-the-lost-cuts.md): the new life knew only its own bills, which ended before the lost cuts.

**Fix.** That of bug 5941. An archive that ends before the first recovery cannot know of it.

**Cost.** None of its own.

**Test.** `TestBug5942ADatabaseThatIsBehindAnEarlierRecoverysLostCutsIsRefused`.
