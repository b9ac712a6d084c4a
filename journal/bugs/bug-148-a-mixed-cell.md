# A replica of 0.2 panicked in a mixed cell

**How it showed.** `tally --drop-cell` during a rolling upgrade committed a control that it did not know. The new `cell recover --bills` also failed on 0.2 replicas, with only the name of a path.

**Found by.** A tester, which was a model.

**Cause.** Several fixes changed what hosts and replicas say, and none raised a version. Beside the panic, either release would have ignored the other's guards, such as the condition on a fence.

**Fix and cost.** The ship and Raft protocols and the ledger's checkpoint are version 3, so the releases refuse each other, and 0.2 refuses a checkpoint whose new fields it would drop. All replicas of a cell stop together for the upgrade, and windows wait for each host. A path that a server lacks now gives a message that points to its release.

**Tests.** `TestAMixedCellIsRefusedByItsVersions`, `TestAHostOfTheLastProtocolIsToldToUpgrade` and `TestAPathThatAServerLacksPointsToItsRelease`. The tester's case restarts one replica at a time, and now waits for ever at the first. A copy follows the changelog's order instead.
