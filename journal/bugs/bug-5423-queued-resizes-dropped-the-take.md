# Bug 5423: over 32 queued resizes dropped a take from a client's history

**Area.** trackers

**Found by** a model that tested this release on real processes.

**Showed.** A sandbox woke with no GPUs, and was resized 40 times while its agent was away. After the agent's next restart it was billed 163 GPU-seconds for 4.5, or was ended while it ran.

**Cause.** A client sends its queue twice: in the history and then by POST, or again after a refusal or a lost reply. The tracker keeps 32 changes of a sandbox, and called every earlier one outdated. The client then left the take out of its next history.

**Fix.** An agent's tracker keeps the tags of the changes that it trims from a sandbox's present run, and calls none of those outdated. That helps the clients of 0.6.0 too. A Go daemon keeps its own history, and never had the bug.

**Rejected.** A client could keep an outdated change whenever a confirmed resize follows it, but would then keep an old stop that its daemon gave again. A range of times needs less memory than the tags, but a clock can step back.

**Cost.** One entry of a map for each change of a run beyond its last 32, until that run is trimmed away or its sandbox is forgotten. The client keeps the same changes whole.

**Test.** `TestBug5423NoChangeOfThePresentRunIsOutdated`.
