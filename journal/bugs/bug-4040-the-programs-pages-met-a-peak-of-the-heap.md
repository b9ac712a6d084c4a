# Bug 4040: the program's pages met a peak of the heap

**Showed.** `TestTheAgentStaysIn64MiBAtEveryLimit` read 68 MiB once on a busy machine. Its largest events then took 62 and 63 MiB in two runs.

**Cause.** While the largest request becomes records, the agent's own memory reaches 40 to 50 MiB. The program's mapped pages added 23 MiB, or 13 to 19 just after [they were given back](../243-the-programs-own-pages.md). Linux maps 64 KiB around each fault, and a recent kernel maps a whole folio. So one binary took 4 MiB more as the linker had left it in the page cache than as a copy. Numbered blocks were not the cause: the build before them took 55 and 59 MiB where this took 55 and 57.

**Fix.** The agent splits its program into mappings of 16 KiB, and a fault never goes past one. The pages now reach 16 MiB, and are 5 to 10 at a peak of the heap. It finds written pages in `pagemap`, since `smaps` has become long.

| Build | The largest events, on three busy cores |
| --- | --- |
| Before | 55 to 63 MiB in 5 runs |
| Pieces, and pages are never given back | 62 MiB in 1 run |
| Pieces, and only pages with no code are given back | 57 MiB in 1 run |
| Pieces, and all are given back | 48 to 57 MiB in 24 runs |

**Second cause.** With that fix, all six cases read 51 MiB. That was the start, before the agent had done anything: the packages' initialisers touch nearly every folio. One binary started with 34 MiB from a cold cache, 52 as the linker had left it, 58 once `cat` had read it, and 63 once `dd` had written it in large blocks. So the split is now made by a package that is initialised before nine tenths of the others. Three such files then started with 23 to 27 MiB.

With a file that `dd` had written, the build before numbered blocks took 76 and 84 MiB for the largest events. This one took 48 to 56 in 48 runs, six at once on three busy cores. A host with 16,000 sandboxes took 42 to 50 MiB, the most with names of 240 bytes and 30 labels.

**Cost.** About 3,600 more mappings, which took 16 ms to make on a busy core. As before, the pages could always be reclaimed, so a host that is short of memory gains less than the figure does.

**Tried.** `MADV_RANDOM` does not limit what a fault maps. Sharing one allocation among four large events saves 2 MiB of rounding, and left the peaks as they were. It was in 16 of those 24 runs.

**Tests.** `TestBug4040AFaultMapsOnlyOnePieceOfTheProgram`, `TestBug4040TheAgentSplitsItsProgramBeforeMostPackagesAreInitialised`, `TestTheAgentStaysIn64MiBAtEveryLimit`.

**Area.** agent
