# Hosts that have left stay encoded

**Problem.** The ledger keeps every epoch for ever, so that an old disk is recognised. Each was a dozen objects on the heap, and every checkpoint encoded them all again.

**Design.** Package `departed` keeps them as sorted, encoded rows, in pages of 1 to 2 KiB that copies of the ledger share. At level 2 a checkpoint is those bytes end to end, so saving is a copy, and loading checks only names and order. A row is decoded when its host is asked about. It loses nothing, so enrolment and recovery reason as before. But each look-up gives a new copy, so they now compare producers by name. The leader also forgets a departed producer's presence, which it had kept for its whole term.

`BenchmarkAMillionHostsHaveLeft`, with names of 40 bytes, on four cores of a busy machine. Each figure is from one run.

| A million hosts | Before | After, level 2 |
| --- | --- | --- |
| Heap for each | 797 bytes | 162 |
| Checkpoint for each | 164 bytes | 129 |
| A garbage collection | 740 ms | 25 ms |
| Encoding a checkpoint | 6.4 s, 900 MB allocated | 0.16 s, 129 MB |
| Decoding it | 3.3 s, 1,550 MB allocated | 0.19 s, 142 MB |
| One host enrolling and leaving | 12 µs | 19 µs |

A host whose agent restarted keeps each run and its checksum, and so takes more.

**Level 1** must write what 0.3.0 reads. It gains the memory, but converts every row at each checkpoint and restart: 7.3 s to encode a million, and 7.6 s to decode them, which is twice as slow as before.

**Not built.** Rows in files of their own would take them out of the checkpoint. But anchors, the fallback, copies to peers and the archive each carry the state as one value, and each would need a second file kept in step. A large checkpoint is already written less often, in proportion, and off the loop.

**Left.** The biller holds nothing for a departed host between closes. But once in 32 windows, `billdb.joinNames` decodes and rewrites the names of every run that was ever billed, so that step grows with the churn. It has not been measured.
