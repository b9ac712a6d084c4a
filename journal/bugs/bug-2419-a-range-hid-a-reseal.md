# Bug 2419: `read --from` gave a resealed window without being asked

**Found by** a model that tested from outside.

**Showed.** A billed window had 100 events. After a recovery that lost them, `read --from --to` gave none and exited 0. It named the loss, but not that the window had been sealed before with other events. `read --window` refused it.

**Cause.** The command took losses and drops from the range's manifests, and ignored `resealed`.

**Fix.** Such a range is refused without `--resealed`.

**Second fix.** A list of windows leaves out the empty ones, so it now also names the first resealed window of its range. The command asks for that before the first page of each life of the cell, which covers a read from `--cursor` and a recovery during the read.

**Cost.** A search across a recovery needs the flag. A range's windows are listed twice. A replica of release 0.4.0 names only the resealed windows that it lists.

**Test.** `TestAResealedWindowIsReadOnlyOnRequest` and `TestBug2419ARangeThatReachesAResealedWindowIsRefused`. `TestARangeThatReachesAnEmptyResealedWindowIsRefused` fails without the second fix. No test has a recovery during the read.
