# A crash loop of runs

**The problem.** Each start adds a run to the journal's table, and the hello lists the table. Runs were forgotten only behind an event that had landed. After about
15,000 starts with none, the hello passed its limit of 256 KiB, and the host never shipped again. An idle host that restarts every second gets there in four hours.

A run that saved nothing matters for one reason: the store may know it as the owner, and a journal that lacks the owner's run is taken for a copy.

| Option | Against it |
| --- | --- |
| Go on in the last run once the table is long | Two images of that disk would then share an epoch, and one could be destroyed unseen. |
| Keep the latest empty runs | A host that is cut off during the loop forgets its owner, and stalls as forked. |
| Sync the owner's run at each welcome | Two more syncs in every start, for a rare fault. |
| **Keep the first and the last 256, and cut a long table down at a welcome** | If a run becomes the owner and dies before its welcome, amid 256 cut-off starts on either side, the host forks. That is safe. |

Runs that saved events must stay. We first let a hello be as large as a batch, 8 MiB, which broke the test of a replica's memory: a hello is held for longer than a batch.
It may now have 2 MiB, and at 16,384 such runs the first option is the last resort. [Comparing](196-when-two-events-have-one-name.md) has since made that one lose no event of a disk that survives.
