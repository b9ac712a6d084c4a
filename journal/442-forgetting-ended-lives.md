# 442: Forgetting lives that have ended

## The problem

With 22 million short-lived sandboxes, the table `pages` reached 1,875 MiB, and nothing pruned it. But the rules judge all the events of a name, so dropping any step can change a later bill.

## The decision

`rules.FindLives` finds a name's first steps that make up *ended lives*: every cell's resident is reaped, no claim can repeat a stay, and a claim comes next, at least two seconds later. `Verdict.NeedsLives` says when such steps could still matter. It is much narrower than `NeedsPast`, which is set by every move between cells and every reboot.

`tally --history D` forgets ended lives in two steps.

1. A checkpoint raises a horizon. From then on, an event that is placed before the horizon is listed as `forgotten`.
2. A background merge of all runs leaves out the lives that ended before the horizon. From then on, a sandbox whose remembered steps set `NeedsLives` is listed too.

The merge reads the unarchived steps from a checkpoint, so it takes no time from the stage that closes windows. The horizon is saved with the list of runs. So a standby, a rewind or a biller without the flag always has the horizon that fits its runs.

The horizon rises by at least D/4. A sandbox is then kept for up to 1.25 D, and its record is rewritten about five times.

## Options that were not built

- **A filter of forgotten names** would spare the entries of names that were never used before. It either grows for ever or fills up.
- **Dropping records by age** would lose the claim of a sandbox that sleeps or runs for longer than D.
- **Forgetting in ordinary merges** sees only some of a name's runs, and reaches the oldest run too seldom.

## What failed

`TestP9EndedLivesChangeNoLaterCharge` charges random futures with and without the ended lives. The first definition differed in 314 of 100,000 pasts, and the second in about 75 of 200,000. The present one differs in none of 200,000.

- A reap by a host that once ran the name does not count as reaping a sleeper, so a later wake in that cell still found the sleeper.
- A very late stop of a stay that was left open changed which instance an earlier adopt took. Such a life is now kept, unless it was in one cell, and the open stay began with no adopt and raced no take.
- That test has no late event, so it missed a third fault, which seed 88 of `GenerateJourneys` showed: a late reap of an ended life overrules events of the next life that were saved before it. Lives now end only where each journal's order parts too.

## Limits

A life is kept if a tracked host left it without a stop, since that host's next boot refunds a lease. The name's later lives are then kept too.

Once anything is forgotten, each sandbox whose events span a reboot or suspension is listed, since a forgotten life may have had the later boot. Nearly all such entries are needless.

By reasoning, one bill can differ from the rules with no entry; no seed has shown it. A sleeper is reaped by a host that ran the name only in a life that is already forgotten. The rules take that sleeper for unreaped, but it is forgotten too. A later life that is woken in that cell from another cell then keeps its own terms, where the rules would give it the reaped sleeper's. That became [bug 1160](bugs/bug-1160-a-forgotten-sleeper-woke-with-its-namesakes-size.md), and is now listed.

## Figures

With 300 sandboxes a minute for 20 minutes, `--history 2m` left 15,717 bytes in the archive, against 104,223 without it, on both databases.

`BenchmarkFleet/short` was run once each way, with 400,000 sandboxes and windows of 5 s, on two cores of a busy machine. The slowest close took 543 ms without forgetting, and 511 ms with a history of 4 s. That archive was small, and rewriting one of gigabytes has not been timed.
