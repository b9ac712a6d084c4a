# Bug 5700: aged sandboxes outgrew the memory

**Area.** biller

**Found by** model-run heap profiles of `big-bill` on separate machines, set beside those of `BenchmarkFleet`.

**Showed.** The same ten million sandboxes took 1.2 GB in their shards after one minute, and 2.1 GB after six. The biller peaked at 8.8 GiB with a `--memory` of 8, and at 10.4 in `big-hour`. `BenchmarkFleet` never showed it, since its sandboxes are at most three minutes old.

**Cause.** A running sandbox kept up to 256 bytes of the steps that it had put away, so that the archive would get them as one record. They are in the archive's form, in which each list spells out its host, dimensions and further sizes. So one hibernation left about 100 bytes, which every checkpoint wrote again.

**Fix.** Once the sandboxes take a quarter of their budget, such steps go to the archive at once. After half an hour of `BenchmarkAgedSandboxes`, a sandbox then has 171 bytes in its shard, and not 274. Of each figure, about 30 are the slack of so small a shard.

**Cost.** Each record repeats the name, so the archive grew by 2.8 bytes an event, and not 1.7. The simulated sandboxes hibernate about every four minutes. Ones that never change cost nothing more. No more was read from the archive: once that has anything, a new sandbox whose past is needed asks it anyway.

Keeping those steps in memory by number would have cost the archive nothing. It was not built: it would save an estimated 75 of the 103 bytes and none of the checkpoint's, and the sweep of sets would have to read them.

**Test.** `TestBug5700ALargeStateKeepsNoPastInMemory`. The seeded comparison with the naive rules catches the planted bug `lines: steps that are archived early are taken for none`.
