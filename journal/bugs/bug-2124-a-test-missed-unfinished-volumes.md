# Bug 2124: a test missed unfinished volumes until its store was full

**Found by** CI, on a quiet machine.

**Showed.** `TestP2CursorsOutlastPackingIntoVolumesAndKillsMeanwhile` gave up waiting for a volume to be begun. Its load had filled the store after 100 s.

**Cause.** The test was wrong. It must kill six replicas while each has an unfinished volume, and looked every 20 ms. A volume that is copied from a peer is unfinished for only a moment.

**Fix.** It looks every millisecond. Its limit, load and assertions are unchanged. In four runs each, the six kills took 23 to 57 s before, and 28 to 35 s after.

That test went with the packer.

**Area.** store
