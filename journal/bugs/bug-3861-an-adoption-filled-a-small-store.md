# Bug 3861: an adoption during a return fills a small store for good

**Area.** store

**Showed.** 50 hosts returned with 160 MB to a store of 66 MiB, which drains such a return in about 10 s. With three of the hosts dead and adopted, it stalled as `store_full` after two fifths.

**Cause.** A host that is adopted or retired never waited for the horizon. Its last events landed first, and retention could then free nothing until every window up to them was sealed.

**Fix.** Such a host waits like any other, if the backlogs that hosts have reported could not fit behind its next batch. The same run now drains in 10 s, and one with 240 MB in 14.

**What failed.** Taking the backlogs to be spread evenly, and counting the reserve as room, still filled the store. They now count twice, and the reserve does not.

**Cost.** Such adoptions must run at the same time ([bug 2416](bug-2416-an-adoption-hung-in-a-mass-return.md)). An adopter that lands before the other hosts have reconnected can still fill the store.

**Test.** `TestBug3861AHostThatLeavesWaitsIfTheKnownBacklogsCouldNotFollowIt`.
