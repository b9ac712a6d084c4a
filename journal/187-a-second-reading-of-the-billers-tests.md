# A second reading of the biller's tests

The biller's tests were rewritten with the biller. We compared each with release 0.1's.

| What had gone | Now |
| --- | --- |
| Damaged, truncated and newer state is refused; the fuzzing of its decoder | Restored. Malformed state is tried byte by byte, and not fuzzed. |
| Windows of megabytes; a spill makes room; an event behind the watermark is refused | Restored |
| The generated histories must reach the rare paths, and leave no scratch file open | Restored for spills, the archive and adjustments |
| `--from` on a disorderly history, which had become a steady one; the bills of a stalled biller | Restored |
| The first registered cursor is not before the one that reading starts at | The opposite is right now, since a checkpoint within a window is not registered. But the new test also passed on a zero cursor, and no longer does. |
| Each generated window's preview equals its bill | Not restored. Only written examples check provisional rows. |
| Retraces, stragglers and the wait for a commit | Gone with their mechanisms |

None of the restored tests failed. More seeds of another did: by tenant, a window's counts were wrong when those of its parts cancelled, since a sum of zero was taken for no change. Its rows were right.

## The audit

It allowed a migration between cells to be charged twice, and excused names that were in two cells before an upgrade. [Both are gone](186-one-sandbox-in-two-cells.md). It also excused the values of every tenant whose time it excused, though values need no history; it no longer does.

After a recovery that lost billed events it checked no tenant's time; it now leaves out only the tenants that lost some.

One excuse is still wider than its cause. A tenant that release 0.1 billed otherwise has none of its later time checked, except against its stays.
