# The journal in packages

**Problem.** [245](245-the-parts-of-a-journal.md) gave the journal's parts types, but left them in one package of 13,900 lines. `Journal` embedded its log, and a dozen files wrote to the fields of segments. Work on the cost of a commit had no boundary to work inside.

## What came out

| Package | Lines | What it is given |
| --- | --- | --- |
| `wal` | 2,460 | A directory, a salt and a `Stop` function; at a start, `Evidence`; for borrowed segments, a `Loan` |
| `holds` | 420 | A directory, a reading of the clocks, and the journal's health |
| `receipt` | 230 | A log's `Saved` and `Probe` |
| `grantfile` | 210 | A directory and a `grants.Table` |
| `badsector` | 190 | A file system |
| `frames` | 110 | Nothing |

The journal's own package has 11,300 lines, and `Journal` still has 252 methods (it had 258). Twelve of those only pass a read on to the log. Embedding `wal.Log` would have spared them, and would have let the shipper trim segments.

`wal` is wider than the three methods that we had planned: `Log` exports 55. Commit, read and trim are a minority. The rest serve recovery: rewriting times, drafting a new epoch, surveying damage and asking which events are early. No field of `Log` or `Segment` is exported. `Record` is plain data, and its fields are.

## Freeing space

This was the knot in 245: a write may delete a segment, which first saves the ids and the sandboxes. Now the log never deletes by itself and never calls back for room. It offers `Oldest` and `Trim`, and a rewrite is split into `Stage` and `Install`, so that the journal can make room between tries.

We had planned that each index would report how far it is durable, and that `Trim` would take the minimum. That changes behaviour. The indexes are made durable on demand, so the minimum would seldom move without a call to secure them. And on a full disk the list of sandboxes is allowed to lag, since it needs the room that the segment frees. So `Journal.release` keeps that order of steps.

## How we know that nothing changed

We built the simulation before the first move and after the last, with a line printed for each create, open, list, read, write, sync, truncation, rename and removal on the simulated disks, and a checksum of each write. All six kinds of run gave the same 729,000 lines, over 102 seeds in all. One of those seeds failed in the same way on both sides.

Two stories seemed to differ at first. The protobuf library varies the spaces in its text from one binary to the next, so compare stories with `diff -b`.

## What is left

We did not try these. The blocks are what reading the code showed.

| Part | What blocks it |
| --- | --- |
| `stamp` | Dating an event reads the list of sandboxes, the holds, the grants' floors and the clocks that other journals saw. The list in turn reads the spells. That cycle must be cut first, perhaps by giving the list a narrow view of the spells. |
| `sandboxes` | The same cycle. The table itself is already in `running`. |
| `dedupe` | The store is already in `retryid`. What remains is the recall from the cell's log, which also corrects times and rewrites segments. |
| `lineage` | `State` is one stored value that holds runs, plans and the shifts of carried events, and so depends on the spells. A view of an earlier epoch is a whole `Journal`. |
| `granting` | Only its file came out. A waiting `Call` also carries the clock of its events, and moving events up to a grant is a rewrite. |
