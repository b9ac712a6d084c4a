# What was settled before a loss

After a lost Stripe state, each customer's meter is compared with the bills ([entry 630](630-a-stripe-state-cannot-be-rebuilt.md)). A person may have settled some of that usage. Leaving it out refunded what Stripe rightly had (bug 2311), and counting it charged what had been billed by hand (bug 2313). Both were guesses. Even the lost state did not always know, since a person can settle a call that got no answer.

**What is due is a range.** One end assumes that Stripe has none of the settled amounts, and the other that it has them all. Only the point nearest to 0 is a `difference`. The rest is listed as `unproven`, and never sent. Nothing is listed if Stripe's total equals all the usage, settled or not. A settled `mismatch` has no known amount, so none of that lane's difference is proven.

**A difference's id has its amount.** The mapping then tells any state what was settled, even after a second loss. That deleted the table of listed differences, and its rules for closing them. The state also remembers each such id, in case a person tidies the mapping.

| Rejected | Why |
| --- | --- |
| Looking for a settled event in its minute's summary | The event may have been moved to another date, and other events share the minute. |
| Recording settled amounts in the witness | It does not help with an unanswered call, or with what release 0.4.0 settled. |

**Left.** A settled row adds no remainder, so if it had been sent, the customer can gain one last decimal place. A settled `row_gone` shows as a negative difference, which the person must settle again.
