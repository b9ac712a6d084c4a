# Bug 5125: a leader that lost large packets both ways kept the lead

**Area.** store

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** The leader's machine lost packets over 1,400 bytes. The other two replicas and the host were well, and no event landed in 45 s.

**Cause.** A leader that gets nowhere [steps down](bug-039-a-leader-that-could-not-replicate.md) only if a majority is up without it, and it judged that by hellos. A hello is large, and jammed its connection. Heartbeats have other connections, so they kept the followers loyal.

**Fix.** A follower that answers heartbeats is up, even if its hellos do not arrive. The replica that stepped down goes by the same evidence while it leaves the election to the others.

**Cost.** Such a follower is taken to be able to lead. If it is not, a cell that has committed nothing for 5 s has a needless election, and the patience doubles.

**Test.** `TestBug5125ALeaderThatHearsOnlyHeartbeatsStepsDown` is seeded. With the test that follows it, it catches two planted bugs.
