# Bug 380: a take just ahead of a slow clock, after a stop that had no take (no fix is possible)

**Shows.** A wall clock is 600 s slow. The host saves a reap for a name that it does not list, and then a claim that is dated 8 s ahead of that clock. The claim keeps its time, so the run is billed ten minutes early, and for its whole lease.

**Found by** a tester, with the promise check, after the fix of [bug 353](bug-353-a-renew-before-its-take.md).

**Why no fix is possible.** Two histories give the journal the same appends and the same clocks. In one, the reap ended nothing, and the caller worked the claim's time out from the slow clock. In the other, the claim has a right time and is 592 s late, and the reap overtook it. Moving that claim would put it after its own stop. The slow clock never showed the time, and the list rightly has no take, so nothing more could be recorded. Later events do not help, since the append has to answer first.

**Choice.** The time is kept. A late take is ordinary input, and a time over `--max-skew` ahead of the caller's own clock is not.

**Seen again** by the promise check at 866bbf9c. A claim was refused with `no_grant`, and its hibernate was saved. Four renews followed, and then a wake with no lease, dated 90 s ahead of a clock that was 600 s slow. It was placed 510 s early, and 502 s that never ran were billed as adjustments. The renews do not tell the two histories apart: in the second, they overtook the next run's take. The journal of 90cf9ab dates that wake the same way.

**Tests.** `TestP9ALateTakeKeepsItsTimeAfterAStopThatHasNoOther` pins the choice, and `TestP9RenewsAfterAStopMoveALateTakeOnlyIfThatStopHasAnother` pins it with renews.
