# Bug 5126: a host stayed with a follower that lost its batches

**Area.** agent

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** The link between two zones lost packets over 1,400 bytes. One zone had the leader, and the other a follower and the hosts. Events took 39 s to land, though the third replica reached everyone.

**Cause.** The fix of [bug 2079](bug-2079-lost-large-packets-were-not-carried.md) heeded the leader's word that it hears nothing only on a direct connection. A carried one lasted until the leader's timeout of 30 s.

**Fix.** The host ends a carried connection too. It takes replicas in turn, so it asks every other follower before that one again.

**Cost.** Each follower on the bad path costs about 2 s, and again after each minute's try of the leader.

**Test.** `TestBug5126AHostLeavesAFollowerThatCarriesNoBatch`
