# Bug 5013: events that were billed before a recovery never land again

**Area.** store

**Found by** a model-run test of 0.6.0 on real processes. It is what was left of [bug 2432](bug-2432-an-adoption-leaves-out-billed-events.md).

**Showed.** A host was declared lost in a recovery with `--bills`, and its disk turned up. 111 tokens were saved and billed, and a reader got 11. The agent logged nothing, and `host retire` said that all its events had landed.

**Cause.** The cell writes off the events in the recovery's bills once their windows have sealed again, since landing them late would bill them twice.

**Fix, in part.** The cell keeps a debt for the events that it wrote off, so the host list now counts them. `host retire` fails and says to keep the disk, as `host adopt` does. The agent warns when it connects, and [keeps them](bug-5980-the-agent-deleted-what-it-said-to-keep.md). The events still do not land.

**Tried.** The journal carried the billed events to an open window, like any others. A reader then got all 111 tokens, and the biller charged 211.

**Why it stays open.** The event's own window has sealed again without it, so it can land only in a later one. Take two archives, or two readers that bill by themselves. One had the event from the earlier life, and the other was behind. Only the destroyed replicas knew which, and both now ask the cell for the same windows. If those have the event, the first has it twice, in silence: an archive keeps the billed version of the old window, and must match the new one's manifest. If they do not, the second lacks it, and the window lists a loss.

A mark on the event would let each reader judge by its own record. `tally` has such a record. An archive's queries, an export's consumer and a reader that follows the manual have none, since a new epoch changes the exported id. Hiding marked events from them needs a new request, and is no better than `journal dump` on the kept disk. No mark was built.

**Cost.** `host retire` fails for such a disk each time, though the host has retired.

**Test.** `TestP7ARecoveryWithTheBillsLandsWhatWasNotBilled` and `TestP7ASlipInARecoveryIsCorrectedAndNothingIsBilledTwice` check the refusal. `TestBug5013AnEventThatWasBilledBeforeARecoveryLandsWhenItsDiskTurnsUp` is expected to fail.
