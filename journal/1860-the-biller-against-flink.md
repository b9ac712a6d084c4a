# 1860: the biller against Flink

**The question.** Does a biller written for this one job beat a general stream processor by enough to pay for itself? The goal is three times the events for each CPU-second. The benchmark has the method.

## The result

Each run had 45 million events, 2.5 million sandboxes and a fresh seed, on a quiet machine of 32 AMD EPYC cores. Every amount of every line was equal.

| At `dc17bf03`: CPU-s for a million events | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| The biller, with SQLite | 3.30 | 2.56 | 2.72 |
| Flink 2.2.0, with 8 slots and a heap of 24 GiB | 7.67 | 7.72 | 10.70 |
| Flink over the biller | 2.3 | 3.0 | 3.9 |

So the median just meets the goal, and the worst run misses it. The biller took about 3 GiB.

## Choices

| Choice | Why |
| --- | --- |
| Flink reads a copy of the cells' log | Journals stamp the events, so a second run of the generator would give other times, and no equal bills. |
| State on the heap, with objects reused and no generic serializer | These are Flink's fastest settings. RocksDB was not tried. |
| A sandbox passes its usage on once a window | One record for each event would double the second shuffle. |
| Checkpoints every five minutes | A run is shorter, so Flink takes only the last one. |
| The workload has no holds | With them the first trial's bills differed by 0.08%. A held event can cross a stop, which the biller settles by its rules for races. Those would only slow the job. |

The job was written by a model in one attempt and not profiled, so an expert could probably make it cheaper. Its CPU includes starting Java, which took 22 CPU-s in a tiny run: 0.5 for a million here.
