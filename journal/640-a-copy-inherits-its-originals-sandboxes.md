# A copy inherits its original's sandboxes

A copy of a journal reads in the cell's log that its original went on to claim a sandbox. If the copy is a restored backup, it must end that sandbox. If it is a clone, it must not. The two look alike until the original's epoch leaves the minimum.

So the list holds such a sandbox as *unclaimed*. A stop with no time is dated by that entry, since only a daemon that ran the sandbox sends its stop. But the entry is not listed, blocks no retirement, and gets no forced reap. Any event of the copy claims it. A welcome that names no other epoch of the host claims them all.

Only a welcome names those epochs. So a copy with unclaimed sandboxes reconnects when the minimum shrinks, and every five minutes.

**Not chosen.** A field in each standing would save those handshakes, but would work only with upgraded replicas. A second table would need its own replay after a crash.

**Cost.** The file of running sandboxes has an optional field, which release 0.4.0 ignores. Unclaimed sandboxes are the first running ones to make way in a full list, which then counts as having lost trace of some.
