# Bug 2425: a host refused appends while it left a jam

**Found by** a model that tested the fix of bug 2421 from outside. That fix caused it.

**Showed.** A host with a backlog of 200 MB answered 503 for about 20 s. If the cell went away meanwhile, the refusals lasted until it was back, also across restarts. Appends are promised to go on without the cell.

**Cause.** [The epoch that ends a jam](../651-ending-a-jam.md) started at the frontier, wherever that was when the request arrived. It could so pass events that were saved meanwhile, and the journal therefore saved none.

**Fix.** The refusal is gone. The request names the journal's floor, below which no later event or hold can be. The leader refuses a request whose epoch would start above that, as it already did after a recovery. The host then withdraws it, and judges the jam afresh. That caused bug 2440.

**Cost.** An event that is saved during the wait keeps its time, but lands under the new `epoch` and `seq`, as in any other new epoch. If it has a grant or a hold, the host ends no further jam until it has landed (bug 2077). A leader of release 0.4.0 compares the floor only with the watermark, so an election during the wait, in a cell that is half upgraded, can still move such an event. It is charged at its own time.

**Test.** `TestBug2425AHostSavesAndKeepsItsPromisesWhileItLeavesAJam`. With the refusal gone and no floor in the request, its events move by 10 s. On real processes, a cell was killed during the wait and the agent restarted: all 20 appends were saved, and none moved.
