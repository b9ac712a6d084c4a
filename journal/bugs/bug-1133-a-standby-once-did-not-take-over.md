# A standby once did not take over

`TestAStandbyGoesOnWhenItsBillerIsKilledOrFrozen` failed once, in a run of the whole suite on a saturated machine. A window closed after 10.7 s, which is as long as its biller was down. Every promise was kept.

The run's logs are gone, so its cause is not certain. Three causes of such a figure have since been reproduced.

## A database that answers unevenly

A standby judged the leader silent only after the database had answered for 1.5 s with no gap of 1.25 s. Each such gap began the count again. So the standby took over only by its rule for a slow leader, after 10 s, and ended no frozen commit.

Now only the leader's renewal begins the count again. A gap counts up to the length of the gap before it, so one outage still causes no takeover. Frozen commits are ended beside the looks at the roster, and do not wait for one.

One simulation of each build paused PostgreSQL for 1.4 s in every 2.4 s, and killed and froze the leader. The slowest close fell from 11.9 s to 3.8 s.

## A leader that freezes while it writes provisional rows

That transaction does not lock the head, so nobody ended it. The standby took over, and then its writer waited for the same rows, with all windows behind it. Such a transaction is now ended like a commit. See [bug 2034](bug-2034-a-cut-off-leader-stopped-all-bills.md).

## A leader that freezes before it hears of its commit

The simulator timed a close when the committing biller reported it. A leader that is frozen with its `COMMIT` under way reports that window only when it wakes, although readers have had the rows all along. That happened once in 19 faults with the database 30 ms away: the report said 7.0 s, while the standby had found the window closed 4 s earlier.

This is a fault of the measurement, and it fits the failure best. A window ended at 15.0 s, and the leader was frozen from 15.7 s to 25.7 s.

With a standby on PostgreSQL, the simulator now also queries the table `windows` every 10 ms. It times a close by the earlier of the biller's report and the first query that saw the window. Both follow the commit, so no close is timed too early. `TestAWindowThatIsReportedLateIsTimedWhenItBecameVisible` checks both bounds. The limit of 8 s is unchanged.

## What is proven

Each of the three causes was reproduced, and each is fixed. That the third caused the original failure is only inferred, from its times. A fourth cause cannot be ruled out without that run's logs.

A second reader found the new timing as strict: the time is taken after the query has returned the row.

## Tests

`TestBug1133AStandbyGoesOnInWhicheverTransactionTheLeaderFreezes` freezes a leader at 17 points. It once gave up waiting for provisional rows, which was bug 2113, and its limits are unchanged. `TestBug1133AStandbyTakesOverWhileTheDatabaseAnswersUnevenly` slows the standby's database.
