# Bug 5641: a successor wrote a whole return's history before it closed

**Area.** biller

**Found by** a model-run `fleet-return` at the cutoff, on 64 machines, with the leader killed in the return's third minute.

**Showed.** The standby took over in a second. Its save then took 4.6 s to make and 10 s to store, and that window closed 16 s late.

**Cause.** A standby archives into a scratch file, and its first save needs all of that in the database. Mostly no close waits for that save, since the leader's transcript is inherited. In a return every close does, and the history is several times the state.

**Fix.** A standby adopts the state that the leader has saved with a close, once its own history outweighs that state. See [journal 2241](../2241-a-return-is-saved-and-not-transcribed.md).

**Cost.** In a return the standby loads the state every window or two, and its usage API waits meanwhile. A standby that is a whole window behind adopts nothing.

**Tests.** `TestBug5641ASuccessorHasLittleHistoryToWrite` and `TestP7AStandbyGoesOnFromABookThatItHasAdopted`.
