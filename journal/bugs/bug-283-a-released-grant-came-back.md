# Bug 283: a released grant came back for a whole idle time after a restart

**Showed.** `TestAGrantLastsWhileItIsNeeded` failed once on a very busy machine. Its output was not kept. With 150 ms added to each sync of the grants, it failed by never seeing the last list that it expects, so that is the likely cause.

**Found by** that test.

**Cause.** A grant leaves the list when its release begins, and is then synced and sent. An agent that stopped in between left it in the file or in the store. The next start counted it as just used, and kept it for `--grant-idle`, so an absence in that time would hold a tenant with nothing on the host. No bill was wrong.

**Fix.** An agent syncs its releases as it stops, and a grant that the store hands back is released as soon as its events have landed, unless it is needed.

**Cost.** A host that loses its file of grants asks again for those that it had taken ahead of use. A crash before the sync still leaves a grant to idle out.

**Tests.** `TestAGrantWhoseReleaseWasLostDoesNotWaitToBeIdleAgain`, and the first, which is unchanged.
