# One table of sandboxes

The journal's list held 3 MiB, or about 16,000 sandboxes. Past that it dropped the quietest, and three side files stood in for them: a shelf of names and terms, a spill of hashes, and the dimensions of stopped sandboxes. That took about 1,500 lines, and caused a dozen bugs. A typical host starts 500 sandboxes a day.

**Choice.** The table keeps every running sandbox in memory, with its tracker's name. At 100,000 it forgets lapsed sandboxes, and then refuses new takes. Stopped sandboxes have a small share of their own. A long name counts for several sandboxes, so names cannot take over about 50 MiB.

`BenchmarkTable` and a real agent gave these figures, on four shared cores with files in memory. Each time is the median of four runs.

| | 16,000 before | 16,000 now | 100,000 before | 100,000 now |
| --- | --- | --- | --- | --- |
| Heap, MiB | 5.1 | 6.5 | 7.3 | 34 |
| Files, MiB | 5.5 | 0.35 | 13 | 2.2 |
| One save, during which appends wait, ms | 141 | 49 | 148 | 388 |
| A start, ms | 136 | 105 | 188 | 642 |
| Thousands of renews a second | 254 | 376 | 136 | 326 |
| The agent's peak resident memory, MiB | | 47 | | 66 |
| The same, after `GET /v1/sandboxes` | | 51 | | 116 |

`BenchmarkAppend`, with 200 sandboxes, is no slower.

**The file is compressed past 4,096 sandboxes.** As plain JSON, a full table and its copy would pass the least `--max-bytes`, and leave no room for events. A short list stays plain, so that release 0.5 reads it.

**Old journals.** Package `migrate` reads the shelf and the spill at a start, and the first save deletes them. A spill has only hashes, so the table keeps those until each sandbox's next event. Counting them as lost would have been shorter, but a stop with no time would then be refused after a reboot.

**Forgetting a lapsed sandbox loses its reboot.** So a table that has done that marks the first renew or stop of each unknown sandbox.

**The limit is checked at the append,** with the takes that wait for a sync. The check reads the events a second time, so it runs only within a tenth of the limit, or on a host with a named tracker. The same check refuses a tracker's event for a sandbox that runs under another name.
