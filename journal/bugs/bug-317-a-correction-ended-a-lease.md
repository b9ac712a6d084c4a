# Bug 317: a waiting fence sealed a busy host after a pause

**Showed.** A machine was paused for 60 s, which its boot-time clock left out. Once its time was corrected, the journal sealed before the next renew.

**Found by** a tester, a model, in the fix of [bug 295](bug-295-a-lease-that-nobody-could-renew.md).

**Cause.** That fix looked for a pause on the boot-time clock, and judged leases by the journal's time.

**Fix.** A jump of over 2 s on either clock begins the count of a lease again.

**Cost.** None beyond that of bug 295.

**Test.** `TestP6ACorrectionOfTheClockEndsNoLeaseForAFence` fails without the fix. The tester's script passes. Nothing else was tried.
