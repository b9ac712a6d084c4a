# Bug 233: a tracker that was killed during its start left the next one short

**How it showed.** Up to a third of a lease went unbilled after a kill between a reboot's reap and its wake, and more with an incomplete list. Found by the seeded test that was written for bug 219.

**Cause.** There were two. A change that the killed tracker had saved was moved to the floor, and the next took that for when it happened, and so for a time after the boot. And a renew that was refused as one already saved under another lease was taken to have the new lease.

**Fix.** The time to which a change was moved counts only on a journal that has not ended the run itself. After such a refusal, the next renew follows as under the shortest lease.

**Cost.** One more renew in that case.

**Tests.** `TestATrackerBillsItsAbsences`.
