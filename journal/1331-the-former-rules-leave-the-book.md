# The former rules leave the Book

The rules of release 0.2 were a switch in the present ones, and each round, visitor and preview knew whether it was former, revising or neither. The next biller would have had to carry all that.

A Book now has only the present rules. It replays an old database's last windows by those, which restores the same steps, and discards the rows as it always did. Package `migrate` then revises each tenant where that tenant's rows end, with a frozen copy of the former rules.

Before, every tenant was revised at one time, so the former rules went on closing the windows of tenants that lagged. Such a tenant now gets its correction in an earlier row. The sums are the same.

| Rejected | Why |
| --- | --- |
| Taking the rows for what was charged, with no former rules | It reads every row of every tenant, and would refund a window that a recovered cell has sealed again. `--explain` needs the former rules anyway. |
| A function in the Book that replaces its verdicts | That is the same switch under another name. |
| Moving the SQL of old formats too | It needs the transactions, dialects and sheets of `billdb`. It is now all in `billdb/upgrade.go`. |

**What stays in the Book.** `billing/legacy.go` has the interface, and bills release 0.1's sandboxes that no event has named. The rules still know that release's summaries, and that 0.2 kept no labels, since upgraded archives hold both.

**Cost.** The source grew by about 600 lines, of which the copy is 470. The switch had been sixteen short clauses.

**Checks.** The copy gave the switch's verdict on all 111,000 random histories on which that verdict was exact. The seeded test can no longer make a database of release 0.2, so those of its 200 seeds are frozen. Once, 3,200 seeds were frozen and upgraded, and every sum was that of the naive rules.
