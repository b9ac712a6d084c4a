# A second recovery took a record with a gap for the whole bills

**How it showed.** A cell was destroyed before its biller had the names of its last windows, and was recovered without `--bills`. A host whose 100 events had been billed there was declared lost. A second recovery accepted the bills, and the host's events landed and were billed again.

**Found by** a tester, a model.

**Cause.** A record was accepted if it began before the survivor's watermark, as the survivor then has all that was billed earlier. That is false after an earlier recovery. Hosts were not told where the record began, so they took an event that it lacked for one that was not billed. An operator's word was also forgotten at the next recovery.

**Fix.** The ledger keeps where the record begins, and the watermark that the earlier recovery was given. An event that may have been billed before both, and has not landed, waits for an operator's word, as with no record. The words of one life are kept through the next recovery for that. They speak for no other events, since that life may have billed those.

**Cost.** Optional fields in the log, the checkpoint and the ship protocol. After a third recovery, such a host asks again.

**The case.** The tester's script passes with `away` and with `word`.

**Test.** `TestP7ARecordWithAGapBillsNothingTwice`.
