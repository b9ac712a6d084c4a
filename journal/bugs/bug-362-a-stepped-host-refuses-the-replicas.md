# Bug 362: under TLS, a host whose wall clock had stepped by days could not reconnect

**Showed.** A host's wall clock went back three days, and the replicas were restarted in turn. It stayed `unreachable`, and the rescuer ran its program for it.

**Found by** a tester, a model.

**Cause.** A handshake checked the server's dates by the wall clock, though the journal had kept the true time. [Bug 370](bug-370-a-stepped-leader-refuses-everyone.md) is the server's side.

**Fix.** The journal and the replica tell their `link.Net` the time that they have kept. While that is over a minute from the wall clock, `link` verifies the chain itself, and takes it if it is in date at either time. Name, role, CA and revocation are checked as before. Using only the kept time was considered and not built: after a long pause of the machine it is the wrong one, and the peers that could say so would be refused.

**What failed.** The journal's new method was first named `Time`, which hid an embedded one and so changed every stamp's reading. The simulation showed it within minutes, and it was renamed.

**Cost.** While its clocks differ, a process takes a certificate that has expired by only one of them, and a refused peer is told only that its certificate is bad.

**Limit.** A machine that boots with a fast clock has kept no time, and an expired certificate looks the same to it. So do a reader, the biller and the agent's own port, which keep none.

**Tests.** `TestAWallClockThatStepsPastTheCertificatesCutsNobodyOff` fails without either side of the fix. `TestAKeptTimeThatDiffersExcusesOnlyACertificatesDates` holds the other checks. The tester's script passes.
