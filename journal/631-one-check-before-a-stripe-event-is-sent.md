# One check before a Stripe event is sent

Release 0.4.0 sent an event unless some rule objected, and skipped reading a subscription whenever the event seemed young enough. Bugs 2050 to 2053 came through the gaps. Now an event needs two proofs at the time of sending.

**The present mapping bills it.** An unsent event keeps the amounts that it was made of. If the mapping now treats them differently, the conversion is undone, remainder included, and done again. An event whose call got no answer is first looked for in the summaries. A credit is never dropped unasked, since it may correct usage that was charged.

`unbilled` wins over a meter, with one exception. A meter for H100s beside `unbilled` for all GPUs has always meant that the other GPUs are free. If `unbilled` won there, an upgrade would silently make H100s free too. So a meter that takes only a part of an entry's lines is an exception to the entry.

**A subscription item covers it,** by a reading from after its window's end. Everyone's subscriptions are listed if that takes fewer calls than asking for each customer's.

**Cost.** One call for each 100 subscriptions in each window, one after another. By arithmetic, with 100 ms for a call that is as long as sending one event for each of them. An unsent event takes about 200 more bytes.

**Not covered.** Usage in a trial is sent, and Stripe prices it at nothing. Resetting a billing anchor may finalize an invoice sooner than `grace`.
