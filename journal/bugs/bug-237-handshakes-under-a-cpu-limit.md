# Handshakes could take every processor of a replica with a CPU limit

**How it showed.** By reading, for [the suspicion](../suspicions-replicas.md) about 4,000 hosts. No stall was measured.

**Found by** a reread, by a model.

**Cause.** The handshakes that compute at once are limited so that heartbeats get a processor. The limit was half the machine's cores. A replica with a container's quota or `GOMAXPROCS` of two, on 32 cores, allowed 16. A herd could then delay its heartbeats, and each lost term brings the herd back.

**Fix and cost.** The limit is half the processors that Go gives the program at its start. Nothing changes without a CPU limit.

**Test.** `TestHandshakesLeaveProcessorsFreeUnderACPULimit`. It fails without the fix on four cores or more.
