# 1721: The store stops packing

## Problem

Packing took a third of the replicas' 8.2 CPU-s for a million events. It needed a [packer](11-packing.md), [volumes](424-numbered-shapes.md), a [supplier](510-one-replica-packs.md) and a [protocol for packed files](222-copying-packed-segments.md). Numbered blocks arrive about as small as packing made them.

## Decision

The writers, the supplier and that protocol are deleted, with [joined pages](224-joined-pages.md): about 5,900 lines with their tests. The readers of packed segments and volumes stay, and frozen files test them. A replica of 0.5.0 that asks a new peer for packed files gets none, and packs or copies entries by itself.

Keeping the packer for ordinary blocks would have kept all of that code, for cases that an upgrade ends.

## Costs

| Events | On disk now | When packed |
| --- | --- | --- |
| Live, at level 3 | 25.5 bytes in `BenchmarkAFirstRead` | About 21 |
| Live, at level 2, from an older agent, or in a store of under 1 GiB | 75 to 98 bytes, by their labels | About 21 |
| Backlog | As before, since its blocks are large when they land | |

A replica that copies packed history from a peer gets it as entries, at up to four times the size, and at about a million events a second for each core. That lasts until retention has dropped the packed files.

## What failed

The test of repair was moved from volumes to segments, and then failed once in 24 runs. Its log was short enough to be served from memory, so only chance brought the leader to the damage. It now restarts the replicas first, and requires the repair straight after the read.
