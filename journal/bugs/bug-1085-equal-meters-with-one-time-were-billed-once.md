# Bug 1085: equal meters with one time were billed once

**Showed.** A TypeScript daemon recorded 2,001 equal meters, dated with `Date`. Every call succeeded, and 97 were billed. Go's own `host.Now` had the same fault: 20,000 calls from four goroutines gave 9,664 different times.

**Cause.** A change has no id of the daemon's. Its sandbox, step, microsecond and amounts identify it, so a second equal meter with the same time is taken for a repeat.

**Fix.** `host.Now` waits for the next microsecond. Each client also remembers the meters of the last second. It refuses an equal meter as `id_conflict` if that is a different object and the time is in whole milliseconds. Go also refuses one whose time differs only in nanoseconds.

Moving the second meter by a microsecond was rejected. A daemon may build a change again in order to retry, and would then be billed twice.

**What is left.** These still look exactly like repeats: equal meters that are recorded over a second apart, that share one object (in Go, one map), or that are posted to the agent with no client.

**Tests.** `TestBug1085AMeterThatACoarseTimeWouldHideIsRefused`, `TestBug1085NowNeverGivesOneTimeTwice`, and one in each of the other two clients.
