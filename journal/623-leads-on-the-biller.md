# Leads on the biller

A model went through these. Unless a line names a test, it only read the code and the earlier entries.

| Lead | Result |
| --- | --- |
| A writer that is never idle sweeps nothing. | A test shows it: [bug 2284](bugs/bug-2284-a-busy-writer-frees-nothing.md). |
| Transcripts of 154 MB | [By design](621-a-checkpoint-with-every-close.md) they hold minutes of events, and bug 2284 lets them grow further. That run was not repeated. |
| `--after-commit` asks for a restart from 0 after a failover. | It does if no surviving row is newer than the last upgrade, recovery or change of cells, and always once `--history` has forgotten something ([bug 1161](bugs/bug-1161-a-lost-early-row-changed-with-no-410.md)). That refuses needlessly, and gives no wrong row. |
| A forgotten sleeper gets its namesake's size. | [Bug 1160](bugs/bug-1160-a-forgotten-sleeper-woke-with-its-namesakes-size.md) lists it. |
| A late renew by a move's old host, and a collector's cut after retention | Two histories give the same events, as [bug 330](bugs/bug-330-a-late-renew-bills-the-sleep.md) and [bug 440](bugs/bug-440-an-expired-life-cuts-a-new-one.md) show. The first is not listed on the bill. |
| A new database pins a stray replica's cell. | [Unchanged](suspicions-billdb.md). Only the cell's name as a setting could tell it from a last survivor. |
