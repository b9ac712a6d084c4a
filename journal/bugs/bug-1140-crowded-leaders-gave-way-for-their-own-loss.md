# Bug 1140: crowded leaders gave way for loss that they caused

**Showed.** The first run of `big-fleet` had 18 elections, where one was due. The others were leaders that gave way with 5 to 14% loss on their links, nearly all while ten million sandboxes were claimed. Their successors then lost as much.

**Cause.** The packets for 12,500 hosts filled the leader's own network. The judge excused only a leader that sent many bytes to its followers.

**Fix.** With 4,000 hosts or more, a leader gives way only if the loss keeps delaying its commits. So such a leader now stays on a lossy link that its commits survive.

**Test.** `TestBug1140ACrowdedLeaderGivesWayOnlyIfLossDelaysItsCommits`. Its first draft dropped nine appends in ten, which did not keep commits half a second late, so the leader stayed.
