# A return larger than the store

A host returned with 180 MiB to a store of 128 MiB, with `--retain 1s` and windows of 15 MiB. It stalled
for good, though each window sealed in turn and the runbook asked only for room for one. [A later entry](158-a-horizon-for-small-stores.md) fixes it,
by a narrower form of the first answer below.

Retention drops a prefix of the log, and must keep the first event of every unsealed window. While a host
is away, the others land events in every window up to the present. The backlog lands behind those, so none
of it can be dropped until the last window seals, which takes all of it. We weighed four answers on paper.

| Answer | Why not |
| --- | --- |
| Hold back events of later windows | They landed during the absence, before anyone knew of a backlog. Holding back live hosts whenever one is away turns a late bill into late events. |
| Let retention pass an unsealed window | A reader that starts when the window seals finds its first events gone. And the biller's registered cursor is at that same event, so it would pin the log anyway. |
| Append the early events again | A cursor is a place in the log, so readers would see them twice. |
| Drop sealed windows from the middle | This one works, and is a new stored format. Segments become hollow, a read across them must fail unless it asks only for later windows, a registered reader must say which windows it has closed, and repair and copying must accept two forms of one entry. |

The last is worth building only if stores are run with a retention near zero. At the default of five weeks,
the backlog has to be kept anyway.
