# Bug 5543: a Go daemon's upgrade in a time namespace looked like a reboot

**Area.** agent

**Found by** a model that tried to break the fix of bug 5035 on real processes.

**Showed.** A daemon whose namespace was 1,000 s ahead was upgraded from 0.6.0, and its absence was free: 5.0 s for 11.2. The fix of bug 5035 had caused that.

**Cause.** Its journal now read the kernel's uptime, which was below the uptimes in its files.

**Fix.** A journal whose mark is of this boot, and fits the namespace's clock, keeps to that clock until the next boot. Its trackers read the same clock.

**Cost.** None that was measured.

**Tests.** `TestBug5543…` covers the choice. The tester's script was run for the whole.
