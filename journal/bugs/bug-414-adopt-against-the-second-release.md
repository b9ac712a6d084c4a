# `host adopt` left a journal that neither release could land

**How it showed.** The new `host adopt`, or the new rescuer, sealed a dead host's journal for a cell that still ran 0.2, and was then refused by version. It had written a `spells` file of version 2, so the old program refused the journal. The fleet's bills waited until that cell was upgraded.

**Found by** a tester, which is a model.

**Cause.** The check from bug 81 knew only a journal of 0.1 and a cell of 0.1. The ship protocol has changed again since.

**Fix and cost.** An adoption first asks the cell for its `ship_version` if only earlier releases have opened the journal. That shows in its having no `spare` file, which this release makes at each start. Such a journal is not sealed while its cell is down. `journal seal` has no cell to ask, so the upgrade steps say to use the old program for it. After the new one, the journal lands once the replicas are upgraded.

**Test.** `TestAdoptLeavesAJournalAsItIsForACellOfTheSecondRelease`, with frozen journals of both releases.

Release 0.4 deleted this fix and its tests. It works only with programs of 0.3 and later, which need none of it.

**Area.** operating
