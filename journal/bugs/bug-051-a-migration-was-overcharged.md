# Bug 51: an ordinary migration was overcharged

**Showed.** `a 0 claim; b 2 adopt; b 4 hibernate; a 19 reap` ran 4 s and was billed 19. So were an abort within the skew, a reap by a host that once ran the name, a reaped sandbox whose namesake arrives, and a wake after a namesake's reap. Found by the review of release 0.2.0.

**Cause.** The rules themselves. Rule 4 took an old host's reap as proof that the sandbox ran until then, when it only clears up a copy. The biller, `naive` and the audit all agreed with one another, and no test held the rules to what ran over a wide range of lives.

**Fix.** Rule 8 ends such a stay where the sandbox stopped elsewhere. Rule 5 counts a second reap as a collector's, and passes over an adopt that brings a namesake from another cell. A wake prefers a sleeper that has not been reaped. The audit's biller has the same rules, and agreed with `naive` on 16,260 generated names once it took a tie with a repeated claim as `naive` does.

The biller takes its own verdict on stored steps for what was billed, so new rules over an old database charged time twice. Format 4 marks each checkpoint with the time up to which the former rules hold. There every name, in memory or archived, is judged both ways, and the difference becomes adjustments (`billing/revise.go`). The former rules stay in `rules.Judge` for that.

**Cost.** More undercharges. `TestP9TheRulesChargeNoMoreThanRan -depth 0 -lives 300000`:

| Lives | 0.2.0 | Now |
| --- | --- | --- |
| Overcharged | 23,371 | 975 |
| At a wrong size | 457 | 135 |
| Undercharged | 5,189 | 5,914 |
| Overcharged or at a wrong size, of the 167,525 whose steps are over 1.2 s apart | 7,944 | 0 |

The review's simulated fleets, with 30,000 names each:

| Daemons | Overcharged | Undercharged |
| --- | --- | --- |
| Follow hosts.md, with a change every two minutes | 355, now 0 | 3, now 6 |
| The same, every four seconds | 6,271, now 1 | 96, now 149 |
| Any host collects | 6,640, now 367 | 52, now 97 |
| Abort a move with no adopt of their own | 4,615, now 24 | 512, now 1,085 |
| Run one name in two cells at once | 8,490, now 35 | 1,643, now 2,239 |
| The same, and move each between the cells | 7,438, now 1,613 | 8,957, now 10,961 |

The overcharges that remain in the lives have two steps within 1.2 s. Some of those leave the same events as a life for which the bill is right; not all have been shown to. The first window after the upgrade waits while the whole archive is read once.

**What failed.** Rule 8 at first undercharged 6% of the stories of `TestP9TheRulesGiveWhatReallyRan`, in which an old host aborts a move with only a renew. It now passes over a copy that is reaped while the old host still renews, and over an adopt whose stay had ended before the stay began. 100,000 stories pass for each fleet, with that test unchanged.

**Tried by the review, and rejected.** Ending the old host's time at the adopt itself made three to four times as many bills worse. Never waking a reaped sleeper made 307 new overcharges in 100,000.

**Tests.** `TestP9TheRulesChargeNoMoreThanRan`, the worked examples, `TestP9BillsAreThoseOfTheNaiveRules/moves`, `TestP9AChangeOfRulesIsPostedAsAdjustments` and `TestP9WhatRelease02OverchargedIsTakenBack`.
