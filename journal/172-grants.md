# An absent host holds only its own tenants

One absent host held every bill. At the rates in one published study, a fleet of 4,000 has some host away for a
quarter of an hour about thirty times a day, so in a simulation of 20,000 skewed tenants only 14% of them closed on time.
The store can know only what an absent host promised beforehand. So a host that chooses to promises to start sandboxes only
for tenants that it has been granted, and the store logs one *frontier*, behind which a host may land only those.

| In that simulation, with 311 absences a day | Tenants on time | Usage | Claims that need a new grant |
| --- | --- | --- | --- |
| No grants | 14% | 14% | |
| Grants, with random placement | 99.85% | 77% | 81% |
| And a scheduler that prefers granted hosts | 99.96% | 97% | 11% |

## Drafts that failed before any product code

| Draft | How it failed |
| --- | --- |
| A watermark for a chosen set of hosts | A host that enrols again starts at the cell's older watermark, so it moved backward. And a host that is cut off may have adopted any sandbox. |
| The host only declares its tenants | A small model broke P10 in four steps. |
| Tenants share 4,096 buckets | Two to three times as many tenants are held. |
| Grants asked for by message, with partial seals in the log | Seven holes. A crash leaked a grant for ever; a repeated ask returned a released one; after a recovery a reap landed in a billed window. |

## Records, or a list

The plan that followed made each ask and release a journal record, which lands in order with the events and counts in the test for
a fork. A model of it held. We did not build it, for three reasons that showed once we had read the code that it would change:

- A record with no `seq` has no place in a segment, a position, a running checksum, a run's names, a compaction or a carry.
  Each of those would have needed a second kind of position.
- An ask would queue behind its host's backlog, so a host that had just returned would refuse every new tenant until it had drained.
- An ask would be synced before it is sent, and its start after: two syncs on the path of starting a sandbox.

Order turned out to matter in one direction only. An ask is safe at any time. A release must follow its events, and a host
that releases only after ten idle minutes can simply wait until they have landed. So the store's list is the truth, each welcome
repeats it, and the host keeps what it uses within it:

    ask      sent → landed → start synced → used
    release  no longer used → synced → sent

That is a design by messages again, so each of the old holes needs its answer.

| Hole | Answer |
| --- | --- |
| A crash leaks a grant | The welcome hands back any that the host lacks, and it idles out. |
| A repeated ask returns a released grant | Answers are counted by connection, and only the connection with the latest welcome may change anything. |
| A reap lands in a billed window after a recovery | [The next entry](173-grants-after-a-recovery.md) |

An old copy of a journal that trusts a released grant no longer forks for that alone. Its welcome corrects the list, and the
events that it saved meanwhile move up like any with no grant. The promise is the same.

No record marks an event that was saved with no grant. It is one that the table does not cover, and the shipper looks at the tenants of
each block that it sends. If the grant starts later than the event, its segment is rewritten first, as for a wrong clock.

## Costs

The ledger keeps a sorted slice for each producer and replaces it on a change, so copies share it. We expected to need an index by tenant too.
But only the producers behind the frontier can hold anyone, and there are few. With 4,000 hosts, 500,000 grants and 40 hosts away
(`BenchmarkHalfAMillionGrants`, once, on a busy machine):

| | |
| --- | --- |
| Memory, and a checkpoint | 21 MiB; 12 MiB, encoded off the loop in 0.27 s |
| An ask | 7 µs |
| One tenant's watermark; all that are held | 18 µs; 1.6 ms |

A claim over HTTP took 7.7 to 7.9 ms at the median when it needed a new grant, and 2.8 to 3.0 ms when it had one. The 99th percentiles were 17 to 21 ms
and 10 ms. That is three runs of 219 of each, in turn, with three replicas on the same busy machine
(`go test ./internal/testing/e2e/hosttest -run WhatAGrant -measure 6s -v`).

A stall adds one field to one entry for each window, and nothing to the ledger.

A host's table is limited to 2 MiB. Past that it asks for `*`, so a flood of tenants costs early bills and refuses no claim.
