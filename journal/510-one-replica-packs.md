# 510: one replica packs

## The problem

Each replica packed the same entries. That was 42% of the three replicas' profiles at `peak`. In `big-cell` it took 1.4 of a follower's 2.4 cores. The leader, whose cores and collector limit the close, also packed, with about 200 MB of live heap.

## The options

| Option | Saving, as a share of all packing | Price |
| --- | --- | --- |
| No check that entries come back | 36% for volumes and 20% for packed segments, by the profiles | One mistake destroys all three copies. |
| One follower packs, and the others decode and compare everything | 50% for packed segments, as measured. About 25% for volumes, by the parts in [424](424-numbered-shapes.md). | For a volume, the leader still needs the table in memory. |
| One follower packs, and the others compare digests | Nearly 67% | They rely on the follower's check. |

The second is used for packed segments, and the third for volumes. The first was not built.

## What a replica checks

The supplier's check is as before. It also makes a *receipt*, with two digests. The digest of the file is taken before the check, and the digest of the entries after it. A replica compares the first with what it received, and the second with the checksums in its own records' headers. So a bit that flips in the supplier's buffers, on its disk or on the link fails the check or a digest.

That left one way for bad memory to reach all three disks. A volume's table stays in memory for 45 s after its first chunks were checked, and the pages were only compared with the table as it then was. The writer now sums hashes of what it puts in the table, and the pages must give the same sum.

A fault in the code was common to all replicas before, too. What is new is that a processor which miscomputes both a volume and its check, consistently, would spoil three copies where it spoiled one.

## Segments that end elsewhere

Replicas close segments at different entries on purpose, so that a majority never waits for that. A peer's file therefore ends inside one of the replica's own segments. The replica closes that segment and copies its remaining entries to a new file: about 7 MB for each 48 MB at `peak`. A manifest that lets a segment begin inside a file would save that copy, but needs a new form, and keeps the dead bytes on the disk.

## Who packs

Nothing is agreed. Each replica asks the others once a second, and takes for the supplier the follower that has a volume under way, or else the one with the lowest address. Two that both pack only waste work. A replica packs for itself the entries that the supplier has passed without a file that fits, and never any later ones, so its files fall into step again. A supplier that becomes the leader drops its volume, since finishing it takes the table's memory twice, just as every host reconnects.

## The price

Packed files add 21 to 23 bytes an event on two links, beside the 58 of replication. None of it leaves the leader. Where traffic between zones is charged for, that can cost more than the cores that it saves, so `--pack-alone` turns it off.
