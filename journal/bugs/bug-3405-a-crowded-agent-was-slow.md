# Bug 3405: an agent with 99,000 sandboxes took five times the CPU

**Showed.** A Python daemon's restart cost the agent 44 s of CPU, against 8.6 s in release 0.5.0. A full agent took over 5 s to refuse 500 takes.

**Cause.** The collector's limit was an eighth above what was live, to stay in 64 MiB. The one table of sandboxes is past that anyway. Each refused take also read the whole table for lapsed sandboxes.

**Fix.** Past 41 MiB, each live byte brings room for a byte of garbage. The peak rises from about 120 MiB to about 150. A full table is searched at most once a second.

That room now ends at 30 MiB. Later fixes had raised the peak of a takeover to about 171 MiB, and once to 194 on overloaded cores, against the test's 192.

**Left.** The restart now costs about 10 s. A first start still costs about 16 s against 4.7, since the heap grows through the range where the limit is tight.

**Tests.** `TestBug3405ALargeHeapHasRoomForGarbage` and `TestAFullAgentRefusesOnlyNewSandboxes`.
