# Bug 2077: a dropped host's backlog fills a small store

**Open.** `TestACarriedBacklogMustLandInOneWindow` shows it.

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** A host with `--ack landed` returned with 60 s of events, to a store with room for 35 s. The store filled, as `store_full`, and took no host's events until it had more room. So does a backlog with no grant.

**Cause.** The whole backlog is moved to one instant. That window cannot be sealed until all of it has landed.

**Why it is open.** No fix has been tried. The host would have to move its unsent events again whenever the store is short of room, with those saved since its return, and the leader would have to drop the batches that it had queued.
