# The journal knows what is running

A daemon that has crashed cannot put its record right without knowing what it last said. `host retire` succeeded under a running sandbox, whose reap then got 410, so 1 s was
billed as a whole lease. And once time runs on to a later stop, a reap that is sent after a reboot charges for the whole outage.

## The list

Each commit updates a table, once for each shape. The table is saved when a segment has been closed, and before one is deleted; a start reads the file and the events after it.
Folding the segments only on demand would cost appends nothing, but dating a stop needs the answer inside the append.

The first table was a map by name (252357c). With 8,000 sandboxes in a commit it took 0.73 as much CPU as encoding the block, nearly all in cache misses, and appends
were about 30% slower on a busy machine. Keyed by hash and looked up in groups, it takes 0.42. With 200 sandboxes it does not show in a profile.

## Reboots

The mark keeps the boot id and the time, each second while something runs. A start under another boot id syncs the place in the journal at which the machine went down.
We first meant to call a sandbox dead if its last event is older than that time. But a machine that boots with its clock behind stamps new sandboxes before it,
and their reaps would be dated in their future.

That time is by the clock of the boot that ended, and the stop is saved in the next, so at first it was shifted with the wrong one or not at all. A sandbox that ran
for 10 s was billed for 0 s, 73 s or an hour. Recognising such stops at the shift by their times fails when a dead battery gives every boot the same clock.
So the stop gets a record of its own, which names the [spell](120-which-clock-to-believe.md) of the boot that ended, and the shift needs no new case.
The mark keeps the boot-time clock, so that a step of the wall clock after the last event does not count.

## Retiring

| Design, on paper | Against it |
| --- | --- |
| Every report names some sandboxes | About 600 KB/s in a cell of 4,000, for a rare question, and stale by a heartbeat |
| The command reads the host's events | A scan of the log, which lacks what has not landed |
| The leader asks the host | Two fields in the protocol |

A host that is not connected cannot be asked, and is fenced as before.
