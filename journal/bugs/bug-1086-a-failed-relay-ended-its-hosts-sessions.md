# Bug 1086: a failed relay ended its hosts' sessions

**Showed.** In a simulated cell of 40 hosts with relays and grants, faults on one follower ended six sessions with a healthy leader. One host took 5.6 s to connect again. Another missed the frontier, so a take that was waiting for its grant was moved by 1.2 s.

**Cause.** The leader counts a relayed answer as a heartbeat. A host gives up a leader after 550 ms of silence, but gives up a relay only after a second.

**Fix.** While a host is offered a relay, it allows the leader that second too. With this and the fixes of bugs 1087 and 1115, the same workload lost no session until its leader was killed. Such a host takes a second longer to notice that it is cut off from the leader. A new leader still announces itself at once.

Direct heartbeats beside the relayed answers were rejected, since they are the packets that relays save.

**Test.** `TestP2RelayedEventsLandOnceWhenTheRelayFails`, where hosts cannot hear the relay. Without the fix, 40 hosts connected again 10 times.
