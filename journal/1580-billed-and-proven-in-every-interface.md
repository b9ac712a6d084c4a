# Billed and proven, in every interface

Under `tally --close-at cutoff`, a window is billed before it is proven. The clients, deliveries, pages and alerts took the two for one.

## Alerts

With one host away for five hours, `PlimsollBillingDeadlineNear` paged, although every window had been billed on time. No alert watched the proof.

| Option | Verdict |
| --- | --- |
| Go by the cell's cutoff | Wrong. A cell of level 3 always has a cutoff, also when its biller waits. |
| Export whether a database has chosen the cutoff | It says nothing of a second database that waits, or of a biller that has stopped. |
| Go by what each registered biller has closed | Chosen. The leader exports each reader's `closed_through`. The alert is silent only while the lowest is recent, and a reader that reports none keeps it on. |

The proof's alerts subtract `complete_through` from `closed_through`, and do not use the clock. So they stay silent by default, and when the biller has stopped, which other alerts cover. The warning comes at 4 hours and the page at 24, since a large fleet has absences of hours every day. Both limits are guesses.

## Stripe

Stripe has nothing like a marker. A finding for each unproven window would raise `PlimsollDeliveryHasFindings` in most hours of a large fleet, so `deliver` only logs when its windows cease to be proven, and when they are again.

On real processes, with a month's end between a host's absence and its return, its late tokens came once, on the new invoice. Its refund was larger than the new month's usage. The covered part was sent, and the rest was listed as `credit`. A minute after more usage came, the invoices added up to exactly what had run. The test ends before that minute, and adds the held credit to the invoices.

## What using it showed

- A marker with many passed hosts was too large ([bug 3680](bugs/bug-3680-a-marker-with-many-passed-hosts-was-too-large.md)).
- The fleet page measured a stuck biller against the watermark, which stands while a host is away. It now uses the cutoff.
- A loss that is declared after a period has closed is listed only in later windows. A follower must look at those too, as `examples/await_proof.py` does.
- Rows in the stream, webhooks and Kafka do not say which window an adjustment is for. So a follower cannot book late usage to its own month without `bills --adjustments`.
