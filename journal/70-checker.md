# A checker that keeps no events

## The problem

A run must show that what the appends returned is what a reader saw. The mass return has 972 million events, so a list of them is out, and on 1,000 machines the two sides are not even in one place. Hosts are also killed in the middle of an append, and lose their disks, so "equal" is not always the right answer.

## What was chosen

Two kinds of evidence, by host.

- **Most hosts keep three numbers**: a count, a sum of event hashes, and a sum of hashes weighted by `seq`. The reader's side keeps the same three. Sums can be taken for many pages at once and merged across machines, which a chained hash cannot. The second sum is what tells a reordering (P2) from a changed event (P1).
- **A host that a fault may kill or wipe writes a receipt for each event**, 16 bytes, before the append and again after it. A sum cannot work there: after a kill nobody knows whether the last append was saved, nor what time the journal gave it. After a rollback, the events may land under another epoch and `seq`. So that host's machine reads its events back and matches them in order. It excuses an append that never returned, and a suffix of what was on a destroyed disk. Nothing else.

The simulator knows from the workload which hosts these are, and gives them processes of their own, so that `kill` is SIGKILL and not a call to Close.

The hashes are the checker's own and not the journal's checksum. An error that both ends of the product share would otherwise cancel out.

## What was not chosen

- Asking the restarted journal how much it had saved. That takes the word of the thing under test.
- Generating load in the supervisor and sending it down a pipe, so that the record survives a kill. Every event of the backlog would pay for the few hosts that die. The generator makes an event in 19 ns (72 with an id); it has to sit beside the journal to matter so little.

## How it is known to work

`internal/testing/sim/check` plants a loss, a duplicate, a loss hidden by a duplicate, a reordering, a changed field, a skipped row, a late event, a backward watermark and cursor, and wrong manifests and bills. Each must give exactly the expected promises. The first five are planted below the store's own bookkeeping, with gapless `seq` and manifests that agree, so only the appends' record can catch them.

## Wrong guesses

- The first demo reported a steady close of 6.2 s. A window had ended 0.2 s before a host was cut off, so by the definition it was steady, yet it had to wait for that host. Live load now starts on a whole second.
- A sweep of 36 workloads with random, overlapping faults failed 4 times, all in the simulator: it copied a disk that was already wiped, and expected a new journal to open on a full disk.
- A later reading found checks that could not fail. A refused append was never a violation, so a product that refused everything would have passed. `named_ms` timed the quickest host of a fault and not the slowest, `fleet` adopted its dead hosts at once and so never waited for their names, and nothing timed an adoption, or a cell that answered no query.
