# Starting over compares

`--start-over` assumed that every row comes again, and left it to a person to find those that had changed.

**Refused rows stay.** One is held back until its window has passed. If the stream gave it again, the new content replaces it. If the new database begins after its window, it is offered as before. If its window came without it, it is listed as `row_gone` and not sent, since its usage may have moved to another row.

**Each offered row leaves a digest,** for 45 days, as Stripe's rows did already. A page's digests are one value for each window, in the transaction that already preceded the page. They take 16 bytes and the tenant's name for each row. A table with a row for each would have cost an insert each.

A row that was only refused has a digest too, and so may be listed though the receiver got just its new content. Leaving such rows out would hide one that was taken first, and whose repeat was refused.

`TestEachRowArrivesOrIsListedThoughTheStateIsLostAndTheBillsChange` found that a copy of a Kafka state from the middle of starting over took later rows to be gone. Such a copy now stops. A kept row also seemed gone if the reply to its commit was lost, so it is now noted before sending. It also found changes that went unlisted when a Kafka state was lost: in a window that was half sent, and after starting over. The place now has both times, and they are listed as `not_compared`.

The state has format 2, which release 0.4.0 refuses.

**Left.** If a webhook's state and the bills go back together, nothing that knew the sent rows remains.
