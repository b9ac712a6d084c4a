# Final invoices are compared with what was sent

Stripe's summaries count events that no invoice has. Delivery compared only summaries, so each rule of Stripe's that it did not know lost usage in silence (bugs 3001, 3003 and 3004).

When a day's summary has been confirmed, a check is planned for each period that its events are in. An hour after the grace period, the meter's lines on the customer's invoices are added up and compared. A draft is waited for, up to a week. A void invoice counts as none. For the time before a state's own records, the summary stands in.

| Rule | Source |
| --- | --- |
| A new price or item is invoiced only from then on. | docs.stripe.com, "Manage your usage-based billing setup" |
| Usage after the grace period is in summaries and on no invoice. | docs.stripe.com, "Configure an invoice finalization grace period" |
| `incomplete_expired` makes no invoices. A listing leaves out test clocks. `quantity` is truncated, and `quantity_decimal` is exact. | stripe-go v85 |
| After a price changes, usage sent in that period's grace is on no invoice. | **Reported, and not found** in the excerpts of that page which could be searched. Delivery assumes it, since the event is then held or moved, which is right either way. |

How thresholds and transformed quantities show on lines was not found. A transformed quantity may match either way, and a threshold may give a false entry.

**Cost.** One read for each customer's meter and period. Sent events are kept until their invoice is final, which for a yearly price is a year.
