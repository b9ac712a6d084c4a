# Bug 262: after a restart, a stop just ahead of a slow clock went before its claim

**How it showed.** A host's wall clock was 600 s slow, and callers gave times 8 s and 90 s ahead of it. Two reaps and two renews were dated 510 to 592 s early, before the takes that they followed. Each sandbox had been taken and renewed before its agent restarted. Found by the promise check.

**Cause.** `keepInLife` needs the time of the sandbox's last take or stop. The file of sandboxes had only the last event of each running one, so a start knew less than the process before it. [Bug 232](bug-232-a-stop-before-its-claim.md) noted this as a limit. A wake after a hibernate had the same fault, since the file had no stopped sandbox.

**Fix.** The file has each sandbox's last turn, and those that stopped in the last five minutes, as the table in memory does. These are new JSON fields, so its version stays.

**Cost.** A larger file, within the table's limit of about 16,000 sandboxes. A full disk that forces an overwrite leaves the stopped ones out. A sandbox that release 0.2 filed at a renew has no known take until its next.

**Tests.** `TestP9AStopJustAheadOfASlowClockFollowsARenewedClaimAfterARestart` and `TestP9ATakeJustAheadOfASlowClockFollowsItsStopAfterARestart`. Without the fix, each event is billed 592 s early. A later fix replaced both with `TestP9AnEventJustAheadOfASlowBootsClockFollowsThoseOfItsBoot`.
