# Bug 14: a paused cell outvoted right clocks

**How it showed.** Every replica was paused for 12 s while hosts rebooted with right clocks. Their events landed 12 s early, unmarked. Found by the review of release 0.2.0.

**Cause.** Nothing on a paused replica shows the pause. The leader called its time proven in the first welcome, before any host that had carried the time could dissent, and a rebooted host borrows a proven time.

**Fix.** The hello shows the host's clock. One that is more than 5 s ahead is not told that the time is proven until every host in the minimum has reported since, or one that has carried the time has agreed 3 s later, or an operator accepts the clocks (`celltime/challenge.go`). A pause makes a time only too low, so a slow host does not wait. A cell's only host waits about a second: when it did not, a leader that was elected just after a pause lent its time before the third replica's dissent counted.

A host that boots fast ships a few seconds later. If no host in reach has carried the time and another is away, it stalls as `time_unknown`, since the absent one may show it right. The hello's field is optional, so the protocol keeps its version.

**Tests.** `TestP9APausedCellDoesNotOutvoteARebootedHost`, `TestP9AClockThatIsAheadIsOutvotedOnlyOnceOthersCouldDissent`.

**Ruled out.** Asking only for a recent witness: by the cell's clock, the last report before a pause is recent after it.
