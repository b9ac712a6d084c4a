# The audit keeps the truth

## The problem

The audit passed a release whose bills were wrong. Its writers drew events at random, so no sandbox had a true usage, and its naive biller restated the product's rules. It could show that the biller kept its rules, and not that the rules were right. The simulator got lifecycles at the same time, but from the same reading of the design as the rules. So the audit got its own, written from docs/hosts.md.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What is summed | Each tenant of many sandboxes; one tenant for each name | One for each name. Errors cannot cancel, a failure prints the few events that caused it, and it needs only `bills`, so it runs on the release. |
| The tolerance | A fixed skew; the length of each call; each event's measured error | Measured: place less true time, over starts, stops and resizes. That alone would trust the journal, so a second rule holds each place to the call that sent it. A sixth of all sandboxes then have no tolerance at all. |
| Retries | One queue for each host; each event by itself | By itself. The docs ask for no order, and the disorder found two faults that a queue cannot make. |
| The random writers | Replace them; keep both | Both. Only they reach ties, epochs and hour-old events, where all the differences between the naive biller and the docs turned up. |

## What it found

The release billed 105 of 229 sandboxes wrongly in one run of `daemons`.

The new biller agreed with a second naive one on every row of the first run, and still charged 50 of 756 sandboxes too little. A stay that ends with a take has only guessed time, and another host's cut in the second before voided all of it. Two aborted migrations, done as the docs say, billed 12 s as 5.4. Rules were tried on the recorded histories, with no cluster:

| An event also covers up to the next cut, if that is | Wrong of 756 | Too much |
| --- | --- | --- |
| (the rules as they were) | 50 | 0 |
| An adopt | 24 | 0 |
| That, or its own host's claim | 6 | 0 |
| The same, passing over other hosts' stops within a second | 0 | 0 |

The biller took the adopt and the passing over. It refused the claim, rightly: the same events are a late renew of a dead sandbox and a reused name, which this generator never drew, so its zero was no evidence. Those sandboxes, about 5%, are judged by the rules.

A reap that was appended after a renew with a slightly later time left its sandbox in `GET /v1/sandboxes` for good, which would have blocked `host retire`: 6 of 254 sandboxes.

## Wrong guesses

- The first failure was a run of 409s, which looked like lost ids. The product had rightly stopped taking a CloudEvent's id from its data, and the audit relied on that.
- "Its journal has a later stop" was read as any later epoch of the host. It means the same epoch, and every scenario with a fork disagreed until the naive biller did too.
- A daemon that reaps at `last_alive` can date the reap before its own last event, since that time is good only to a second. The audit's daemon takes the later of the two.
- A hold was expected to outlive everything. A seal ends it, as the docs say.
- When lifted stamps became `moved`, the audit first excused any move of under 2 s. It now excuses one only up to the ceiling of a crash that it recorded.
- `last_alive` was 10 s old in one run. The machine's load was 1,200 and the agent had answered nothing for that long, so it was true. It is now compared with the agent's last answer.
