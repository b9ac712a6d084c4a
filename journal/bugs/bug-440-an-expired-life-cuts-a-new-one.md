# Bug 440: with `--from`, an old host that cleared up an expired life cut a new one

**Fixed where a later event shows that the sandbox ran on. Open where none does.**

**Showed.** A name's first life had moved away from host a and ended, and retention had dropped it. After `--from`, b claimed the name, a reaped its old copy, and the sandbox then moved. It was billed 6.5 s for 12.5, and nothing was unresolved.

**Found by** a tester, in 4 of 5,000 random lives on real processes. The entry of [bug 332](bug-332-an-old-host-with-a-dropped-claim.md) had named the limit, and no doc did.

**Cause.** Without a's earlier take, its reap is a collector's, and cuts b's time. The fix of bug 332 listed such a cut only if the claim was dropped too.

**Fix.** The amount cannot be mended, since the retained events do not say which kind of reap it was. The cut is now listed as `before_history` if a later event belies it: an adopt within the lease, a take by the cut host within it, or that stay's next renew or stop (`Withheld.Belied`). No rule, amount or format changes. The tester's two seeds then had no silent difference.

**Cost.** In a database that began after retention, a real collector's reap is listed too if the host that it cut speaks of the name again, too late to prove its time.

**What stays open.** If no such event comes, as when the new host dies, the bill ends at the reap, and with the whole log up to a lease later. I tried listing every such cut. That lists each sandbox that a collector reaps, for the life of the database, which `TestP9AMoveFromAHostWhoseClaimWasDroppedIsUnresolved` forbids. The time in question is a guess under the rules in either case.

**Tests.** `TestP9ACutOfANewLifeThatALaterEventBeliesIsUnresolved`. `TestP9ACutOfANewLifeWhoseHostThenDiesIsChargedOrUnresolved` shows the open part.

**Now a limit, and listed.** The events that could tell a collector from an old host are gone, so no biller could do better. Each window now has one `collected` entry for each tenant, with the number of such cuts. An entry for each sandbox was ruled out above, since a fleet with a collector would get one for every sandbox. `TestP9ACollectorsCutsAreCountedInTheirWindow` checks the counts, and the test of the open part is a plain assertion.
