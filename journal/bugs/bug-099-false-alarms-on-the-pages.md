# False alarms on the pages

**Found by** the review of release 0.2.0, by a model.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A dropped cell that was shut down gave "no watermark" after the biller restarted. | It could no longer say its id. | Once the biller reads and every billed cell is known, the rest are the dropped ones. | `TestADroppedCellThatIsShutDownHoldsNothingAfterTheBillerRestarts` |
| So did a cell with a frozen follower, in the first reply. | The reply waited half a second, and the follower took two. | With no recent answer, the leader's is used without the replicas', and is awaited. | `TestTheFirstReplyOfTheFleetHasACellWhoseFollowerIsFrozen` |
| So did a removed replica's own page. | It took its own refusal for the cell's. | It gives the replica's reason. | `TestARemovedReplicasPageBlamesItselfAndNotTheCell` |
| After an election, a current biller was 30 s behind. | `closed_through` was only in the leader's memory. | It is logged with the reader's position. | `TestANewLeaderKnowsHowFarAReaderHasClosedAndWhetherItRuns` |

**Cost.** A first reply of `/v1/fleet` can take 2.5 s. A reader's position has two more fields, which an older replica can ignore.
