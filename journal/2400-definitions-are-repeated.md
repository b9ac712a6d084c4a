# 2400: Definitions are repeated

## Problem

A [numbered block](1700-hosts-number-their-sandboxes.md) needs all of its generation's earlier definitions. The survivor of a recovery has no peer, so one damaged entry hid up to two minutes of intact events ([bug 5440](bugs/bug-5440-a-damaged-definition-loses-intact-events.md)). Release 0.6.0 lost only the damaged entries. The aim was to match that for one entry or one sector, wherever the log ends.

## Options

Only the last was built, so only it has figures.

| Option | Why not |
| --- | --- |
| Read later blocks with the definitions before the damage, or guess how many it had | It saves only sandboxes that were defined elsewhere, and nothing if the damage had a tenant or a form. |
| The host repeats its definitions in its next block | It cannot know how far apart they land. In a small cell both copies are in one sector. |
| The leader repeats each entry's definitions a fixed distance later | The log can end before that, with blocks that need them. It also repeats what nothing needs. |
| Parity over the definitions of several entries | It costs a fraction of a copy, but a group's blocks are exposed until the group closes, so those need plain repeats as well. It would be a second mechanism on top of the one below, and needs a decoder that waits for the rest of a group. |
| A file of definitions or parity beside each segment | It costs no network, but needs its own syncs, retention, repair and copying, and the archive lacks it. |
| **The leader repeats a producer's definitions beside its next blocks, until two copies have 4 KiB of other entries between them** | Chosen. |

Whatever a block needs is then in the block's own entry, or twice in the log. So it holds at every entry, with no timer. A host that dies or retires after its only block has nothing repeated, as no other entry needs it. The copies cannot be in neighbouring entries, since a sector can straddle two of any size.

Every replica keeps the definitions that are still exposed, so a new leader goes on where the last stopped. Hosts and their protocol are unchanged.

## Cost

Three runs of each, alternately, with light hosts on three cores of a shared machine.

| Before → after | Bytes an event | Replicas' CPU-s a million | Biller's | Median close, ms |
| --- | --- | --- | --- | --- |
| `light-cell` with 600 hosts at 40,000 events a second, 40 s | 29.0 → 34.3 | 8.9 to 11.1 → 8.9 to 9.7 | 2.8 to 3.3 → 2.7 to 3.1 | 447 to 473 → 440 to 455 |
| `short-lives` as live traffic, 200 hosts at 20,000 a second, 30 s | 34.7 → 51.7 | 10.4 to 12.8 → 9.6 to 13.2 | 3.6 to 4.2 → 3.3 to 4.5 | 410 to 426 → 410 to 455 |

A run of 40 s pays for a generation's definitions three times as often as a long one, so the first row overstates the cost. Ordinary blocks took 91 and 77 bytes in such runs. A return is in ordinary blocks, and is unchanged. Nothing was run on separate machines.

If every event has a new sandbox and a generation goes on, each name is in the log twice, where an ordinary block has it once.

In a small cell a definition is repeated several times, until the log has grown by 4 KiB. That at most triples entries of 200 bytes, by arithmetic.

## What was left

A reader could pass over damage in its lookback, and a recovery would then not have to cut the log there. But new replicas cannot copy a log with a hole, and without the lookback they would refuse that reader's cursor.
