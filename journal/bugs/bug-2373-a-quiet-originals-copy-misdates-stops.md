# Bug 2373: the copy of a quiet original misdates stops with no mark

**Found by** a model that tried other fixes from outside.

**Showed.** An original landed nothing after its backup. After a reboot, the restored journal dated a stop with no time at the backup, so 15 s were billed as 1.

**Cause.** Once a copy has its own epoch, it marks such a stop only if it has found events of another journal.

**Fix.** Only the old disk knows when the machine fell, so the stop is marked. The state records when a copy got its own epoch, and a reboot before that counts as unseen.

The original may also have saved a take that has not landed. So a stop with no time of an unknown sandbox is marked too, until a welcome shows that the original has left. The copy asks for one every five minutes meanwhile.

**What is left.** A later adoption does not correct the time. Level 1 has no mark.

**Cost.** An optional field in the state, which release 0.4.0 ignores. In the boot of the restore, an unknown sandbox's stop is also marked between a restart and its first welcome.

**Test.** `TestP9TheCopyOfAQuietOriginalMarksStopsThatItCannotDate`.
