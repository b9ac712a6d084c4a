# The biller's resume state

A window, its rows and the state to resume from commit together. With 1 s windows and 800,000 running sandboxes, that state is tens of megabytes, and the whole close has a second.

| Option | Written at each close | Verdict |
| --- | --- | --- |
| A snapshot | Every sandbox | Not built. |
| A row for each sandbox touched | About 420,000 rows, as 600,000 events fall on 800,000 sandboxes | Not built: 5,000 bill rows already take about 25 ms in SQLite. |
| 256 shards, saved in turn | 13 shards | Chosen: 4 ms to encode, and 34 to 39 ms for the whole commit. |

The figures are from `go test ./internal/biller -run '^$' -bench /fleet-second`, on 32 shared cores under load. It measures the fifth to seventh second, when the fleet has nearly filled.

The store is the log. A restart loads shards of different ages, reads again from the oldest, and each shard skips what it has. Windows that the database has are checked against their manifests again and not written. Windows of five minutes or more save every shard, so an hourly biller never reads a closed hour twice.

The first period was a minute. Killed for 1 s after 12 s of the peak workload, the biller stalled for 2.8 s, as small live batches were slow to read again. A full minute would have cost several times that, so the period became 20 windows.

That trailing cursor could deadlock a full store: it frees nothing behind the cursor, so nothing lands, no window closes, and the cursor stays. A fault test of the store found it. Now a biller that has closed nothing for a while saves its trailing shards anyway.

## One way to recover

A crash, a failed or uncertain commit, a rival biller, a recovered cell and overlapping epochs all drop the book and load the last commit. A stall that outgrew memory did too, until that [failed](63-spilling.md).

Every commit's cursors are kept. A recovered cell was first read again from its oldest event, which may be 35 days back; now the biller steps back through its own cursors.

Reading from the oldest event also hid a wrong bill. An empty window has no manifest in the stream, and neither has one that retention dropped. With two cells whose logs began at different times, a new database billed the windows in between as if the second cell had been idle. The watermark on a stream's first page now tells the two apart.

## What is forgotten

Rule 4 uses the size last set, however long ago, so at first nothing was: past a limit the oldest dormant sandboxes moved to a table that only grew, by 2 million rows a day at the brief's size. Any time limit changes some bill, so the limit became part of the rules, and the naive biller has it too. Only a reaped sandbox is forgotten, and only after 35 days, when a cell by default no longer has the events that would justify its old size.

An index of expiry times went in first. Without it, and with smaller rows, committing an hour of sandboxes that live 90 s took 7 s and not 14 (one run each, on a busy machine). Each commit now scans a slice of the table, and gets round it in a week.

The limit was a wrong answer all the same, and [the archive](65-the-archive.md) removed it.
