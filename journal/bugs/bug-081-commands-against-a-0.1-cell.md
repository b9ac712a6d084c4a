# The commands misread a cell of release 0.1

**How it showed.** `host list --prefix` listed every host, and the runbook's recipe retired them all. `retire --force` never ended. `host adopt` converted a journal, and was then refused by version.

**Found by.** The review of release 0.2.0.

**Cause.** Those replicas ignore `prefix` and `state`. Opening a journal converts it, and that came before the cell was asked anything.

**Fix and cost.** The commands apply both filters themselves, and `status` counts the hosts that such a cell lists. An adoption of a journal that 0.1 wrote first asks the cell for its release, so it seals nothing while that cell is down. A journal that a later agent has already converted is still sealed before the refusal, and lands once the replicas are upgraded.

Bug 414 extends this to release 0.2.

**Tests.** `TestHostFiltersHoldAgainstACellOfTheFirstRelease`, `TestAdoptLeavesAJournalAsItIsForACellOfTheFirstRelease`.

Release 0.4 deleted this fix and its tests. It works only with programs of 0.3 and later, which need none of it.

**Area.** operating
