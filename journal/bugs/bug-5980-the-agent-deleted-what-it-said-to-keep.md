# Bug 5980: the agent deleted the events for which it said to keep the disk

**Area.** agent

**Found by** a model that tested the partial fix of bug 5013 on real processes. Release 0.6.0 deletes them too.

**Showed.** An agent warned that it held billed events which the cell lacked, and deleted them after `--keep`. `host retire` then said for ever to keep the disk.

**Cause.** The journal takes an earlier epoch for landed, unless the store waits for it.

**Fix.** The journal's state lists those events, and their segments outlast `--keep`. They go only if nothing else can make room for an append, since they have been billed and the append has not. `host retire` asks only the cell, so it still fails after that.

**Cost.** Those segments stay on the disk. `state` has a new field, which release 0.6.0 ignores.

**Test.** `TestBug5980AJournalKeepsTheBilledEventsThatTheCellLacks`.
