# Taking over a crowded host with no history

## The problem

A tracker with no history asks `Alive` about the sandboxes that the journal lists. The list has 3 MiB, and kept only a hash of each sandbox that it dropped. So a tracker took over 10,783 of 20,000 ([bug 643](bugs/bug-643-a-full-list-in-place-of-a-history.md)). A restored journal lacked some with no word at all ([bug 735](bugs/bug-735-a-restored-journal-lacked-sandboxes-in-silence.md)).

## The options

Only the last was built. The figures of the others are estimates.

| Option | Why not |
| --- | --- |
| A larger list | 100,000 entries take over 20 MiB, and the agent peaked at 57 of its 64. |
| Names in `running.dropped` | Its slots have a fixed size, and it is used only past 100,000 hashes. |
| Reading the last renews back from the segments | Landed segments are deleted. |
| A record at every drop | Each renew of a crowded host drops another sandbox, so that is 10,000 records a second. |
| A record when a sandbox has changed, in `running.shelf` | Chosen |

## The decision

Each dropped hash in memory now has its record's offset, and a sum of what the record says. The hashes already say which sandboxes run, so a stop writes nothing. A sandbox that was only renewed keeps its record for up to an hour. The file is synced before the list, and is discarded whole if it is behind the list or fails. Renews then fill it again.

A tracker looks a sandbox up when the daemon names it, and goes through the rest in 128 parts, by hash. The parts cover the list too, since an append of the fenced tracker may still move a sandbox from the shelf to the list.

A copy does not list what its original went on to begin, because a live clone's sandboxes are on another machine and a tracker would end them. The copy keeps their hashes until they stop or it hears of them itself, and says meanwhile that it may lack sandboxes. The start is not refused, as that would stop the bills of every other sandbox, and a copy that is cut off may learn only later.

## What it costs

A record's time can be up to an hour before the sandbox's last renew. So if a dropped sandbox dies with its machine and no history or yes names it, the tracker may not know that the reboot came within its lease. The time from its last renew to the reboot is then free. It used to be charged a whole lease.
