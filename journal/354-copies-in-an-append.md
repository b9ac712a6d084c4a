# Copies in an append

**Problem.** With the fields of level 2, `BenchmarkAppend/ids=false/batch=50000` ran a fifth slower than in release 0.3.0. The profile showed the time in the loop of `AppendCall` itself, and in comparing shapes.

Millions of events a second, in five alternating runs on a busy machine, with the journal in memory:

| Build | Median | Range |
| --- | --- | --- |
| Release 0.3.0 | 2.04 | 1.96 to 2.20 |
| With the new fields | 1.68 | 1.59 to 1.82 |
| The clock's reading and the event's dating are passed by pointer | 1.97 | 1.80 to 2.06 |
| Also, shapes with no field of level 2 skip those comparisons | 1.99 | 1.88 to 2.02 |

That series flattered the change. Seven later runs gave medians of 1.93 for 0.3.0, 1.62 with the new fields, 1.75 with both changes, and 1.73 after the split into packages. So appends are still about a tenth slower than in 0.3.0.

Our guess had been the larger `event.Event`. But the gain came from copies that 0.3.0 made too: the reading went by value through eight calls for each event. The second change is within the noise here; we kept it because the profile had 5% of the time in that comparison.

An append still copies each event twice, once to number it and once to place it. That takes 11% of its time, and part of that is the first read of the caller's memory. Avoiding the copies would mean that placing returns only the changed fields, which is no small change.
