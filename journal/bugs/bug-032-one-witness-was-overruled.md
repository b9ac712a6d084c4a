# Two old disks outvoted a witness

**How it showed.** Two replicas were rolled back, and a witness knew. The cell served anyway, and a sealed window went from one event to none.

**Found by.** The review of release 0.2.0, by a model.

**Cause.** A fence was lowered to the best log among the peers, on the argument that an entry which no peer has was never committed. That holds for one old disk only, and the witness did not record what was committed.

**Fix and cost.** The witness and the fence keep the last entry known to be committed, peers take that up, and only a recovery gives it up. Such a cell stalls and points to `cell recover`. The witness, the state and the hello each gain a field.

**Tests.** `TestP7OneWitnessStallsACellWhoseMajorityIsOld`, which fails without the fix. Also `TestP7AWitnessOutlastsASecondRestore` and `TestAnOldDiskThatLostOnlyItsOwnEntriesStallsNothing`.

This entry was written afterwards, from the code. What else was tried is not known.
