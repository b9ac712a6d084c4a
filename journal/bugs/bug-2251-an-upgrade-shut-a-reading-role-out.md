# Bug 2251: an upgrade shut a reading role out

**Found by** a model that tested release 0.4.0 from outside.

**Shows.** After an upgrade, `bills` got `permission denied` under a PostgreSQL role that could only read.

**Cause.** The upgrade made tables that the role had no grant on.

**Fix.** The upgrade grants `SELECT` on what it makes to each role that may read `windows`.

**Cost.** None.

**Test.** `TestBug2251ARoleThatReadsTheBillsGoesOnAfterAnUpgrade`.
