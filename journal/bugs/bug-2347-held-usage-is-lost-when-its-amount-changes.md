# Bug 2347: usage that is held as `no_meter` is lost when its meter's amount changes

**Found by** a model that tested the fix of bug 2337 from outside. Release 0.4.0 has it too.

**Showed.** Rows were listed as `no_meter`. The operator created the meter in Stripe, and changed its `amount` from `running_us` to `vcpu_milli_us`. Stripe got nothing, and the list was empty. The same happens if such rows then wait as `no_subscription`, and `event_name` and `amount` change together.

**Cause.** `convert.go` keeps only the amounts that were waiting. The old amount is now free, and the new one never waited. In the second form it also forgets the line's other amounts, so `rebillLine` drops the event.

**Why it is open.** No fix has been tried, and no test shows it.

**How it ended.** A waiting row goes by all of the present entries. See [entry 1360](../1360-a-stripe-mapping-has-dates.md). Tests: `TestARowThatWaitsForItsMeterFollowsAChangeOfItsAmount`, and `TestARowThatRelease5HeldIsNotLostIfAnotherAmountTakesThePlaceOfItsOwn`.
