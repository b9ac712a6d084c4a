# A survivor gives up its kept events though nothing was retried

**How it showed.** A survivor kept three meters of a host whose disk was gone, and the host ran on with a new disk. After the declaration of the loss, none landed if the new disk had landed 600,000 unrelated events. Nor did any if they had no ids, and it had landed one event with an id for another tenant's sandbox of the same name. A declared loss covered them.

**Found by** a tester, a model, in the fix of bug 306.

**Cause.** A kept event lands only if no retry of it can have. One with no known id was taken to match any event with an id of its sandbox's name and type. And the leader drops its record of a host's new events when all such records pass 1,048,576 keys.

**Fix, in part.** That key now has the tenant too, which a retry shares. It costs one more hash for each watched event. `TestP1KeptEventsLandThoughAnotherTenantHasASandboxOfTheirName` fails without it.

**Still open.** The limit, which `TestP1KeptEventsLandThoughTheirHostHasBeenBusy` shows by setting the count of keys. Nothing is logged when it is passed. An event of the same tenant, sandbox and type still stops kept events with no ids, as the leader cannot tell those from events with local ids. No fix has been tried for either.
