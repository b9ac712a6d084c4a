# Provisional rows leave the writer

Bugs 2034 to 2037 had one root: optional work shared the only writer, under locks of its own.

One remedy is to have every write lock the head first, so that a standby needs to end only that lock's holder. We did not take it. A write of provisional rows on a connection that has died would then hold up the same biller's next close for a minute, and so would a `VACUUM FULL drafts`.

Instead the drafting stage stores its rows itself, on another connection. It checks the head last, after it has its row locks. So a former leader's rows either fail, or are written before the new leader's. On SQLite the two still share the file's one lock, for as long as the write takes.

We also kept the two limits for ending a transaction: a second while some biller is silent, and otherwise a minute. With the short limit alone, two healthy billers whose commits outlast the standby's patience would end each other's for ever.
