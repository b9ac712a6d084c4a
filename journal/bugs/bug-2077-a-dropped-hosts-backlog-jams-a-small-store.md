# Bug 2077: a dropped host's backlog fills a small store

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** A host with `--ack landed` returned with 60 s of events, to a store with room for 35 s. The store filled, as `store_full`, and took no host's events until it had more room. So does a backlog with no grant.

**Cause.** The whole backlog is moved to one instant. That window cannot be sealed until all of it has landed.

**Fix.** The leader keeps such a backlog out of its reserve, and its host [moves the rest on](../651-ending-a-jam.md) under a new epoch.

**Cost.** The host copies what is left of its backlog once for each filling of the store. With `--ack landed`, what it has saved since its return is moved too, before any of it is confirmed.

**What is left.** A backlog that mixes tenants with and without grants still needs room for all of it. Its window could seal only if events that were on time, and had grants, left their own windows. So does a backlog that is followed by an event with a grant or a hold, such as that of a host with grants which goes on saving after its return (bug 2421). An agent of release 0.4.0 moves nothing.

**Tests.** `TestABacklogWithLateEventsDrainsThroughASmallStore`. Its busy hosts that confirm locally, `TestABacklogThatIsPartlyGrantedDrainsThroughASmallStore` and `TestBug2421AJamMovesNoEventThatWasPromisedItsTime` expect the stall that is left, and check that more room ends it.

**Also open.** No record says which events had a hold. So after a restart, a host that has ever taken one moves nothing, as a model showed from outside.
