# Bug 2259: a standby forgot its own doubts

**Found by** a model that tested this work from outside.

**Shows.** The leader billed a late resize from its trail, and its standby had no renews to go by. After a takeover the bills were wrong, and nothing was listed.

**Cause.** The standby kept its entry for a later window, and noted it among those that the database has. It dropped all of those at the leader's next commit.

**Fix.** The two are kept apart. A standby with such an entry also loads the leader's state, once that has been saved beyond the event, so it seldom has to list anything.

**Cost.** That load.

**Test.** `TestBug2259AStandbyThatLacksRenewsTakesTheLeadersStateOrListsThem`.
