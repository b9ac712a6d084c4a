# The program's own pages

**Problem.** The agent must stay in 64 MiB at every limit. When the archive's S3 library joined the binary, the test of that read 63 to 66, though an agent calls none of it.
Of an idle agent's 30 MiB, 22.5 were pages of the program's file.

We expected a few greedy initialisers. `GODEBUG=inittrace=1` showed none: the largest allocates 94 KiB. But every package's initialiser runs, and the kernel maps 64 KiB around each page that is touched.
Half of the 20 MiB of code was mapped before the agent did anything.

| Option | Against it |
| --- | --- |
| A second binary for hosts | One file to install is a feature. Not built. |
| A lower memory limit | The peak is set by what is live, and [less room costs CPU](244-garbage-and-the-collector.md). |
| A smaller S3 client | It wins 2 MiB once, and the next library takes them again. Not built. |
| **Unmap the clean pages once the agent has started** (`3095b3b`) | One call that only Linux has |

What the agent runs comes back from the page cache. An idle one then had 4.7 MiB of code mapped, where it had 10.5, and 15 MiB of the file in all. Under load it is about 18.
The test read 45 to 59 MiB in three runs, two of which shared their cores.

Dropping a private page that has been written loses the write. A loader's relocations and a debugger's breakpoints are such pages, in mappings that are read-only. So a mapping is left alone unless `smaps` counts no anonymous page in it.

These pages could always be reclaimed, so a host that is short of memory gains less than the figure does. A limit on the resident size sees all of it.

**What is left.** Tables that the collector and reflection read are scattered, and 9.5 MiB of them come back. A day of ids and the largest requests of the largest events together took 66 MiB.
