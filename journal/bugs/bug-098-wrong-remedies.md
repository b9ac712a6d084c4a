# Remedies that did not work

**Found by** the review of release 0.2.0, by a model.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The command to confirm a recovery exited 2. | It lacked `--replica`, and in three places `--store` too. | One function spells it out. The commands for `--bills` and `declare-lost` gained the flags that they lacked, but for `--yes`. | `TestEveryCommandThatStatusGivesToConfirmARecoveryRuns` |
| With one cell stalled, the others said to restart or remove the biller. | A cell could not tell a reader that waits from one that has stopped. | A reader that has registered in the last 10 s is `running`, and the page and `status` send the operator to its log. | `TestAnotherCellsStallIsNoReasonToRestartTheBiller` |
| An old epoch of a running host was told to bring the agent back. | The remedy went by the cause alone. | An epoch that has a later journal is told to adopt its disk. | `TestAnOldEpochOfARunningHostIsNotToldToBringItsAgentBack` |

**Cost.** A reader that registers less often than every 10 s gets the old advice between times. `TestP6AHostIsNotDoneWhileAnotherEpochHasNotLeft` expected the third wrong remedy, and now expects the new one.
