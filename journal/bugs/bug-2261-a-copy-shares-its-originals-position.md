# Bug 2261: a copy of a billing database shared its original's position

**Found by** a model that read the journal of release 0.4.0.

**Showed.** A copy with the same path or names on another machine moved the same position in each cell. Retention could then pass the slower of the two, whose `tally` exits 1.

**Cause.** A database's owner cannot depend on its server. Each failover or restore would then leave a position behind, and fill the cells.

**Fix.** The pin records the database's *home*: the run of PostgreSQL's server, or the boot and the file. Running billers keep that current. One that starts in another home watches the position before it registers. If somebody still renews it after 11 s, the database is a copy, and takes a new owner. Should that have been its own biller, cut off for a while, that one later removes the old position.

**Cost.** A start in a new home waits until 10 s have passed since the last biller stopped. A biller that still runs against a dead server makes the new server look like a copy. Its position must then be removed by hand, as a warning says.

**What no biller could tell.** A copy that first starts while the original's billers are all stopped looks just like a restore, and shares the position.

**Tests.** The three tests `TestBug2261…`. They replace one that wanted another owner on any other server.
