# Bug 5035: a daemon in a time namespace was misdated

**Open.**

**Area.** trackers

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A daemon's boot-time clock was 60 s behind the agent's, under the same boot id. 33 s were charged for 6.6.

**Cause.** The journal took every uptime of its boot id for a reading of its own clock.

**Fix.** The Go, Python and TypeScript clients subtract their namespace's offset, and so does a journal that a Go daemon embeds. The `plimsoll` program keeps its namespace's clock, as its files have earlier readings of that. If that clock has an offset, the journal tries an uptime both ways, and takes the one that fits the wall clock.

**Cost.** A daemon that reads uptimes itself must subtract the offset.

**Rejected, and what is left.** An agent that restarts in another namespace of the same boot still sees its uptime jump. On real processes, one that was 60 s further behind took that for a step of the clock: 6.1 s of a tracked run were charged for 7.5, and listed as `unwatched`, as in 0.6.0. One that was ahead, and untracked runs, were exact. A fix must store the offset with the uptimes, and was not tried. `TestBug5035ARestart…` is expected to fail. [Bug 5543](bug-5543-an-upgrade-in-a-time-namespace-looked-like-a-reboot.md) followed from this fix.

**Tests.** `TestBug5035…` in `clock` and `journal`, and the tests of that number in both clients.
