# A warm standby

A second biller loaded a checkpoint again after each of the first one's commits, so it was no quicker than a restart. It also waited 30 s or more for a frozen biller's lock.

| Option | Verdict |
| --- | --- |
| The standby applies the leader's changes of state | Not built. In the largest fleet every sandbox changes in every slice, so the changes are the state. |
| Both write their own history to the database | Not built. It doubles the writes, and two billers must agree on what is garbage. |
| The standby bills everything, and keeps its new history in a scratch file | Kept. It costs a second biller's CPU and memory, and a takeover is one empty commit. |

The swap of the head still fences the old leader. The roster only says when to try. In SQLite the roster is files, since a standby that froze while writing a table would hold the only lock. Nothing can take that lock from a leader that freezes in a commit.

A standby must never name a file that the leader has partly swept. The leader spares the files in the roster. A sweep also takes a file's last page first, and the standby looks for that page in the snapshot whose head it then swaps.

The signs of life are gone, with their three tests. They kept a standby from interrupting a long slice. A standby now leaves a running leader alone unless it has itself finished a part.

One simulated run had 180,000 sandboxes, 50,000 events a second and PostgreSQL 7 ms away, all on four shared cores. A kill 0.3 s before a window's end gave a close of 1.6 s. A pause 0.9 s after an end gave 3.3 s. Every promise was kept. No takeover has been timed with ten million sandboxes.
