# A month is summed by runs of sheets, from daily subtotals

**Problem.** With 20,000 tenants, release 0.5.0 took 28 s to print one tenant's month, and 12 minutes for every tenant's, which the user then had to add up. The goals, for 744 windows of a million tenants, are 100 ms and 60 s, in bounded memory, with no close later for it.

## Reading by runs

A tenant stays on one sheet. So about 1,024 tenants' sheets, a *run*, can be read through all the windows, summed, printed and forgotten. Up to eight runs are read at once. Each batch of windows takes two queries: its sheets, and then a list of the pieces that the wanted rows name. One tenant's lines used to take a query for each window.

Both stored forms now decode into the biller's 192-bit sums, with no `big.Int` and no map for a row. The JSON is cut apart by hand, as the pages were.

**That was not enough.** A row still costs 0.6 µs of CPU on PostgreSQL, two thirds of it in the reader, and 1.8 µs with two lines. No function has over 15% of the profile. The first guess was 0.2 µs. A million tenants would take 400 to 1,200 core-seconds, and read 25 to 60 GB, which few servers have in their cache.

## Subtotals

| Option | Verdict |
| --- | --- |
| A faster decoder | Perhaps twice as fast, and the same bytes from the disk. |
| Totals that each commit adds to | It is on the close's path, and fixes the time zone. |
| Subtotals that the first `bills --sum` stores | The first sum is the one that matters, and readers may have no right to write. |
| **Subtotals of each day in UTC, made after it has closed** | Chosen. A month is 31 of them, or in another zone 30 and 24 windows. |

They are derived, and nothing relies on their being there. Each has the `closed_at` of its day's last window, so one that a restore has orphaned is ignored, and they need no counts, no transaction with the bills, and no step in an upgrade. They take 4% more room on PostgreSQL. A day of a million tenants takes the biller 30 to 45 s of one core on PostgreSQL, and about 70 s on SQLite, which it spreads over four times as long.

A tenant with over 256 lines in a day has none in the subtotal, and its lines are read from the rows. That bounds the biller's memory, and spares the other tenants of its run.

## SQLite keeps its JSON

One stored form for both databases would delete about 140 lines, which write JSON for SQLite. But drafts and the upgrade from 0.1 still write JSON, every earlier month must still be read as JSON, and SQLite would need views of pages and a way to stage them. Subtotals take most of the JSON's cost away, so it stays.

## The start

`bills` counted the rows of its tables at each start, to notice a restore that lacks some. A sum notices a missing page or piece by itself, so it does not count those. For one tenant it does not count sheets or tenants either, if the tenant's sheet is there for every window of the range. A sheet that was idle in some window, or a database that closes by tenant, still pays for the count.

Two other checks read a whole table in SQLite: [bug 3900](bugs/bug-3900-sqlites-checks-read-whole-tables.md).

## Figures

All are of three cores of a machine that was otherwise overloaded, which PostgreSQL 18 shared, at its defaults and on a Unix socket. `BenchmarkMonth` made the databases: nine tenants in ten have a row in each hour, with two lines. 744 windows of a million tenants would take 60 GB on PostgreSQL and 160 GB on SQLite, and there were 10. So **the last column is extrapolated**, in proportion to the tenants. One tenant's times are medians of 15, and the others single runs.

| `bills --sum`, whole process | PostgreSQL, 110,000 tenants | SQLite, 60,000 | A million: PostgreSQL; SQLite |
| --- | --- | --- | --- |
| One tenant, of which 22 to 29 ms start the process | 107 ms | 46 ms | The same |
| With `--lines`, five hours from UTC | 119 ms | 44 ms | The same |
| The same, with the files dropped from the cache; one run | 173 ms | 117 ms | The same |
| Every tenant | 1.5 s | 0.4 s | 14; 7 s |
| Five hours from UTC | 2.3 s | 0.7 s | 21; 12 s |
| With `--lines` | 2.7 s | 0.6 s | 24; 11 s |
| With both | 4.5 s | 1.5 s | 41; 25 s |
| The same, with the files dropped from the cache | 5.1 s | 2.4 s | 47; 40 s |

| The sum alone, with no subtotals | PostgreSQL | SQLite | A million |
| --- | --- | --- | --- |
| One tenant; with lines | 38; 95 ms | 23; 56 ms | The same |
| The same, out of the cache | 213; 379 ms | | |
| Every tenant | 16 to 19 s | 19 s | 160; 320 s |
| With lines | 46 s | 51 s | 410; 850 s |

`by=day` in a zone other than UTC reads no subtotals, so it costs what one tenant with lines does in the second table. The command makes about 60 round trips, so a distant server adds to its time.

A million tenants were tried for four days on PostgreSQL. One tenant took 77 to 95 ms. Every tenant took 5.5 s, and 27 s with lines, two subtotals and 24 windows, in 69 MB. Printing was a large part of that, so it was then made cheaper, and the collector given more room. Only the column for SQLite has that change, and there the peak was 197 MB.

## Closes

One run on real processes, with SQLite, 10,000 tenants, windows of 5 s, and 1,000 windows copied into the day before. No fleet of full size has been run with subtotals or sums beside it.

| Meanwhile | Closes | After the window's end, ms |
| --- | --- | --- |
| Nothing | 10 | 258 to 283 |
| Subtotals are made, in 18 s | 4 | 258 to 289 |
| One client lists all tenants again and again, and another asks for months by day | 8 | 260 to 283 |

That run also showed that a day whose first row came after midnight was read from its rows, although it had a subtotal.
