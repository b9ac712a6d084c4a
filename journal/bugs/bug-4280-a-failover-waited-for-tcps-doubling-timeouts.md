# Bug 4280: a large cell's failover waited for TCP's doubling timeouts

**Area.** store

**Showed.** In `big-cell`, nine tenths of the hosts landed within 2.7 s of a failover, and the last took 3.1 to 6.3 s. No result was wrong.

**Cause.** A new leader sends more packets than its machine's network device takes, for about a second and a half. TCP doubled its wait each time that it lost the same announcement or welcome. [The journal](../1950-the-tail-of-a-failover.md) has the evidence.

**Fix.** A replica has the kernel resend to a host at a steady pace.

**Test.** `TestBug4280AMessageThatIsLostAgainAndAgainIsResentAtASteadyPace`. It fails without either of the two socket options, though it needs Reno only where BBR is the default.
