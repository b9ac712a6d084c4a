# Bug 23: two copies used one seq (partly fixed)

**Showed.** An original landed an event that the survivor of a recovery forgot. An image of its disk then landed another under the same epoch and seq, so one exported id named both.

**Found by** the review of release 0.2.0.

**Cause.** To the survivor, the image is the journal after a restart, and it goes on in the epoch.

**Fix.** The bills can prove a copy or a declared loss: they have closed a window past all that this journal ever promised. The journal records its ceiling at its first welcome, before that rises. Given the proof, it sends again what it saw land, and takes a new epoch for the rest, with their times kept. A journal that knows itself for a copy lands none of its own events under an epoch that the cell has recreated from its word.

**Cost.** `state` has new fields, which an older release ignores. The first fix went by the `--watermark`, which was [bug 201](bug-201-late-watermark-forks-hosts.md).

**What remains.** Seqs can still be used twice:

- if the recovery has no bills, or no window closed while the other copy shipped;
- if the host lacks the grant for all tenants, as the recovery's watermark passes such a host anyway;
- for events that may belong to the earlier life's windows: those in sealed ones, and unchecked stamps up to the recovery's watermark or with no bills. They go first, under the old epoch, unless the bills move them.

Where the bills do not tell them apart, an image is exactly a restarted original, so it must either change an original's receipts or reuse a seq. Closing that takes an exported id that names the run, which is a change of format.

**Tried.** A new epoch for every journal after a recovery closes the first two, since an image's disk is exactly a restarted original's. It failed three of the shipper's tests and 10 of the simulation's first 419 seeds, which hold that a journal that was never copied keeps its epoch. Forking before the events in doubt failed three tests too: after a watermark that was only too high, it made such events wait for an operator's word, or moved them.

**Why it stays open.** Take a host that saves an event while its cell is down, and is told epoch 1, seq 3. In one history it was never copied, and the event must land as 1/3: that is its receipt, and it may have landed so before, unacknowledged, in a window whose digest covers the seq. In the other, an image landed another event as 1/3, on replicas that are now destroyed. The disk and the survivor are the same in both, and whatever else the cell had recorded would have gone with those replicas. So if the bills are the same too, or there are none, no fix can keep `host`, `epoch` and `seq` as an event's name. A checksum or a run in the exported id would mend it. A run could go only into the ids of newly saved events, so no id that a consumer already has need change. That was not tried. Events that are saved after the recovered cell has been reached could avoid the old seqs, if every host took a new epoch at each recovery. That was not built: the seqs that collide first are those of the outage.

Giving up the receipts would not do either. Take a disk that restarts, saves an event as 1/3, and never connects before the recovery. In one history a later state of that disk landed the event, a consumer took it as 1/3, and the disk was then rolled back: a new epoch gives one event two ids. In the other, the disk is an image whose original landed another event as 1/3: the old epoch gives two events one id. Only the destroyed disks and the consumer know which it was, if the bills are again the same.

Both arguments assume identical bills, so they cover only the first case above. Under grants, or for events that may belong to the earlier life's windows, the bills can differ between the histories. Those two cases have not been shown to be unavoidable.

**Tests.** `TestAnEpochAndSeqNameOneEventThoughACopyIsForgotten`. `TestAnEpochAndSeqNameOneEventThoughTheWatermarkStood` and `TestAnEpochAndSeqNameOneEventThoughARecoveryHasNoBills` show what remains.
