# Bug 3700: the cutoff passes a healthy host that meets a dead replica

**Area.** store

**Showed.** In 1 of 1,500 seeds of `TestCutoffSparesHealthyHosts`, whose faults strike only replicas and the network, and in 1 of 100 without its excuse for a host that two replicas left unanswered. No total was wrong, but a bill named the host and lacked some seconds of its usage.

**Cause.** The leader was cut off too briefly to notice. One host left it, and spent 2 s on a replica that did not answer. The leader cannot tell that host from one that is cut off, which it must pass by then. By arithmetic, a host of `big-cell` spent 7.4 s on a frozen follower.

**Fix.** A host [looks around](../1760-looking-around.md) while a replica is silent. The excuse is gone.

**Test.** `TestBug3700AHostLooksAroundWhileItsHelloIsUnanswered`, `TestBug3700ALeaderAnnouncesItselfEachTimeThatItIsAsked`, and a planted bug.

**What the test still excuses.** A link that loses a fifth of its packets can carry nothing for 2.5 s, as one that is cut off does. Without that excuse, 1 of 300 seeds fails, where 10 of 500 did.

**A fault of the simulation.** Seed 1384 then failed, one of 1,500. Its host was cut off from the leader, and waited 2 s on each of two idle connections to replicas that had rebooted. A real machine resets such a connection, and a real host then dials at once. The simulation now does the same.
