# Bug 3028: a reader's test ran out of time under the race detector

**Found by** CI, once. Its log was not kept.

**Showed.** `TestP3AFaultyReplicaCostsAReaderFarBehindOnlyTime/expired` waited out its 60 s. The first of the seven parallel cases to fail ended the process with a panic, so the case's name says little.

**Cause.** Probably the detector's use of the kernel, which is not proven: the 60 s were never reproduced.

The test allocates 3 GB in large pieces. For each piece over 64 KiB the detector maps fresh shadow pages, reads them and then writes them. Each such write copies the zero page, and waits until every other core of the process has flushed its TLB. That wait grows with the cores, and should grow further when a virtual machine's host deschedules one of them.

| Cores | `clear_shadow_mmap_threshold` | Wall | Kernel CPU | Page faults |
| --- | --- | --- | --- | --- |
| 1 | Default | 17 s | 9 s | 3.4 million |
| 2 | Default | 28 s | 39 s | 3.6 million |
| 2 | 1 GiB | 10 s | 8 s | 1.2 million |
| 32 | Default | 13 s | 97 s | 3.4 million |
| 32 | 1 GiB | 5 s | 12 s | 1.3 million |

Each row is one run on a busy machine. The test's own code took about 10 s of CPU in each.

**No hang was found.** Over a thousand runs of the case or of a copy without its last step, some 400 of them under the detector, all passed. With four processes on two cores, the longest wait for a page was 4.5 s. A reading of `spread`, `plan`, `lane` and the replica's pieces found no wait that lacks a limit.

**Fix.** CI sets that threshold in `GORACE`, which changes only how the detector clears its memory, and gives the package cores of its own. The test keeps its limit and its load. A failure now says how far the stream had come, and how long ago its last page was, which tells a hang from a slow machine.
