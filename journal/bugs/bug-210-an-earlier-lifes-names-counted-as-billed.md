# Bug 210: held tenants' events from an earlier life counted as billed

**Showed.** In `TestP10Bills` at seed 48000000, the biller's record had events that it never billed. A second `cell recover --bills` would have had their host leave them out. Found by the simulator.

**Cause.** A part's names are those of all that has been read of its window, since the biller does not keep seqs by tenant. They were joined to the whole window's even if a recovery had come between, and the new life lacked some.

**Fix.** Before the first commit from a new life, the parts' names move to table `earlier_names`, with the tenants that were held. `cell recover --bills` passes both on, and the host, which knows each event's tenant, counts only the others as billed.

**Rejected.** Dropping those names would bill the closed tenants' events twice. Counting events cannot tell the two kinds apart when a lost host had both.

**Cost.** Format 4 has one more table and column. `Bills` in the log and `PartlyBilled` in the ship protocol have new fields. A recovery while some tenants are held adds a few rows for good.

**Tests.** `TestP7AnEarlierLifesNamesAreKeptWithTheTenantsThatWereHeld` and `TestP7TenantsThatWereHeldInAnEarlierLifeDoNotCountAsBilled`. The simulator's check of the record now applies the held tenants as a host does. No test runs two recoveries with real processes.
