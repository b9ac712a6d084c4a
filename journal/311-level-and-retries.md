# The level, retries and the list, for events of level 2

## The state's version follows use

Release 0.3.0 would take a block of level 2 for damage, so it must refuse such a journal. Raising the state's version at the welcome was the simple way, but a host could then not go back although it had saved nothing new. The granted level is instead a field that 0.3.0 ignores. The version becomes 4 just before the first event that needs it, at the cost of one more write of the state.

## Dimensions that a tracker added

A retry's content must leave out the dimensions that a tracker added, and cover a caller's. But content is hashed again from stored events, which do not say who added what.

| Option | Why not |
| --- | --- |
| Store a flag | A new field in every format, for the journal alone |
| Recognise the tracker's id by hashing it again | A SHA-256 for every usage event with an id. It also cannot match a meter that release 0.3 saved as a renew. |
| Give the old id beside a new one | A cut-off image would not find its repeat across the upgrade. |

Instead a tracker says, in a hint that is not stored, that its id covers all that the daemon gave. A known id is then a duplicate. Stored content covers sizes and dimensions for everybody, and hashes events of level 1 as ever. Between two journals, the comparison that already left out the lease also leaves out the sizes and dimensions of usage and tracked events. So a caller who reuses an id on a cut-off copy, with only other dimensions, loses that second event. That was preferred to billing a tracker's meter twice.

## Sandboxes of a tracker of 0.3

A tracker ends only the sandboxes that a tracker began, and release 0.3 marked none. Taking every listed sandbox for a tracker's would end those of other daemons. The list instead asks whether the id that the old tracker would have made for the last event is known. That misses an event whose time was corrected, or whose id has expired. Such a sandbox is then charged its lease, and stays listed.

## Terms in the list

Sizes and dimensions are packed strings, so that a listed sandbox can still be compared with `==`, and a renew that repeats them allocates nothing. They count against the list's 3 MiB. With 60 bytes of them the list holds about a third fewer sandboxes.

## What was not deleted

`tails.go` and `later.go` serve the requests of a 0.3 tracker. `imagestops.go` and `lateends.go` date a stop with no time after a reboot, which the manual offers to any daemon. All four now pass over tracked events, except that a lookup still reports tracked renews.
