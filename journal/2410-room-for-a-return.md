# 2410: Room for a return

## Problem

Retention frees only a prefix of the log. Once a live event of some window has landed, all the backlog for earlier windows must fit behind it. [The horizon](158-a-horizon-for-small-stores.md) guesses how much that is. A guess that is too low jams the store ([bug 5108](bugs/bug-5108-a-large-return-jams-a-small-store.md)), and one that is too high stops the bills during an absence (bugs 2078 and 5122).

No guess can be right. A host that is dead and one that is cut off and busy leave the leader the same evidence. Only a log that can lose its middle ends both faults. All this needs an absence longer than `--retain`, which is 35 days by default.

## Options

The first four were weighed by reading the code, and were not built.

| Option | Verdict |
| --- | --- |
| Strip sealed windows' blocks from old entries | The whole fix for 5108, 2078 and 2416. A replica could apply such entries, but the readers are not ready. A waiting biller and the archiver register at the first event of an unsealed window, which is before the whole return, and the biller reads on from there with no filter. So each needs a way to say which windows it can do without. A second reading, `--add-cell`, a new database, a clone's search and `ledger.Unwinding` take it that only a prefix is missing. A gap that one of them overlooked could change a bill. |
| Carry the live entries forward, in a new entry | Copying and repair need no change. The same readers do. |
| At the cutoff, drop billed windows that are unsealed | A late event may need their renews, so a stall would become a short bill. The archiver would pin them anyway. |
| Move the backlog's events, as [in a jam](651-ending-a-jam.md) | They were promised their times. |
| Allow every absent host 32 MiB a second | It deletes a rule, and drains any return. But with a short `--retain`, one dead host stops every bill after an hour for each 110 GiB, in place of 31 hours. With 8 GiB set aside at the cutoff, which is the same for a small store, the test of bug 5122 failed. |
| Set 192 MiB aside everywhere | With 200 MiB and a host with grants away, a healthy host with `--ack landed` could save nothing (bug 2078). |
| Set 64 MiB aside for hosts with grants | It helps only stores of under 85 MiB, and the test of bug 2078 needed more room. Taken out again. |
| **Set 256 MiB aside at the cutoff** | Chosen. It is about the most that leaves bug 5122 fixed. A store with no more room than that allows the full 32 MiB a second. In a larger one this only moves the limit. |

## The allowance was only one cause

With the full allowance, the return still stopped at 62,084 of 120,000 events. For a biller at the cutoff, the cell keeps the windows that were unsealed at its position. It finds them by the time at which entries landed, and for a window of the absence that is before the whole return. The cutoff kept a horizon ahead of the watermark, so this held to the end.

| Draft | Result |
| --- | --- |
| Each mark records the first entry of the unsealed windows | It drained in 9 s, but named the healthy hosts. The position is a horizon ahead of the watermark, and keeps a horizon behind it, so the store needs twice the room. |
| And the cutoff waits for the returning host | Right on real processes. In the seeded test, over a third of 100 returns named a healthy host, since live events still ran ahead. |
| And no later window begins | All of 400 seeds pass. |
| Without the marks' new field, since a planted bug showed no need for it | Wrong. On real processes the store jammed once on busy cores, and when the host paused in its return. A host that leaves again is passed again, so the test now has those, and all 100 of them jammed. |
| With the field again | All drain. On real processes, 2 of 30 runs on busy cores named the healthy hosts. |
| The cell goes by the late events that are not yet billed, and not by the position ([bug 6034](bugs/bug-6034-retention-missed-a-pass-after-the-billers-position.md)), and the cutoff does not wait | The first five real runs drained, and all named the healthy hosts. |
| **All of these together** | 30 of 30 real runs name no healthy host. Every seed drains. In 14 of the 100 whose host leaves again, a close that frees the store names the healthy one. |

Release 0.6.0 ignores the new fields, and a mark without them is read as before.

So the cutoff *rests* once the horizon has stopped it, until the watermark has caught up. Bills were waiting for the horizon in any case. The biller's pacing is off meanwhile: it takes up late events only as the cutoff moves, so each would wait for the other.

## Figures

Single runs on real processes, on a shared machine, with windows of 2 s and `--retain 4s`. No healthy host was named. The second to fourth are of the second draft.

| Backlog | Store | Until it is billed and a new window has closed |
| --- | --- | --- |
| 120 MiB in 20 s | 64 MiB | 9 s until it is billed; never before |
| 60 MiB in 30 s | 24 MiB | 16 s |
| 240 MiB in 40 s | 64 MiB | 25 s |
| 400 MiB in 60 s | 256 MiB | 12 s |
