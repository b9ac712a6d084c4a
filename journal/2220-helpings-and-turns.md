# 2220: A return is paced by helpings and turns

## Problem

At the cutoff, `fleet-return` brings back 972 million events while windows of 10 s go on closing. On 64 machines that took 349 s, where waiting takes about 60, and the median close was 6.2 s late. The late events in a window fell from 104 to 24 million with the biller's machine 40% idle. Its adjustments stayed near a million, and the cells finished one after another.

Five rules paced it, and none knew of the others.

| Rule | Fault |
| --- | --- |
| The biller paid for late steps at three quarters of its measured rate | A quarter of its time was idle by design. It paid once the events had been folded, so the cell was always a burst ahead. |
| Each cell allowed what the biller had read of it in 0.6 s, and at least a million events | Twelve cells allowed twelve million. A cell that was ahead stayed ahead, so each missed window was adjusted in many commits. |
| Each cell landed an entry every half second in any case | [Bug 4362](bugs/bug-4362-a-trickle-of-backlog-from-each-cell.md) |
| The biller stopped pacing if hosts gained too little | It took 10 s to notice, and closes then slipped ([bug 5103](bugs/bug-5103-passed-hosts-never-catch-up.md)). |
| Slices were cut by late steps | It could cut one host's renews apart. |

## Decision

**The biller says how much may land, and the cell says who.**

- All cells together get room for one *helping*: the late events that the biller reads, or bills, in a second, whichever is slower. Room is free again when the closing stage takes the slice up. So one helping lands while the last is billed, and no model of cost is needed to keep the queue short.
- The cells share it by the sizes of their backlogs, oldest bounds first. That is how a leader already shares credit among its hosts.
- A cell spends room on *turns*: 100 s of one host's journal, or all that it has.
- Passed hosts land 1.25 s of their journals in a second whatever the biller says. That is little more than they will send when they are back, so a biller that could catch up by waiting can bear it.
- Helpings shrink to three tenths over a window's last two seconds.

The request that told a cell the biller's position now has a `room`, and its answer has the backlog. A cell of release 0.6 ignores the room, and a biller of 0.6 gets a million events.

| Option | Why not |
| --- | --- |
| No new field: each leader keeps a window by the delay that it sees | Reasoned only. Shares would take many round trips of 2 s to follow the backlogs, a new leader would begin again, and the biller could not tell when a cell waits for a cut. |
| Room in journal time, the same for all cells | Reasoned only. It gives exact lockstep, but no bound on the events. |
| Measuring only the closing stage | A biller that reads more slowly than it bills then falls behind. The simulation fails with it. |
| Shares go first to cells that have begun one | In the simulation, those never gave way. With 40 cells and a slow biller, cells were 3.7 hours apart, and a slice was 10.5 s late. |
| A turn counted as 100 s, where a block is longer | Cells were 3.1 hours apart, and 0.6 once the cell reports the longer of the two. |
| A trickle for a biller whose position stands for 3 s | A large fleet's slice takes that long, so bug 4362 would stay. The biller now lets go after two minutes. |

## Figures

`TestPacingKeepsTheBillerBusyAndEverySliceOnTime` runs the shipped pacing in simulated time, around a model of the costs. Its 40 seeds have 1 to 40 cells, and billers whose costs differ twentyfold.

| | Time, over the least that the busier stage needs | From a window's end until it is billed: the median seed's worst; the worst |
| --- | --- | --- |
| Helpings and turns | 1.026 | 1.52 s; 2.61 s |
| With helpings that shrink to three tenths | 1.032 | 0.73 s; 2.05 s |
| To a tenth | 1.032, and one seed 1.11 | 0.73 s; 1.98 s |

On real processes, 24 hosts in 4 cells returned with 78 million events to a biller on two cores, with PostgreSQL 7 ms away. These are single runs on a shared machine. The old pacing landed them in 14 s, its cells finished 6 s apart, and the slowest close took 5.6 s. Helpings and turns landed them in 8.7 s, within 0.5 s of each other, and the slowest close took 2.6 s. There were 1.18 and 0.96 million adjustments.

At full size, together with cheaper late events and saves that pause less, the return took 34 s. Its closes then needed [a quota](2221-a-quota-of-late-events.md). In a scaled run before that, with 156 million events and a standby, a window closed in 4.7 s with a cell's leader killed during the return. The biller was killed just after the backlog had landed, and that window closed in 2.8 s.
