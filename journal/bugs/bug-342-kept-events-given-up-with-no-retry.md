# A survivor gives up its kept events though nothing was retried

**How it showed.** A survivor kept three meters of a host whose disk was gone, and the host ran on with a new disk. After the declaration of the loss, none landed if the new disk had landed 600,000 unrelated events. Nor did any if they had no ids, and it had landed one event with an id for another tenant's sandbox of the same name. A declared loss covered them.

**Found by** a tester, a model, in the fix of bug 306.

**Cause.** A kept event lands only if no retry of it can have. One with no known id was taken to match any event with an id of its sandbox's name and type. And the leader dropped its record of a host's new events when it lost the lead, or all such records passed 1,048,576 keys.

**First fix.** That key now has the tenant too, which a retry shares. It costs one more hash for each watched event. `TestP1KeptEventsLandThoughAnotherTenantHasASandboxOfTheirName` fails without it.

**Second fix.** The record was a copy, in memory, of what the log has. It is gone. When kept events' turn comes and their host has landed others, the survivor gathers the kept events' keys and searches the new life's log for them. The ledger says whether it has seen every such event. If the keys do not fit in memory, it lands some and searches again.

Hosts now send a hash of every local id, and an entry says that its clues are complete. A kept event of such an entry that has no key has no id, and is compared only by its sandbox, type and first time.

**Cost.** Three bytes in each entry with events. Each search reads the log since the recovery, which was not timed on a long one.

**What stays.** Release 0.2 wrote the same entry for an event with no id and for one with a local id. A later event of its sandbox and type, with an id and another time, is a retry in one history and not in the other. So such kept events stop there, and hold the watermark until they are declared lost. So do all of a host's if an entry with its new events has expired or cannot be repaired.

**Tests.** `TestP1KeptEventsWithNoIDsLandThoughTheirSandboxHasRenewed`, and the cases of `TestP1NoKeptEventLandsAfterItsRetry` with a new leader, ask for what the old code did not give. `TestP1KeptEventsLandThoughTheirHostHasBeenBusy` used to set the count of keys, which no longer exists. It now gives a search room for one batch, with a retry at each place in turn. `TestASurvivorIsGivenAllTheReadableEntriesSinceItsRecovery` covers the reading.

**The case.** The tester's script passes as `noid` and as `busy`, in a copy that confirms the recovery before the new journal starts. Since the fix of bug 324, that journal's events with ids would otherwise wait, and the script would not reach its question.
