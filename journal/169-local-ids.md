# Ids that stay on the host

**Problem.** Between machines, 972 million events were 19.6 GB with ids and 3.6 GB without, and landed in 101 s and 44 s. No route that we measured
carries 19.6 GB in under a minute. Ids exist for retries, which only the host's journal answers.

## Where a local id is kept

| Option, on paper | Against it |
| --- | --- |
| Only in the log of ids | That log is not synced with the commit. After a power cut it is refilled from the records, so a retry would be saved twice. |
| A second section after a block that has none | A new record layout, which the scan for damage, the rewrites and `journal dump` would all have to learn |
| **In the block as ever, with a flag on the record** | Shipping must find where the ids begin, which takes a bare decode: about 15 ns an event |

We built the last (`beb6586`). Everything that remembers ids is untouched. Only the running checksum and `Read` look at the flag.

The choice belongs to the record and not to the process. Otherwise a restart with another flag, or an adopter with none, would ship other bytes than
the checksums cover, and the store would see a fork. For the same reason compaction, a carry and a clock shift never merge records of the two kinds. The shift
rebuilt its records' origins field by field and dropped the flag; `TestP9AShiftKeepsIDsLocal` panics without that line.

A record with no ids has the flag too, or a host that gives ids to only some events could never compact.

If the header of the very last commit is damaged, its checksum is guessed from its block, by the flag of the record before it in that segment. A wrong guess is
the case that already exists when the block is damaged as well.

With `local_ids: true`, four minutes of `peak` left 9.9 bytes an event on a replica, the open segment included; with ids shipped, two minutes leave about 30.
That is one run, with one-minute windows, on a machine so overloaded that live batches were larger than usual.

It is off by default, since readers of the first release see ids.
