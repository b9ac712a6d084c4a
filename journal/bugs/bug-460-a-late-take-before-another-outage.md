# Bug 460: a late take from a boot with no tracker was billed for only one lease

**Showed.** A sandbox hibernated, and woke in the next boot, while its daemon was down. After another reboot a tracker woke it by itself, and then heard of both changes. 10 s of the run were billed as 3.

**Found by** a tester's fuzzer, as the author of the fix of [bug 443](bug-443-a-late-meter-bills-a-sleep.md) ran it. It showed without that fix too.

**Cause.** The fix of [bug 421](bug-421-a-late-take-before-a-trackers-wake.md) made no renews if an outage lay between the take and the tracker's wake.

**Fix.** It makes them up to that outage, so that the last lease ends with the boot.

**Cost.** Those renews, which a later stop takes back.

**Test.** `TestALateTakeIsRenewedUpToTheOutageThatATrackersWakeFollows`.
