# Bug 456: an image's longer lease reaches into its original's outage

**Showed.** An original had a lease of 6 s, and its image one of 30 s. The image recorded a late change, and the whole outage of 8 s was billed.

**Found by** a tester, as a possible effect of the fix of [429](bug-429-a-late-stop-on-a-connected-image.md). A directed test confirmed it.

**Cause.** The wake that the journal repeats at the original's last renew had the image's lease. So had the renews that it says again for a late resize.

**Fix.** Both now have the original's lease.

**Cost.** If the original's last renews never land and its lease is under a third of the image's, the time between the end of that lease and the image's next renew is not charged.

**Still open** for a late resize that is recorded on an image which has reached the cell. Its tracker also repairs the original's listed renews, with the longer lease, and those come last. Repeating the wake only for a change after that renew would mend it, but the wake is saved before the journal sees the change. That was not tried.

**Tests.** `TestAnImageWithALongerLeaseDoesNotLengthenItsOriginalsLast`. `TestATrackersRepairsOnAnImageDoNotLengthenItsOriginalsLastLease` shows what is open.

**Ended in 0.4** by [the tracker that only states facts](../315-a-tracker-that-only-states-facts.md). No renew is said again, so no lease reaches into the outage. Billing also covers nothing across two boots. Its test is now a plain assertion.
