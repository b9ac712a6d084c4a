# The rescuer acted on hosts that were up

**How it showed.** In an upgrade, the cell refused a host for its version, `status` called it `absent`, and the rescuer ran the program that powers machines off. And an outage that took hosts one at a time never passed `--max-away`.

**Found by** the review of release 0.2.0, by a model.

**Cause.** Only a welcomed session counted as a sign of life. Each adoption took a host out of the count of those away.

**Fix.** The leader remembers for 10 s each refusal of a host's agent that is more than a step toward a welcome: denied, a bad batch, or busy, also where the server refuses before any session. The cause is `refused`, with the refusal's words. `host_up` covers that, an expired certificate, a hello that waits, and a session of any epoch, even one that has left. Adopters do not count. The rescuer counts each host that it ran the program for until it is up again, or for a day.

**Cost.** A host that dies while it is refused is rescued 10 s later, or 30 s with an expired certificate. Whoever can present a host's expired certificate, or give its name in a hello, can keep the rescuer from it: a stall, which `status` and the alerts show. More than `--max-away` true deaths in a day need a restart of the rescuer, which forgets the count. Each of two rescuers keeps its own.

**Left.** A host that cannot reach the leader, or whose certificate is revoked or of another CA, cannot be told from a dead one.

**Tests.** `TestAHostThatIsTurnedAwayIsUpAndSaysWhy` and `TestRescueLeavesAHostThatIsUpAndTurnedAway`. The count of rescued hosts [was later given up](../435-rescuer-keeps-going.md), with its test.
