# PostgreSQL's bills are packed pages, which the views read

**Problem.** Ten million sandboxes give 770,000 rows and 3.5 million lines a window. As JSON that is about 350 MB, and the rows went through the one session that held the head's lock. The goal is to have them durable in 0.3 to 0.45 s, and to leave a layout on which a month is quick to read.

## The form

| Form | MB | Verdict |
| --- | --- | --- |
| JSON | 350 | Too long, even with LZ4, which spares the log and not the network. |
| Varints, as in a prototype that had one set of dimensions for the whole window, and no totals for rows | 58 | SQL cannot read them. The views would need the JSON as well, written later, and `windows` would have to wait for that. |
| Columns of fixed width | not built | SQL can read them, but one sandbox that ran for a part of the window widens a whole column. |
| Today's JSON, with four bits for each digit and bracket | 125, estimated | The views would hardly change. |
| **Decimal records, with four bits for each digit and separator** | **108** | Chosen. |

A number of d digits takes (d + 1) / 2 bytes, which is about what a varint takes. And `encode(data, 'hex')` turns such a page into text that `string_to_array` can split, with sums of any size. So a bill has one stored form, and the views never trail it.

The rest of the gap to the prototype is the price of pages that stand alone: each has its tenants' names (26 MB in all) and its sets of dimensions (14 MB), and the rows' totals are apart from the lines. Numbers in the place of names were rejected. A reader would have to keep the directory, and after a failover a number can be another tenant's.

SQLite keeps its JSON. Its views would have to turn a page into text again for each row, and its commit waits for no network.

## The layout

256 tenants share a sheet, whatever the window's length. Hourly sheets had 32, with which the sets of dimensions would have been longer than the lines. Table `sheets` keeps a row with no text for each, so the queries about commits, cursors and restores are as they were. That empty text also makes a reader of release 0.5.0 fail, where `[]` would have shown it an empty bill.

## Figures

`BenchmarkCommit`, the median of nine commits, on four cores of a busy machine. PostgreSQL 18, at its defaults and 7 ms away, had the same cores, so both builds were bound by the CPU.

| Build | Commit, s | The biller's CPU, s |
| --- | --- | --- |
| JSON | 1.65 | 3.7 |
| Pages, in four runs | 1.09 to 1.39 | 2.0 to 2.4 |
| SQLite, before; after | 1.81; 1.45 | 4.0; 3.9 |

Of a commit of 1.15 s, dealing and hashing the rows took 0.09, staging 1.0, and the transaction 0.05. **The goal is missed.** In `big-bill`, where the biller went on folding and shared its eight cores with PostgreSQL, a commit took 1.3 to 1.7 s. With the server on cores of its own, eight cores would need about 0.3 s for the biller's part, and a link of 1 Gbit/s would need 0.86 s.

`BenchmarkMonth`, on the same cores, with 745 windows of 5,120 tenants in the server's cache, and rows with no meters:

| Read | JSON | Pages |
| --- | --- | --- |
| One tenant's month | 66 ms | 53 to 69 ms |
| The same through view `bills` | 34 ms | 145 ms |
| A day of every tenant through the view | 119 ms | 286 ms |
| Every tenant's month, summed on eight sessions | | 5 to 6 million rows a second |

One tenant's month is one page for each window, however many tenants there are. Every tenant's month reads only the pages of rows, a third of all. For a million tenants, that rate gives 120 to 150 s on these four cores. No database of that size was made.

The views are the price of one stored form. With 773,000 rows, a whole window took 3 to 7 s through `bills` (JSON: 1.5 s), and 16 to 25 s through `bill_lines` (43 s). The first views joined the sheets to the pages plainly. The planner then expected almost no rows, and read every sheet for one tenant.
