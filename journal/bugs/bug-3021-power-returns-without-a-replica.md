# Bug 3021: power returns without one replica, and the cell needs a person

**Area.** store

**Showed.** Every machine lost power, and one of five replicas stayed off. So did the spare of a cell of three, in another run. Every clock was right, but no window closed, and hosts with `--ack landed` refused every claim until `cell accept-clocks`.

**Cause.** With no kept time, the replicas [waited for every member's clock](../190-no-clock-is-outvoted.md), since the missing one might be the only right one.

**Fix.** They go on without it when all of these hold. Every host in the minimum must still agree before the time is proven.

- Three clocks agree, and have most of the votes. That is all the evidence that a cell of three ever has, so a larger cell is never less sure than one of three.
- No replica has newly been heard for 30 s, so one that only boots slowly has its say.
- None of them has heard a clock that differs. A replica remembers that after the other falls silent, tells its peers, and keeps it through restarts in the same boot.

**What it gives up.** If all the machines that return are wrong alike, a right clock that is silent for all that time no longer saves them. Nothing can tell that case from this bug's.

**Rejected.** The log's last time plus a machine's uptime is never too high, and needs no wall clock. But it trails by the whole outage for good, and so would every bill.

**Tests.** `TestBug3021ACellGoesOnWithoutAMissingClockUnlessOneHasDiffered` is seeded, and `TestBug3021NeitherTwoClocksNorAMinorityOfTheVotersStandForACell` holds the first condition. They catch five planted bugs.
