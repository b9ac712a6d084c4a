# 1311: one check from outside

**Problem.** `audit` (8,050 lines of Go) and `blackbox` (9,000 of Python) both recorded clients under faults and judged the record. CI ran one scenario of the first and none of the second. Each change of a contract had to be made twice.

**Choice.** Keep `blackbox`, which has more promises and runs faults side by side. Port what only the audit had, in about 750 lines:

| The audit had | Now |
| --- | --- |
| Its own biller | `rules/`. It adds sizes, dimensions, `down` and the clauses on adopts of level 2. On its first record, 199,932 amounts of 5,595 sandboxes equalled those of release 0.5.0. |
| Rotation and revocation | The lane `authority` |
| Cells added and dropped amid faults | The lane `visit`. A second biller reads all cells from their start, and must agree. |
| Recorders for separate machines | `apart.py`, which also starts each machine's processes and has sandboxes with one right bill. It has run only with every machine on loopback. |

**What was lost.** The audit had recoveries that missed a fork or a loss, a full store, and `--retire-on-exit` under faults. The seeded simulation and the process tests cover those, but nothing written from the manual alone does.

**Also deleted.** Every cell of a run now begins at level 2 or higher, so the excuses for level 1 and for release 0.1's bills went.
