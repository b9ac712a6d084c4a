# Bug 2076: one late event in a backlog filled the store

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** A backlog of 60 s ended with a reap from its third second. A store with room for 35 s filled, and took no host's events.

**Cause.** A cut-off journal's floor stands still, so the reap kept its time. The bound stayed below it for the whole backlog, and no window could be sealed or freed.

**Fix.** While cut off, the journal moves a late event up to the time at which its backlog was 1 MiB shorter. A connected host would have moved it further. Holds keep their times.

**Not chosen.** Raising the floor would also raise the ceiling, by which a recovered cell judges what a host may have had billed.

**Second fix.** A host that has rebooted since it was cut off has no checked time, and moves nothing as it saves. It now [moves the late event](../651-ending-a-jam.md) if the store jams. `TestABacklogWithLateEventsDrainsThroughASmallStore` fails without that.

**What is left.** A rebooted host does not if it has grants, may have used a hold, or has saved more since its clock was checked (bug 2421). A tester, a model, also showed two stalls with several hosts. `TestAQuietHostsLateEventLetsAnothersBacklogDrain` expects the first. A quiet host's late event lets its earlier events land past the horizon, and another host's whole backlog must then fit behind them. And three rebooted hosts that each end with a late event still fill the store.

**Cost.** Such an event is billed by an adjustment.

**Tests.** `TestALateEventDoesNotHoldTheBoundBelowALongBacklog` and `TestAHoldKeepsItsTimeBehindALongBacklog`.
