# Which meters are the same

Two readings of `now()` are two meters, and the same change from any process is one. A tracker's memory cannot decide that, since it ends at each restart. So the journal does.

A change with meters comes with its plain id, which every release has made of its sandbox, step and time. If the journal has that id for other amounts, or for another reading of the same microsecond, it tries the id that covers the amounts, and then one that covers the reading too. So no saved id changes, and an earlier release still recognises a history.

The reading is kept in the 15 bits of an id's entry that hold the caller's time, which the id already implies. Those bits also show that the entry's hash leaves out labels. An entry of release 0.4.0 or 0.3 lacks that sign. If its hash differs, the journal reads the event back and compares the amounts. If the event has left the disk, the order given decides, as it did then.

| Rejected | Why |
| --- | --- |
| Ids that always cover the amounts | A history would be billed again after an upgrade or a return to 0.4.0. |
| Ids that always cover the uptime | A history that keeps only times would be billed again. |
| The client makes an id for each call | A daemon keeps a change before it records it, so its history would lack that id. |
| A lock that all processes take in `now()` | One stopped process would stop the others, and Node has no such lock. |
| Refusing every coarse time with no id | It is the only rule that tells all retries from new usage. But a daemon that meters once a minute, on the minute, is right today and would lose every meter. |

So for a coarse time with no id, only the second of two equal meters is refused, and the message covers both meanings.
