# Bug 455: a meter that is given after a later resize or wake has that size

**Open.**

**Shows.** A sandbox sleeps 0.1 s after a meter, and wakes five times as large. Its tracker is given the meter only after the wake. That 0.1 s is billed at the new size. The error ends at the sandbox's next event, so within a third of the lease. [Daemons](../../docs/integrating/daemons.md#changes) are asked to give changes in order.

**Found by** the author of the fix of [bug 443](bug-443-a-late-meter-bills-a-sleep.md), in its test. It shows without that fix too.

**Cause.** A meter is saved as a renew with the size that the tracker has now. A tracker keeps no earlier sizes.

**Tried.** No fix. A tracker could keep its sizes by time, or save such a meter with none. Either changes events that a restarted tracker must make again, and too little time was left before the release to test that.

**Test.** `TestAMeterThatIsGivenAfterALaterSizeHasTheSizeOfItsOwnTime`.

**Ended in 0.4** by [the tracker that only states facts](../315-a-tracker-that-only-states-facts.md). A meter is a `usage` event, which has no size. Its test is now a plain assertion.
