# Bug 4281: a host of a large cell passed over a leader that was well

**Area.** agent

**Showed.** In a [frozen leader's failover](../1950-the-tail-of-a-failover.md) on a network that dropped packets, two hosts gave up the new leader at about 2.6 s, and were back only at 4.9 s. No result was wrong.

**Cause.** A host passes over a silent replica for a second, because followers go on naming a leader that has just failed. So when the follower named the new leader, these hosts backed off again, and then waited 1.4 s on the frozen replica.

**Fix.** A host of a large cell has already waited longer for the silent replica, by the cell's crowd, so it takes that time off the second. With 15,000 hosts, 0.14 s is left. A cell of up to 640 is unchanged. The gain was not timed, as [steady resending](bug-4280-a-failover-waited-for-tcps-doubling-timeouts.md) made such hosts too rare.

**Test.** `TestBug4281AHostOfALargeCellGoesBackToASilentLeaderThatIsStillNamed`.
