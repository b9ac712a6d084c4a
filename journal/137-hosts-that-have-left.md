# Hosts that have left

The producer table keeps every epoch for ever, and a fleet of spot machines retires hundreds of thousands.
Three things sorted the whole table on the Raft loop: a list of hosts, each checkpoint, and each new
leader's copy of the ledger. So an open status page caused elections, and each election made the next likelier.

A producer that has left never changes. Those now live in a copy-on-write B-tree (`github.com/google/btree`),
so a snapshot copies only the producers in the minimum, and sorting and encoding run off the loop. The
checkpoint's bytes are the same. We also thought of keeping the departed rows encoded in one growing
buffer. That leaves a copy and a checksum of 19 MB on the loop, and cannot be paged, so we did not build it.

A checkpoint still holds every row. One over 2 MiB is written less often in proportion, every 45 s for
300,000 retired hosts, and a restart replays that much more. The rows stay in memory, and a start reads them all.

Three replicas with 300,000 retired hosts, one list of hosts a second, and a watermark query every 10 ms
for 12 s. Three runs each, alternately, on the same directories, on a shared machine with a load average near 100:

| | Query p50 | Query p99 | Elections | One list |
| --- | --- | --- | --- | --- |
| Release | 11 to 794 ms | 1.5 to 6.8 s | 2 to 7 | 0.8 to 2.8 s |
| Now, the whole list | 1.6 to 1.8 ms | 52 to 101 ms | 0 | 0.4 to 0.8 s |
| Now, `?state=live,fenced` | 1.5 to 2.1 ms | 6 to 50 ms | 0 | 1 to 3 ms |
