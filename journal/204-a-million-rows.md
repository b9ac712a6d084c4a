# A million rows in one commit

With a million tenants an hour has 840,000 rows, about 60 MB on 26,000 sheets. Once the last slice was short, the commit was most of the close.
These are on eight cores of a busy machine; the last three rows are medians of five to seven commits alone.

| Change | SQLite, s | PostgreSQL 7 ms away, s |
| --- | --- | --- |
| At first: one core looked up each tenant and encoded each line, for 1.5 s | 2.3 | |
| Both on all cores, with a counting sort (4c47449) | 0.9 | 2.0 |
| A sheet stays in its row, where it was just too large for PostgreSQL to leave it (9f1de22) | | 1.8 |
| `COPY` in place of `INSERT` with 20,000 parameters (ad260c8) | | 0.9 |

With `INSERT` the driver built 8 MB, sent it, and waited while the server stored it. `COPY` does the three at once, and its text never changes, so it needs no round trip to describe it.
With 20,000 tenants the commit went from 97 to 79 ms. What is left there is mostly about eight round trips. A pipeline could make them two, and gain 40 ms, but not through `database/sql`, which SQLite shares.

**The catch.** A biller that freezes in a transaction loses its locks through `idle_in_transaction_session_timeout`. In the middle of a `COPY` it is not idle, so that does not apply.
The same hole was presumably there for a large `INSERT` that had been sent in part. So a biller whose commit has timed out first ends any session that holds the `biller` table and has waited 30 s for its client.
Our first draft did that at the start of every transaction, which would have made every commit depend on being allowed to.
