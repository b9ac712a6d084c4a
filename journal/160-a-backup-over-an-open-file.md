# A backup over an open file

`cp backup.db bills.db` under a running biller keeps the inode and the log. The log still has the biller's
latest row, so the next commit succeeds, and whatever left the log after the backup was taken is gone.

| Option | Why not, or why |
| --- | --- |
| The file's time or size | SQLite's own checkpoints change both, from any process. |
| `PRAGMA quick_check` | It reads the whole file, and a mixture can be a sound tree. |
| **A count of commits in the file's header** | It reaches the file only through the log, so there it never falls. It costs a read of four bytes, and one more page a commit. |

Exiting is not enough, since a supervisor would start the biller on the mixture. So it writes a mark into the
log, which a whole restore removes and nothing else does.

The biller remembers the highest count in memory. A copy over the file of one that has been killed, with its
log left, is not noticed.
