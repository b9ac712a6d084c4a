# Bug 430: after a second restore, a sandbox's old tail kept its renews from being corrected

**Showed.** A journal was restored from an image, and later from a newer one. Before that a sandbox ended and was renewed for 12 s, and only the last tracker heard of the end. 14.3 s were billed as 30.4.

**Found by** a tester who read the fix of [bug 378](bug-378-a-late-change-on-an-image.md).

**Cause.** A tail ends where its journal started again, since later renews are a clone's. The second image had the first one's tail, with that bound.

**Fix.** A tail records the epoch that landed it. If a later reading finds a later epoch going on past the bound, that is what became of this journal, and the bound moves to its next start.

**Cost.** A clone that takes a new epoch is mistaken for that. If a stop is then heard of only after a restart, the clone's renews between the two are taken back.

**Test.** `TestAnImageOfAnImageCorrectsTheRenewsThatFollowedIt`.
