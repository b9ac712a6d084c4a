# Bug 6030: retention forgot a short absence

**Area.** store

**Found by** a model that read the ledger for bug 5108.

**Showed.** Only in a test. A biller at the cutoff stood still at a position where a host was passed. Minutes later, retention no longer kept the windows that had been unsealed there. With a short `--retain`, a late event's adjustment could then be listed as `not_retained`.

**Cause.** Only the ledger's marks say where hosts were passed. They thin out with age, and those of a short absence could all go. An absence between two marks left none at all.

**Fix.** A mark that is thinned out hands that on to the one before it. There is also a mark wherever the cutoff leaves the watermark or meets it again, and at each seal in between.

**Cost.** A few more marks, until they are thinned out.

**Tests.** `TestBug6030RetentionRemembersAShortAbsenceAtAnOldPosition`. Every seed of the simulation now checks each position on each replica.
