# Bug 3600: a wiped biller failed the simulation

Fixed in the simulation. The product behaved as documented.

**Showed.** `workloads/store-faults.yaml` ended with "biller-0 stopped by itself", after the fault that wipes the biller's disk.

**Cause.** A new database needs `--new-db` to take another's place, and the simulator did not give it. No test wiped a biller.

**Fix.** A biller whose disk was wiped starts with that intent. `TestP9EachRowAtTheCutoffHasWhatWasDue` wipes one.
