# Bug 23: two copies used one seq (partly fixed)

**Showed.** An original landed an event that the survivor of a recovery forgot. An image of its disk then landed another under the same epoch and seq, so one exported id named both.

**Found by** the review of release 0.2.0.

**Cause.** To the survivor, the image is the journal after a restart, and it goes on in the epoch.

**Fix.** There is usually a sign: the recovery's watermark is past all that this journal ever promised, which takes another copy or a declared loss. The journal records that at its first welcome, before its ceiling rises. It sends again what it saw land, and takes a new epoch for the rest, with their times kept. A journal that knows itself for a copy lands none of its own events under an epoch that the cell has recreated from its word.

**Cost.** A `--watermark` that is too high gives the same sign, so every host then takes a new epoch, and copies its backlog there. `state` has a new field, which an older release ignores.

**What remains.** Seqs can still be used twice:

- if the watermark stood while the other copy shipped, so that there is no sign;
- if the host lacks the grant for all tenants, as the recovery's watermark passes such a host anyway;
- for events that may belong to the earlier life's windows: those in sealed ones, and unchecked stamps up to the recovery's watermark or with no bills. They go first, under the old epoch, unless the bills move them.

**Tried.** A new epoch for every journal after a recovery closes the first two, since an image's disk is exactly a restarted original's. It failed three of the shipper's tests and 10 of the simulation's first 419 seeds, which hold that a journal that was never copied keeps its epoch. Forking before the events in doubt failed three tests too: after a watermark that was only too high, it made such events wait for an operator's word, or moved them.

**Tests.** `TestAnEpochAndSeqNameOneEventThoughACopyIsForgotten`; and `TestAnEpochAndSeqNameOneEventThoughTheWatermarkStood`, which shows what remains. `TestP7TheBillerReportsAWindowThatLostEventsToAnImage` expected the image to go on in its epoch, which was this bug. It now expects a new one.
