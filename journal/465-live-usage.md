# Live usage bills a copy of the tenant

**The problem.** Provisional rows billed every sandbox inside the closing stage, and went through the database. They were 17 s old with 20,000 tenants, and half an hour old with a million. `GET /v1/usage` is to be 2 s old, with a p99 of 100 ms at 1,000 requests a second and ten million sandboxes, also in a stall, and to delay no close.

## Designs that were only reasoned about

| Design | Why not |
| --- | --- |
| The Book's totals alone | They stop at the last slice: up to 10 s ago under load, and at the watermark in a stall. They do serve when they are under 1.8 s old. |
| A running estimate for each tenant, fed by each event | It is a second set of rules, which knows neither leases nor moves between hosts. |
| Shards by tenant | The largest tenant has 7% of all sandboxes, and the shard is part of stored keys. |
| An index by tenant | It would be sorted again for each slice, and probed for each host. |

## What was built

A preview copies the wanted tenants into a small Book, which bills up to the present by the ordinary code. Provisional rows now use the same preview, off the closing stage.

- Each sandbox, track, record, meter and line has a two-byte tag, and each of those with a varying length also has a four-byte place. That is 8 bytes for a running sandbox, and 6 for a record in an open slice. One pass over the tags serves every waiting request.
- The Book says in one snapshot how far the database has closed, and keeps finished rows until their commit. Closed rows never change, so they can be read afterwards.
- `as_of` is the slowest answering cell's time. A cell's clock counts once the biller has read up to that cell's cursor, or usage would freeze in a stall with no events.
- `by=sandbox` pages in the order of keys, and reads only the shards that a page needs. The order of names would need a tenant's whole history in memory.

## Figures

`go test ./internal/biller -run - -bench 'Usage|Fleet/^short$' -benchtime 1x -sandboxes 5000000`, on 4 cores, which also make the events and the requests. That is half of `big-bill` on half of its cores: 500,000 tenants and a million events a second. Requests go straight to the handler, with no TLS, for the open windows. The machine was shared, with a load of 30 to 70 on 32 cores. Each line is one run of one 30 s window.

| Requests, 1,000 a second | Wait p50, p90, p99, ms | Age p90, p99, ms | Close, ms | Cores |
| --- | --- | --- | --- | --- |
| None | | | 1,205; 1,109; 1,124 | 1.9; 1.7; 1.8 |
| Any tenant | 46, 107, 189 | 764, 1,712 | 1,160 | 2.5 |
| | 34, 80, 144 | 788, 1,671 | 1,130 | 2.1 |
| | 45, 133, 402 | 1,363, 2,542 | 1,123 | 2.3 |
| Any tenant, in a stall of 25 s | 36, 72, 143 | 1,527, 3,083 | 3,119, with the catching up | 2.2 |
| | 42, 103, 185 | 2,332, 3,898 | 3,902, likewise | 2.3 |
| In proportion to each tenant's sandboxes | 95, 1,155, 2,357 | 3,508, 6,736 | 1,025 | 3.2 |

The median age was under 0.4 s in every run, and requests added at most 60 MiB of live heap outside the stall. So steady closes are not delayed, and the p99 misses its goal. The stall was not run without requests. Asking constantly about all the large tenants bills most of the fleet twice, so their answers get older instead.

## What each change gained

- **Getting in between a slice's tasks** cut the p99 from 1,611 ms to 185 ms. Before, a request waited for the whole slice. Commit `401e30bc` has that simpler design.
- **Batches of 100,000 sandboxes, with rests**, were made when requests by size took the close at four million sandboxes from 2.0 s to 5.0 s. The close itself was reworked before the next run, so their own gain is not known.
- **Pausing heavy previews for a close** took that close from 1,594 ms to 1,025 ms, in one run each.
- **Sharing segments past a limit** took a million lines of one tenant from 643 MiB to 216 MiB ([bug 960](bugs/bug-960-a-preview-outgrew-the-memory.md)).

Scanning tags is about 40% of a preview's CPU. A request still waits while a round reads or writes the archive, or reads a cell again.

Single requests at the same size, with one closed window in the range: a small tenant took 12 to 46 ms, and the largest, with about 260,000 sandboxes, took 313 ms. That tenant's first page of sandboxes took 69 ms. A small tenant's first page took 1 s and covered a quarter of the shards, since listing its sandboxes reads the whole checkpoint.
