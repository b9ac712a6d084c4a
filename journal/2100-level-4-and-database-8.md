# 2100: level 4 and database 8

**The problem.** 0.6.0 was released from commit 3b923f02. The work after it had gone on extending level 3 and database 7, as if no user had them. So a cell of 0.6.0 would have been sent blocks that its replicas and readers cannot decode, and a database of 0.6.0 would have lacked tables.

**How each addition was found.** A model read the whole difference between the two commits for stored bytes and messages. Then the real 0.6.0 wrote a fleet (`internal/testing/e2e/frozentest/testdata/v0.6.0`) and three deliveries, which the tests open. Another test upgrades each release's database, and compares its tables with a new one's.

| Addition | Now |
| --- | --- |
| Numbered blocks, `lookback`, `defined_from`, prefaces and generations | Level 4. Below it no host is told to number, and a numbered batch is refused, so the other fields stay zero. |
| Going on without a missing clock, and `Disputed` | Level 4 |
| Abridged transcripts and their finds, numbered tails, `passing_pages`, `subtotals` | Database 8 |
| Stripe's marks inside a SQLite database | Database 8. Until then they stay in the file beside it, where 0.6.0 looks. |
| Whatever a journal gains at level 4 | State version 6 |
| `lacks_billed`, parts of a large `Early`, a lone `listens`, a backup's `archivers`, a record's `FlagEarlierBoot`, `billed_gone_until` | Unchanged. 0.6.0 ignores each, and then behaves as it always did. |
| No packing, parcels, `packed` stream or joined reads | Unchanged. 0.6.0 uses those only if a peer offers them, and its packed files are still read. |

Pages of bills and of checkpoints, Parquet files and a delivery's state had not changed.

**0.5.0.** A packaged agent or cell of 0.5.0 is refused by its version. Nothing is known to go wrong with one, but no test runs it under load any more. The tests still build 0.5.0 to write journals with its forms of ids, since a history may need those.

**What was tried.** A small database saves its state a moment after each close, so killing the biller left no transcript to freeze. The script refuses that save with a trigger, and removes the trigger afterwards.
