# Bug 421: a late take from between a boot and its tracker's wake was not renewed up to that

**Showed.** A sandbox hibernated before a reboot, and woke while its daemon was still down. The next tracker had heard of neither, and woke it 5 s later. When it did hear, the take's lease of 3 s did not reach that wake, and 2 s went unbilled.

**Found by** a tester's fuzzer, `88108` being its seed. A model traced it. That seed and `88404` had failed before, but their arguments were not kept, so this may not be the same failure. With the arguments of [bug 410](bug-410-a-late-stop-after-two-reboots.md), `88404` passed once that was fixed.

**Cause.** A tracker repairs the events that overtook a change, and took the first of them to follow within a lease. Its own wake after a reboot need not.

**Fix.** The renews between the change and that wake are said with the repairs, unless an outage lies between. A late meter or resize since the last boot gets them too.

**Cost.** Those renews.

**Test.** `TestALateTakeFromBetweenABootAndItsTrackersWakeIsRenewedUpToThat`.
