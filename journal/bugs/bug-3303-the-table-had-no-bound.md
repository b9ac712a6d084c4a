# Bug 3303: some events took unbounded room in the table

**Showed.** A renew of an unknown sandbox, with no lease, stayed in the table for good. After 100,000 of those, every take was refused. A request that stopped 400,000 sandboxes took the agent to 151 MiB, and one with the longest names to 84. No release had these.

**Cause.** With no lease, an entry never lapsed. Stopped sandboxes were forgotten only after a whole record, could keep 8 MiB of names, and each was noted by the check for room.

**Fix.** An entry with no lease and no take lapses after an hour, as in billing. Stopped ones are forgotten as they come, and keep 2 MiB of names.

**Tests.** `TestBug3303RenewsOfUnknownSandboxesDoNotFillTheTableForGood` and `TestTheAgentStaysIn64MiBAtEveryLimit`.
