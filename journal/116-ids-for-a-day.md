# Ids for a day

A file of 150,000 events was appended twice, eleven minutes apart, as the docs advised after an error, and 297,456 landed. Remembering them
for longer was no simple change: the id files were rebuilt from the segments at each start, which took 14.9 s for a day's 13 million, and a damaged segment took its ids with it.

## What changed

The sorted files are now synced, with their filters inside, and a restart with 13 million took 0.14 s. A filter is written in one pass, as sorted keys
fill it in order, so a merge holds none in memory. The newest ids are in a log.

| For the ids in memory, on paper | Against it |
| --- | --- |
| Only the segments, as before | A damaged record forgets them |
| A log that is synced with each commit | A second sync for every append |
| A log written before the commit | It would hold ids that were never saved, whose seqs are given out again |
| Room taken before the commit, and the log written after its sync | Each byte is written twice, to the page cache |

We built the last. The log is synced only before a segment is deleted; until then a start fills its gaps from the segments. Since the room is taken first, the
spare file and the kept files are gone.

## The horizon

Forgetting an id is safe only if a retry of it is refused, so the horizon's start must be durable before a file goes. We first meant to keep it in the mark.
But a full disk has to shed ids in the middle of a commit, and a mark can fall back to its older slot. Instead each file says how recent the ids before it were. Deleting
a file is then the synced step, and a file that someone else deletes shortens the horizon by the same rule.

Taking the start from the next file's first save would have been wrong: on a host that was idle for two days, it refuses a day of good retries.

An event with no id cannot be a retry, so a shortened horizon does not apply to it. With an unchecked clock the floor stands in for the time,
or a reboot into the wrong year would refuse everything that a daemon had kept.

A retry may give the time that its first try left out. An entry keeps 15 bits of the caller's time, or zero, and two times conflict only if both were given.

## Cost

Both agents ran at once, once, on a 32-core machine with a load of about 40. Four clients sent batches of 1,000 over HTTP.

| | Released | Now |
| --- | --- | --- |
| The first 13 million, a second | 193,000 | 253,000 |
| 2 million more after a restart | 190,000 | 163,000 |
| Peak memory | 55 MiB | 59 MiB |
| Id files | 573 MiB | 508 MiB |

The rates differ by less than that machine's noise.
