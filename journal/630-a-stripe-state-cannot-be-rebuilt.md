# A Stripe state cannot be rebuilt

## The problem

Release 0.4.0 assumed that a new or restored state makes the same events again, and that Stripe's identifiers and summaries absorb them. But an event depends on history: which row took a remainder, where a credit was cut, which meters existed, to which day it was moved, and what the mapping said. Bugs 1155, 1156, 1183, 1184, 2055, 2056, 2300 and 2301 are all this assumption.

## The rule

1. **A witness outside the state.** Before a batch's first call and after its last, the state takes a new serial number, and then records it with the billing database. A state that finds a later number stops with `state_lost`. So does one that finds in Stripe an event that it never tried.
2. **A person answers, by quoting the stop's time.** A line that stays in the mapping then answers no later stop.
3. **Totals replace events.** Nothing is sent for the windows before that time. Their events are added up for each customer's meter, since the total does not depend on order. An hour later it is compared with Stripe's, and the difference is listed. It is sent only on a second answer, because only a person knows what was billed by hand or under another mapping.

The witness knows an account by digests of its key and of its meters' ids, since a restricted key cannot read the account's id. A witness that goes back, as in a failover, is rewritten within a minute.

## What was rejected

| Option | Why not |
| --- | --- |
| A `revision` in the mapping, and a confirmation at each first run | It was built. It missed a state and a mapping that were restored together, and each new order of events needed another rule. |
| `from` as the only remedy | It drops what the lost state was holding (bug 1184). |
| The witness in Stripe | It needs a right that the documented key lacks. |
| A table inside a SQLite database | The delivery would compete for the biller's lock. |
| Sending differences unasked | Under a changed customer id, that charges twice. |

## What the seeded test found

`TestInvoicesEqualTheBillsWhateverFails` allowed a story with lost states no credits, a rounding error for each loss, and any listing. It now allows credits, and demands exact invoices. Seed 24 then failed in some runs: a lost state had dated an event in the very second of the stop, which was a whole minute, so the compared range ended just before it. The range now includes that second.

`TestInvoicesEqualTheBillsThoughTheWitnessIsLostToo` keeps the earlier terms, for stories that also lose the witness. It found that such a state sent again the windows that had gone as a difference. A mapping that answers a stop which the state never had now stops it.

## Costs, and what is left

- A lost state needs a person twice, and the usage of the outage waits an hour.
- A delivery to Stripe needs to write beside or in the billing database, and sends nothing while that is down.
- A state that is lost or restored **together with its witness** is noticed only through Stripe, and so only under an unchanged customer, meter and `prefix`. An event that is made of remainders alone has no identifier to repeat, so it is held if Stripe's total exceeds the state's. That total may lag. This is bug 2306.
