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

At first a replica stopped waiting at two volumes' worth of segments, and files went at 100 MiB/s. In the whole `big-cell` on slower machines, the first volume took 80 s. Both other replicas refused it, the leader packed, and closes went from 2.2 s to between 4 and 5 s. A path there carried only 100 to 135 MB/s, of which the log needs 75. So a supplier that makes progress is now awaited up to a quarter of the free space. Files go at 45 MiB/s, and pause for up to a minute while a replica catches up. The runs below were made before that change.

## The price

Packed files add 21 to 23 bytes an event on two links, beside the 58 of replication. None of it leaves the leader. Where traffic between zones is charged for, that can cost more than the cores that it saves, so `--pack-alone` turns it off.

## What it gained

CPU-s of all three replicas for a million events, under TLS. Old and new ran alternately on a 32-core AMD EPYC virtual machine, with fresh seeds, and every run kept every promise.

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| Taking files (`97e3c31b`) | `peak`, 42 s | 16.2, 11.8, 12.7 | 11.5, 10.7, 11.0 |
| That and the smaller changes below (`9ad585b4`) | `peak`, 55 s | 12.2, 15.4, 14.9 | 13.8, 12.4, 11.9 |
| The same | A tenth of `big-cell`, 60 s, with no fault | 20.0, 23.7, 22.6 | 14.9, 17.5, 17.2 |

In the last two rows the machine's host was crowded: its CPUs waited 14 to 130 s in each pair of workloads, against under 1 s in the first row. The ranges of the second row overlap.

On four cores of a shared machine, single runs of `peak` for 60 s gave 9.0 before, 7.7 with files taken, and 6.4 with the rest. Their profiles of 50 s give each part, in seconds for all three replicas:

| Part | Before | Taking files | And the smaller changes |
| --- | --- | --- | --- |
| Packing | 8.8 | 2.9 | 2.0: the check keeps no decoded events, and weighs no block twice |
| Copying and checking files | | 1.5 | 0.9: likewise |
| Catalogs | 0.8 | 0.8 | 0.2: they are copied too |
| All else | 11.7 | 11.8 | 10.7: the replica's timers share wake-ups, which was not timed alone |

A fifth of `big-cell` ran for 150 s, with its leader killed and then frozen. It kept every promise, at 8.0 CPU-s a million and 917 MiB. In profiles of 50 s, the supplier spent 9.9 s on packing, and each other replica 0.2 to 0.4 s.

**Not kept:** reading a block's places in a volume's table ahead of their use. Waits for memory are about a third of the writer's profile, but that gained 3 to 11% late in a volume, and nothing over the whole of it.

## Why the goals are missed

At `peak`, packing is now a fifth of the profile. With none at all, the 32-core machine would still be over 8. Its profile of 36 s at `97e3c31b` had 15.2 s: packing and catalogs 3.0, reading and checking hosts' messages 2.3, the loops 2.1, messages between replicas 2.6, Go's scheduler 1.3, acknowledgements 1.2, and writing the log 1.0. About a fifth of the measured time is in no sample. Most of these go by messages and wake-ups. The log has 24 entries a second where the hosts' stride needs 8, so fewer entries near a window's end are the next thing to try.

In `big-cell`, the supplier's packing and the leader's check take over 2 of the goal's 3 between them, before any socket or disk. Only shapes that hosts number could change that.

The bytes of a finished file are as before, at 21 to 23 an event. A run's figure also counts the segments that wait for their file. One whole run of `peak` on the four cores gave 23.4 bytes and 6.9 CPU-s.
