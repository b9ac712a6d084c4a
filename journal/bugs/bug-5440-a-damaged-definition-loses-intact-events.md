# Bug 5440: a damaged definition loses intact events

**Area.** store

**Found by** a model that recovered real cells from damaged logs. No release has this bug.

**Showed.** A host landed 45 events, retired and was wiped. Two of three replicas were destroyed, there was no archive, and one byte of the survivor was flipped. 5 of 46 tokens were billed, and the loss was declared. Release 0.6.0 billed 45. If the biller had passed the damage, the bills were right, but the recovery still cut the log, and other readers lost 41 events.

**Cause.** Definitions are numbered in order, so no later block of a generation can be read without those of the damaged entry. A generation lasts up to two minutes. A reader needs its cursor's lookback, so damage that far behind it counts too.

**Fix.** The leader [repeats definitions](../2400-definitions-are-repeated.md) until two copies are a sector apart. A bad header also used to hide the intact records up to the next point of the segment's index, 16 KiB at most. A read now finds the next intact header.

**Cost.** Definitions are in the log twice: 18% more bytes in a short run of a large cell, and 50% more with lives of seconds. CPU and closes did not change measurably.

**What is left.** Damage to over 4 KiB can take both copies. And damage up to two minutes behind the readers still makes a recovery cut the log, so the damaged entry's own events must land again or be declared lost, though they were billed.

**Test.** `TestBug5440AnIntactEventOutlivesTheDefinitionOfAnotherSandbox`, `TestP1ADamagedSectorMakesNoIntactBlockUnreadable` and `TestDamageHidesOnlyTheRecordsThatItTouches`. `TestBug5440AWipedHostLosesOnlyTheEventsOfADamagedSector` has real processes. The simulation checks the rule at every entry. `TestBug5440AnIntactEventOutlivesLongDamage` is expected to fail.
