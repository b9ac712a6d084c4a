# Two databases with one certificate shared a position

**How it showed.** A second biller was started on a trial database with the first one's `--tls-dir`. The first was then down for longer than `--retain`. Retention followed the trial, `status` showed the reader level, and the first database lost events.

**Cause.** A position was keyed by the certificate's name alone.

**Options.** Refusing the second owner is simple, but would also refuse a database that was rebuilt on purpose. A token that the database rotates at each start tells a move from a copy only while the original runs. So each owner gets a position of its own.

**Fix and cost.** A registration names an owner. The first has the plain name, and others are listed as `NAME~OWNER`, which a replica of 0.3 applies like any name. An owner takes over a position that 0.3 left. A database's owner is a hash of its random reader name and its path, or its PostgreSQL database and schema names, so a copy differs too. The price is that a moved database leaves its old position behind, which `status` names. A copy with the same path or names on another machine still shares the position, as a failover must.

**Tests.** `TestReadersThatShareANameKeepPositionsOfTheirOwn`, which catches a planted bug, and `TestP1RetentionWaitsForEachDatabaseAndArchiveThatShareACertificate`.
