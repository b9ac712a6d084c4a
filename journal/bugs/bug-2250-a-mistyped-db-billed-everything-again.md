# Bug 2250: a mistyped `--db` billed everything again

**Found by** a model that read the journal of release 0.4.0.

**Shows.** After a restart with `--db bill.db` or `--db localhost`, a new SQLite file began and closed every retained window again. Only a log line told.

**Cause.** Any name that did not look like a server's was made into a database.

**Fix.** Before a new database pins its cells, `tally` lists their readers. It exits 1 if another database has closed a window that this one would close, and that one's biller has stopped. `--new-db` allows it, and only from the command line, so it cannot be left in a config file. A second database beside a running one is still allowed, with a warning, since a trial looks just the same. `localhost`, a bare address, `postgres//…` and a path that begins with `$` are refused too.

**What failed.** [Bug 507](bug-507-paths-that-need-a-shell.md) listed patterns of mistakes, and no list has them all.

**Cost.** A deliberate replacement needs the flag, or a `--from` where the old database ended. A second database waits up to 11 s at its first start.

**Test.** The three tests `TestBug2250…`.

**Area.** biller
