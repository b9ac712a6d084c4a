# Bug 23: two copies used one seq (fixed for exported ids at level 2)

**Showed.** An original landed an event that the survivor of a recovery forgot. An image of its disk then landed another under the same epoch and seq, so one exported id named both.

**Found by** the review of release 0.2.0.

**Cause.** To the survivor, the image is the journal after a restart, and it goes on in the epoch.

**Fix.** The bills can prove a copy or a declared loss: they have closed a window past all that this journal ever promised. The journal records its ceiling at its first welcome, before that rises. Given the proof, it sends again what it saw land, and takes a new epoch for the rest, with their times kept. A journal that knows itself for a copy lands none of its own events under an epoch that the cell has recreated from its word.

**Cost.** `state` has new fields, which an older release ignores. The first fix went by the `--watermark`, which was [bug 201](bug-201-late-watermark-forks-hosts.md).

**Second fix.** That proof meant nothing for a host that goes by grants, and it left events in sealed windows under the old epoch, since a declared loss gives the same. But the bills also name their events. One of this host that neither the journal nor any known epoch has is a copy's (`billedForgotten`). With that proof, only the events that were seen to land or were billed stay in the old epoch, under grants too.

**Its cost.** A host that goes by grants, and whose bounds are below the `--watermark`, now keeps its newer events until `--confirm`, as others do. An image's unbilled events in sealed windows are moved, as after any fork. A forgotten journal of the host that was no copy counted as one, which was [bug 424](bug-424-a-replaced-disk-passes-for-a-copy.md).

**What remains.** Seqs can still be used twice:

- if the recovery has no bills, or no window closed while the other copy shipped;
- if the bills have none of the other copy's events, or cannot say whose those are, as its run ended under release 0.2. That is for a host that goes by grants, and for events that may belong to the earlier life's windows.

Where the bills do not tell them apart, an image is exactly a restarted original, so it must either change an original's receipts or reuse a seq. Closing that takes an exported id that names the run, which is a change of format.

**Tried.** A new epoch for every journal after a recovery closes all but the events in doubt, since an image's disk is exactly a restarted original's. It failed three of the shipper's tests and 10 of the simulation's first 419 seeds, which hold that a journal that was never copied keeps its epoch. Forking before the events in doubt failed three tests too: after a watermark that was only too high, it made such events wait for an operator's word, or moved them. Doing so on the first proof alone failed `TestP1AnUnsureEventThatWasNotBilledKeepsItsPlace`, whose host has no copy.

**Why it stays open.** Take a host that saves an event while its cell is down, and is told epoch 1, seq 3. In one history it was never copied, and the event must land as 1/3: that is its receipt, and it may have landed so before, unacknowledged, in a window whose digest covers the seq. In the other, an image landed another event as 1/3, on replicas that are now destroyed. The disk and the survivor are the same in both, and whatever else the cell had recorded would have gone with those replicas. So if the bills are the same too, or there are none, no fix can keep `host`, `epoch` and `seq` as an event's name. A checksum or a run in the exported id would mend it. A run could go only into the ids of newly saved events, so no id that a consumer already has need change. That was not tried. Events that are saved after the recovered cell has been reached could avoid the old seqs, if every host took a new epoch at each recovery. That was not built: the seqs that collide first are those of the outage.

Giving up the receipts would not do either. Take a disk that restarts, saves an event as 1/3, and never connects before the recovery. In one history a later state of that disk landed the event, a consumer took it as 1/3, and the disk was then rolled back: a new epoch gives one event two ids. In the other, the disk is an image whose original landed another event as 1/3: the old epoch gives two events one id. Only the destroyed disks and the consumer know which it was, if the bills are again the same.

Both arguments assume identical bills, so they cover only the first case above. The second has not been shown to be unavoidable: the biller's declared losses could tell some of its histories apart.

**Tests.** `TestAnEpochAndSeqNameOneEventThoughACopyIsForgotten`, `TestAnEpochAndSeqNameOneEventThoughTheHostGoesByGrants` and `TestAnEpochAndSeqNameOneEventThoughItsWindowWasSealed`. `TestAnEpochAndSeqNameOneEventThoughTheWatermarkStood` and `TestAnEpochAndSeqNameOneEventThoughARecoveryHasNoBills` show what remains.

**Third fix.** The CloudEvents id of an event that lands at level 2 has its fingerprint after the seq: see [the decision](../301-a-fingerprint-in-the-exported-id.md). The last two tests above are now `TestAnExportedIDNamesOneEventThoughTheWatermarkStood` and `TestAnExportedIDNamesOneEventThoughARecoveryHasNoBills`. They compare exported ids, and fail with the ids of level 1. A seq can still be used twice, for the reasons above.
