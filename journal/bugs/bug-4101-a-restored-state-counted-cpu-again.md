# Bug 4101: a restored state counted CPU time again

**Area.** collect

**Found by** a model that read how meters' ids expire (bug 3982), and a seeded test.

**Showed.** Only a meter's id, which is the reading at which it begins, kept a restored book from counting again. That failed once the id had expired: 125 µs were billed for 115. It also failed at any age if the book had been lost first, since the new book's meters begin at other readings.

**Fix.** The book keeps its tracker's token and the time of its save, and is saved before each renew. Before its first report, a process asks the agent whether that token is fenced, which any later process has brought about. If it is not, the book's own process may still have gone on. Ids cover that for `--max-late`, and after that the agent must list a running cgroup and no later renew. A book that fails starts its counters from their present readings, and each is counted and named.

**What it costs.** One save in each period, even if nothing has changed. A collector that was away for over `--max-late`, and had nothing running when it left, loses the CPU time of its absence.

**Wrong guesses.**

- The first fix checked only books older than `--max-late`. 10 of 300 seeds failed, and those that were read had a restore after a loss or after another restore.
- A queued meter seemed to count twice after a day's absence, with no restore. The test's stand-in for expiry was wrong: the journal refuses a meter that is as old as an id which it has forgotten.

**What was left** is [bug 4102](bug-4102-a-recent-backup-of-a-collector-relies-on-ids.md), whose fix replaced the check of age.

**Tests.** `TestSeededRestoresCountNothingAgain` and the others in `restored_test.go`, in which a stand-in expires the ids. `TestManyCountersAreBilledOnceThroughALossAndARestore` has real processes.
