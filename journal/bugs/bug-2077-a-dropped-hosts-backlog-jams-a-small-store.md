# Bug 2077: a dropped host's backlog fills a small store

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** A host with `--ack landed` returned with 60 s of events, to a store with room for 35 s. The store filled, as `store_full`, and took no host's events until it had more room. So does a backlog with no grant.

**Cause.** The whole backlog is moved to one instant. That window cannot be sealed until all of it has landed.

**Fix.** The leader keeps such a backlog out of its reserve, and its host [moves the rest on](../651-ending-a-jam.md) under a new epoch.

**Cost.** The host copies what is left of its backlog once for each filling of the store. What it has saved since its return is moved too.

**What is left.** A backlog that mixes tenants with and without grants still needs room for all of it. Its window could seal only if events that were on time, and had grants, left their own windows. An agent of release 0.4.0 moves nothing.

**Tests.** `TestABacklogWithLateEventsDrainsThroughASmallStore`. `TestABacklogThatIsPartlyGrantedDrainsThroughASmallStore` expects the failure that is left.
