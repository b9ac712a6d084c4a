# The cells witness the billing database

**Problem.** A restored database has no trace of what it lost, and a mistyped one looks like a first run. Seven bugs came from guessing: by a silent store's address, by whether another biller ran, or not at all.

**Choice.** The cells outlive a restore. From level 3 each keeps, for the last 64 owners of positions, the database's id, id prefix, cells and progress. A biller reads nothing from a cell until it has compared with it and told it. So every cell that adds to a closed window knows all of that window's cells. Below level 3 the position still shows closed windows, and silent dropped cells are awaited as in 0.5.0.

| Considered | Why not |
| --- | --- |
| One record with a serial number | A copy and its original would each raise the serial and take the other for a restore, for ever. Two restores of one backup would also give different lists the same number. So a database that has gone back takes a new owner, and a record only grows. |
| The record inside the position | The manual says to delete a lost database's position, and the id prefix must outlast that. |
| Keeping `--resume-cell` | A list that can shrink and grow again needs an order. Without the flag 130 lines and bug 2287 go, and a returning host needs `--second-db`. |
| Stopping whenever a database is behind a recovery's bills | If every host ships again, the cell has all, and 0.5.0 billed that rightly with no person. It stops only at a resealed window with a loss and another digest than was billed. |
| Keeping a stopped copy's position | It cannot be told from the position that a failover leaves, which fills the cell (bug 2291). |
| Refusing a standby on SQLite (bug 2262) | The manual starts one to give `plimsoll up` a port for the stream, and it takes over rightly from a biller that dies or freezes outside a commit. The bug only delays bills. |
| Deleting `NAME~unnamed` | A reader that follows the manual names no owner, and may share the biller's certificate. |

**What failed.** The seeded test of restores found three faults in the first version. An old setback answered for a later one. A replacement went by a stale owner's list of cells. And a restore to a later backup forgot a cell that an earlier restore had since added.

**What is left.** A close in the instant before it is told. A restore after which no cell of the backup is left. A recovered cell may have forgotten closes, so it gives an `unproven` setback for the windows up to its `--watermark`. A staging copy that adds a cell stops its original at the next start after it has stopped, until that is given `--lost-cell`.

**Cost.** One more small entry in each cell's log for each close, and every 5 s. A biller that starts reads nothing from a cell with no leader.
