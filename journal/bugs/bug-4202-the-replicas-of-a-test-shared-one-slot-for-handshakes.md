# Bug 4202: the replicas of a test shared one slot for handshakes

**Area.** store

**Showed.** Under the race detector, on busy cores, a call to a replica now and then ended in `EOF`. `TestP2RelayedEventsLandOnceWhenTheRelayFails` often gave up, and took `TestHostsCannotTakeEveryConnection` with it.

**Cause.** The slots for TLS handshakes were the process's. On three cores that is one slot, and the tests run 18 replicas at once. A replica drops a handshake that has waited 300 ms, so a burst at one test's cell dropped the callers of another's. The relay test's three cases also ran together, with 120 hosts. Once a round took a second, those hosts shunned their relays, as they should. A replica that has its own process was never affected.

**Fix.** Each `link.Net` has its own slots. The relay test's cases run one at a time and beside no other test, with the same hosts, load and checks.

| Two runs of the package at once, on three cores | Handshakes dropped in a run | Longest case of the relay test |
| --- | --- | --- |
| Before | 170 | 60 s |
| The relay test runs alone | 138 | 15 s |
| Each replica also has its own slots | 0; the longest wait was 152 ms | 11 s |

**Test.** `TestBug4202TheServersOfOneProcessDoNotShareSlots`.
