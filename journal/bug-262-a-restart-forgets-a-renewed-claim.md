# Bug 262: after a restart, a stop just ahead of a slow clock goes before its claim

**Open.**

**How it showed.** A host's wall clock was 600 s slow, and callers gave times 8 s and 90 s ahead of it. Two reaps and two renews were dated 510 to 592 s early, before the takes that they followed. Each sandbox had been taken and renewed before its agent restarted. Found by the promise check.

**Cause.** `keepInLife` needs the time of the sandbox's last take. The file of sandboxes has only the last event, so `Restore` leaves that time unset if the event is a renew, and later renews do not set it. The caller's time is then believed. [Bug 232](bug-232-a-stop-before-its-claim.md) noted this as a limit, but it breaks the rule in docs/journals.md, and it is not undecidable: the journal had seen the take.

**Why it is open.** It was traced just before the release, and no fix was tried. The file would have to keep the time of the take, which changes its format.

**Test.** `TestP9AStopJustAheadOfASlowClockFollowsARenewedClaimAfterARestart` is expected to fail: the reap is billed 592 s early. With no restart, or no renew, it is billed at the present.
