# One rule for a caller's time that names no clock

## The problem

Bugs 403, 745, 746, 752 and 770 each billed an event at the wrong time. The journal had several clocks to choose from, picked one, and said nothing. Each earlier patch improved the pick for one history and left its mirror image wrong.

## The rule

An event is marked `guessed` if any clock that can have given its time would put it elsewhere. [The reference](../docs/reference/journal.md#guessed-times) says which clocks count. The rule compares only the result of the pick, so a flaw in the pick cannot hide from it.

| Choice | Why |
| --- | --- |
| A mark needs no move | In bugs 403 and 770 the event keeps its time. A block stores such a mark as a move of no distance, which is not counted or exported as a move. |
| Events are judged again as they are read for shipping | A cut-off host learns later that a clock was wrong, or that it is a copy. No checksum covers the mark, so no segment is rewritten, and a full disk stalls nothing. |
| Two flags in a record say which events may need that | A record did not say whether a time was bare. Times far from the wall clock get records of their own, so that stamps beside them are not marked. Such records merge only with each other. Release 0.3 ignores the flags. |
| An uptime that a tracker deduced counts as a bare time | The tracker has only picked a clock too. |
| The old picks stay, with `foreignclocks.go` | They decide the amount, and are all that level 1 has. Deleting them would turn right bills into listed wrong ones at level 2, and into silent wrong ones at level 1. |

[362](362-the-cell-keeps-wrong-clocks.md) has the design that tried to correct more times instead.

## What it costs

| Run | Events | Marked | Misplaced, and listed |
| --- | --- | --- | --- |
| `workloads/clock-faults.yaml`, which has stamps and holds | 152,849 | 0 | 0 |
| `TestBoots`, 600 seeds from 7800000, with faults several times a second | 396,008 | About 27,000 | 1,357 |
| The black-box check with wrong clocks and copies, seed 92102 | 140,699 | 8,826 | 5 |

So most marks are on events that were placed rightly. After a step back of an hour, every bare time is marked for an hour. A replaced or restored journal marks late bare times although its clock may always have been right.

`BenchmarkAppend`, which has only stamps, did not change beyond the noise of a shared machine. The best of three runs of 50,000 events was 26.5 ms before and 25.7 ms after.

## Evidence

At level 2 the simulation no longer excuses a time that two clocks showed unless the event is listed. `TestBoots` also fails if a host with one journal and a right clock has a mark. Its six suites passed on 6,800 seeds from 7800000. It catches a planted append that marks nothing at seed 52. It missed a planted lack of the second judgement in 600 seeds, which a scripted test catches.

The black-box check had misplaced six events with seed 92102. That record is gone, and a seed does not fix the timing. Two more runs misplaced seven and five, and the bills listed them all. Of the eight that the verdicts print, seven were dated 90 s ahead of a right clock, and one 8 s behind a clock that was an hour fast. Each was corrected by two hours, as for a reading of an earlier clock that was that fast, which is bug 770.

## What stays silent

- Level 1, and a host of release 0.3, have no mark.
- A wrong clock that came and went while no journal looked leaves no trace. Nor does an original that landed nothing after its copy was made. Marking those cases would mark every late event of every healthy host.
- A wrong clock that a full or failing disk could not record before a restart leaves no trace either. The simulation's excuse for that also covers a damaged record, though the journal now marks late times after such damage.
