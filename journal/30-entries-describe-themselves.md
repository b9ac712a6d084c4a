# One ledger, run twice

## The problem

A page must carry the watermark in force at its cursor, which may be weeks behind the head, and a sealed window's manifest must be found again long after. Keeping either in memory grows with the log. Replaying the producer table for each reader costs a table per reader.

The leader also has to check a batch against entries that are proposed and not yet applied, or it could pipeline nothing.

## The decision

The leader keeps a second copy of the ledger, the head, which takes each step as the entry is built. The results (the watermark before and after, sealed manifests, losses) are written into the entry. Readers need nothing but the entry.

We did not write a separate layer of pending changes over the applied state. It would have been a second implementation of every rule. With a copy, `Land`, `Note`, `Control` and `Close` exist once, and `Apply` calls the same four and compares results. A replica that disagrees panics. The cost is one clone at each election, and each step taken twice on the leader.

The minimum is an indexed heap, so an entry costs nothing for the hosts that are not in it. `go test -bench Bound ./internal/store/intake` times an idle host's bound from arrival to apply, with its share of heartbeats, one follower's apply and the test rig's own decoding. On a shared 32-core EPYC, one run:

| Hosts | Per bound |
| --- | --- |
| 400 | 2.2 µs |
| 4,000 | 2.8 µs |
| 40,000 | 3.6 µs |

At five bounds a second from 4,000 hosts, that is 6% of a core, before the network.

## Choices that followed

- **A welcome waits for an entry to commit**, even an empty one. That proves the leader still leads, and that whatever the host's last connection had in flight has landed, with no second mechanism.
- **A new connection does not end the producer's old one.** Two adopters, or two clones, could otherwise cut each other off for ever. Both stay, and the one whose batch does not continue the producer is refused, so one always advances.
- **The clock in entries is paced, and never falls.** The first version let it fall, and dropped retention's marks that lay in the future. Reading it again showed that a cell clock set back a year and then corrected would have made the whole log look a year old, and deleted it. `TestKeepRespectsAgeReadersAndOpenWindows` covers that now.
