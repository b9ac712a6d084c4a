# Delivering to Stripe

## The problem

Stripe answers 200 to events that it will never bill: those for an unknown customer, past 15 digits, past its limits on dimensions, or after their invoice is final. It bills a negative total as 0. It remembers an identifier for only 24 hours. These facts come from its documentation and SDK. Its reply to a duplicate, a 400 with no error code, is known from its users' reports. Nothing was tried against Stripe itself.

## Choices

- **Convert first, send later.** One transaction turns a page of rows into saved events and remainders. Every later decision is about a saved event, so a kill cannot change a value.
- **Round down, and carry the rest.** The total sent is then the floor of the total used, in whatever order rows arrive.
- **An event that the summaries lack is safe to send.** If Stripe took it in the last day, the identifier refuses it. If Stripe took it earlier, the summary has it. That argument needs no state, so it also covers a lost one.
- **Hold a late event by default.** Moving it to the open invoice collects the money. But a first run on a database with months of invoiced history would then bill all of it again. `late: next_invoice` is for after that first run.
- **Never resend an accepted event unasked.** Someone may have cancelled it, or billed it another way. A corrected customer id counts as asking.
- **Check each customer's meter daily, not for each window.** Stripe allows 25 summaries a second against 1,000 events. Its error reports give the prompt alert.
- **Single calls, not streams.** Streams are ten times faster, but only for live accounts, so a sandbox could not rehearse them. They were not built.

## What the seeded test found

All five were found before any release.

| Fault | Fix |
| --- | --- |
| Sent events were deleted by age. A summary then seemed to hold a waiting event of the same value, which was lost. | The horizon for forgetting passes nothing unfinished. |
| Two unanswered events of equal value in one minute were taken for each other. | A second event is tried only if a total can tell the two apart. |
| A credit that was split twice gave both rests one identifier. | The rest's identifier includes the value before the split. |
| After a lost state, an event was moved to an open invoice a second time. | A total that may lag proves nothing, and any sign of a loss stops the moving of earlier windows. |
| After a lost state, part of a minute was matched by the order of sending, which had changed. | A minute's untried events are found all together, or listed. |

One case cannot be told from an ordinary retry. A state is lost with no sign of it, and an unanswered event equals another of its minute that only the lost state sent. The two can then be swapped. The customer's total for the meter is still right.

The test now passes 800 seeds, and catches ten planted bugs. A seed fixes the story, but not the order of concurrent calls.

## Speed

`TestAWindowReachesStripeWithinItsRateLimit`, timed from the start of the process, on four cores of a busy machine, one run each. The fake allows 1,000 events in any second. Each row has its own customer.

| Rows | Latency | Window's age | Share of the limit |
| --- | --- | --- | --- |
| 100,000 | 100 ms | fresh | 92.9% |
| 30,000 | 100 ms | fresh | 92.8% |
| 30,000 | 300 ms | fresh | 89.5% |
| 30,000 | 100 ms | 3 h, listing every subscription (6c1790f5) | 46.7% |
| 30,000 | 100 ms | 3 h, listing only the renewed ones, of which there were none | 91.8% |
| 200 | 100 ms | 30 h | 1.8% |

The last is the price of one summary for each customer's meter, which is paid once in six hours of backlog. An event that has missed its invoice pays it too, and new pages wait meanwhile. Sending also pauses between pages of 10,000 rows.

The run of 100,000 took 127 MiB, 0.9 ms of CPU for each event, and 50 MiB of state.
