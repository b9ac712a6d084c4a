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

At first only the running biller remembered the highest count, so a copy over the file of one that had been killed went unnoticed. Now each commit
also puts the file's own count into the log, after a sync of the file, since a power cut could otherwise lower it and spoil a sound database. On opening,
the file must lie between that floor and the log's count. A byte copy in that range is harmless: the log rewrites every page in which it differs.
`VACUUM INTO` gives a count in range and other pages, and is caught by its higher schema version.

Another SQLite client that opens and closes the mixture first empties the log into it, and so destroys the evidence.
