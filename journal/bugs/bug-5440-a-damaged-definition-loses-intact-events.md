# Bug 5440: a damaged definition loses intact events

**Area.** store

**Found by** a model that recovered real cells from damaged logs. No release has this bug.

**Showed.** A host landed 45 events, retired and was wiped. Two of three replicas were destroyed, there was no archive, and one byte of the survivor was flipped. 5 of 46 tokens were billed, and the loss was declared. Release 0.6.0 billed 45. If the biller had passed the damage, the bills were right, but the recovery still cut the log, and other readers lost 41 events.

**Cause.** Definitions are numbered in order, so no later block of a generation can be read without those of the damaged entry. A generation lasts up to two minutes. A reader needs its cursor's lookback, so damage that far behind it counts too.

**Fix.** None yet. These were weighed, and none has been built:

- Reading later blocks with the definitions before the damage, checked by each block's `share`. That saves only the events of sandboxes that were defined earlier.
- Guessing how many definitions the damage had, checked in the same way. That fails if it had the tenant or the form.
- Repeating each definition in a later block. That ends the fault unless both copies are damaged, and doubles the bytes of definitions.

**Test.** `TestBug5440AnIntactEventOutlivesTheDefinitionOfAnotherSandbox`, which is expected to fail.
