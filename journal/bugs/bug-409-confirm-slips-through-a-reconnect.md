# Bug 409: `--confirm` missed a forgotten journal while its host's other one reconnected

**Showed.** A host had two journals, and step 6 of a recovery missed the one that the survivor did not know. The bills proved that, and `cell recover --confirm` was refused at first. It retries by itself, and then succeeded. When the missed journal returned, in two runs, its billed events were left out and the watermark stalled on it as `damaged` until a loss was declared. Their bills stayed right.

**Found by** a tester, a model.

**Cause.** `CheckNoneForgotten` excused the unknown runs of a host that had an epoch with no session at that moment. The other journal's agent reconnects every 2 s until the confirmation, so one of the command's retries fell between two connections.

**Fix.** What matters is whether the epoch has listed its runs, not whether it is connected. The leader now remembers that for its term. Only an epoch that has not, or that reports damage, excuses an unknown run. A later leader of the same life knows nothing of that, so it gives hosts the usual few seconds to reconnect before their absence excuses anything. The tester's suggestion, a delay after each session, would still have passed once the other agent had been stopped.

**Cost.** After an election in an unconfirmed recovery, a confirmation can wait 4 s, and longer in a cell whose hosts are paced. A host that listed its runs to an earlier leader and stays away counts as away, which the runbook says the bills cannot see past.

**Tests.** `TestP6TheBillsShowAForgottenJournalWhileItsHostsOtherOneReconnects` failed before the fix, and now also has a silent host and an election. `TestAHostThatANewLeaderNeverHearsStopsNoConfirmation` and `TestAJournalWhoseDamageMayHideARunStopsNoConfirmation` keep the excuses that are right. In the tester's script all three commands are refused.
