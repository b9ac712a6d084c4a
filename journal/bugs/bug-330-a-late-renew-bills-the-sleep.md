# Bug 330: one late renew by an old host billed a sleep

**Fixed**, as far as the events can show it.

**Showed.** `a 0 claim lease=60; b 2 adopt; a 4 renew; b 6 renew; b 8 renew; b 10 hibernate; a 30 reap` was billed 30 s for 10, with nothing unresolved.

**Found by** a tester, from the limit that the entry of [bug 246](bug-246-terms-through-an-old-host.md) named.

**Cause.** Rules 7 and 8 looked only at adopts from a second before the old host's last renew. A later renew was taken to abort the move, whatever the new host did next.

**Fix.** An earlier adopt counts too if its stay *outlasts* the old one: it hibernates, or renews a second or more after that renew. A mere copy does neither. The old host's last renew then covers nothing, and is no last word. After a hibernate it gives a wake no terms either (`deposes`). The rules of 0.2 are unchanged for the upgrade.

**Cost.** `go test ./internal/biller/billing/naive -v -lives 100000 -depth 0`, with races of up to 5 s: unhurried lives that are overcharged or wrongly sized fall from 629 of 167,523 to none. Of all 300,000, undercharges rise from 5,161 to 5,198. If a move is aborted by a renew alone, and the new host still renews its copy afterwards, the old host's time from that copy's end to its own reap is uncharged, unless it renews again. Rule 8 now looks through the takes of a whole stay, and an old host that goes on renewing after the new one's hibernate is judged in full in each slice. Speed was not measured.

**What failed.** At first such an adopt only limited a stay that ends in a reap, as other adopts do. An old host that never cleared up, in another cell, then ran to the end of its lease. And a hibernate counted only from a second before the renew, which left a later renew billing the sleep.

**Limits.** The time up to the late renew is proven by rule 4, and is charged even if the sandbox slept by then.

**What no biller could tell.** `a 0 claim; b 2 adopt; a 4 renew; b 10 reap; a 30 reap` is a move with a late renew, which ran 10 s. It is also a move that a's renew aborted, with b clearing up, which ran 30 s. It is charged 30 s. Only the daemon knows which it was, and it says so by aborting with an adopt. Charging 10 s would break daemons that abort with a renew, which the docs allow. The model draws late races only where the new host goes on to show that it kept the sandbox.

**Tests.** `TestP9TheRulesChargeNoMoreThanRan`, with `racedLate`, and the cases of `billingtest.Cases` under "However late it is".
