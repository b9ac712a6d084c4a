# One name for each event

**The problem.** A copy of a journal reused `seq`, and a branch renumbered what it carried. So a host asked "has this landed?" by reading the
cell's log back and comparing fingerprints, told other copies through its bound that it was still carrying (bound = floor) or owed a loss (floor + 1 µs), and asked an
operator when the log was gone. That was 1,109 of the shipper's 1,753 lines and ten entries here, and each new batch of seeds added a flag. Its last commit is the parent of 7693b20.

**The design.** Each opening draws a run id, and an event is (run, n) for good. An epoch has a table from seqs to names, and the ledger keeps that table. What has
landed is then the tables cut at each producer's `seq`.

| Choice | Other option | Why |
| --- | --- | --- |
| The table changes at a hello | A run in every landing | `Landing`, packing, the read path and the checksum do not change at all. A host with one epoch pays a few map look-ups a batch. |
| A branch still copies its events | Moves on the way out, with a clamp kept in the ledger | Receipts, retry ids and the checksum all speak of (epoch, seq), and a second numbering would have touched each. Weighed on paper only. |
| A name is taken when it lands | When an epoch is enrolled for it | A reservation needs waiting, and a way to end it. The loser of a race only asks for another epoch. |
| A debt is a producer, closed or enrolled for the purpose | A new kind of row | The minimum, the status, `declare-lost --epoch` and the manifests need nothing new. |
| The hello lists every epoch that the journal has | The shipper tracks what it must send again | One formula, *saved − landed − carried*, covers damage, forks and recovery, and the store can recompute it at every hello. Sending an earlier epoch again is just being a guest of it. |

A toy model of the first sketch, with clamps, failed 177 of 20,000 seeds until a landing was also compared with the published watermark, and then passed 200,000.

**Who owns an epoch.** Refusing a new run for as long as the old connection is heard would starve a clone. Calling it a clone as soon as the old connection is heard would fork
a host whose dead process still had packets in flight. So the old one must echo an entry that was proposed after the new run's hello. That closed a silent loss: two clones
connected at once had shared an epoch, and one could be cut off and destroyed unseen.

**What the seeds found.** The first 1,500 showed nothing of this. Later ones did:

- When the checksum contradicted the names, the first version gave the rest of the run *fresh* names and landed it. Two copies did so, each with its own, and an event landed
  twice (one seed in about 12,000; a damaged tail had a guessed checksum). No event may ever get a second name. Such events are now given up, with a loss.
- A restored backup relied on its old epoch to stall for what its witness had seen. A closed epoch retires by itself, so the backup now owes that loss.
- A plan withdrawn after `Begin` had failed left its files, and the journal never opened again. The old code could do that too.

**Wrong guesses.** That a file copy could always land shared events under the old epoch: it can only as far as the store has heard of their runs, and beyond that the original
needs a new epoch. And that the model would come first: the code was written while its neighbours were free, and `model/runs.pml` after it. The model found no fault in the design, and
three in my own statement of what leaves no trace.

**The price.** A clone of a running process, and a fork that 0.1 had not finished with, lost events that the search could have saved. We thought that only one narrow case
could be unseen, and were wrong. [A smaller comparison](196-when-two-events-have-one-name.md) has since come back for those.
