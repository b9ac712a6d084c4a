# A replica with another's `--advertise` had the healthy one dropped

**How it showed.** An empty replica started with a follower's address. The leader dropped that follower, and the cell never had a leader again.

**Found by.** A tester, which was a model.

**Cause.** It answered hellos that were meant for its real address, and the leader filed the answers under the address that they claimed.

**Fix and cost.** A hello names the address that it was sent to, and a replica answers none that is for another. Its log and status say so. And a disk that has heard nothing sent to an address cannot displace the one that is up there. Waiting for the old disk to fall silent was not added: it would lengthen the time in which a reboot stalls the cell. The Raft protocol changes.

**Tests.** `TestAReplicaThatAdvertisesAnothersAddressDisturbsNobody` fails without either half.
