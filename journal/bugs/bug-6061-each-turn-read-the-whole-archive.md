# Bug 6061: each turn of a large slice read the whole archive

**Area.** biller

**Found by** a model that ran returns at the cutoff on real processes, with `--memory 256MiB`.

**Showed.** A slice of 410,000 late events took 11 s, or 27 µs for each, and windows closed up to 16 s late. The biller read 2.4 GB from an archive of 170 MB.

**Cause.** A slice that is too large for memory is billed in up to 32 turns, and each served its own visitors. The archive is in order of tenant, and a turn has some sandboxes of every tenant, so each read nearly every page. Folding also made 3.9 GB of garbage, by growing its scratch text a quarter at a time. A heap at its limit pays for garbage in collections and page faults.

**Fix.** Visitors wait across turns, until they take an eighth of the book's memory. The scratch text doubles. With [6060](bug-6060-a-return-crowds-out-its-departures.md), that slice took 5.3 s and the run read 1.1 GB. Those are single runs on four shared cores, which also ran the cells, the hosts and a standby.

**Cost.** That eighth. A return with more visitors than fit still reads the archive once for each 130,000 of them for each GiB of the book's memory.

**Test.** `TestBug6061ASliceOfManyTurnsReadsTheArchiveOnce`.
