# Bug 2337: a change to a meter's amount dropped its waiting usage

**Found by** a model that tested delivery on real processes.

**Showed.** Events waited for a subscription, or for Stripe. The meter's `amount` was changed from `running_us` to `vcpu_milli_us`. Both mappings bill the usage, but none was sent or listed. Release 0.4.0 sent it by the old mapping.

**Cause.** An event's origin had only the amounts that the old mapping took. So only the half of an edit that frees usage was applied.

**Fix.** The origin also has each line's free amounts. When an amount leaves its meter, those that the mapping now bills are converted in its place. That is done if the line made no other event, or if the same meter takes the new amount. Otherwise another event may cover the usage, so the event is held as `no_meter`. A line that made no event at all stays free.

**Cost.** An unsent event's record is larger, by about 30 bytes for each other amount of its lines. Conversion looks up each amount's meters twice.

**Test.** `TestWaitingUsageIsBilledByTheAmountThatReplacesItsOwn`.
