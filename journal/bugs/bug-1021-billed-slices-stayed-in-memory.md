# Bug 1021: billed slices stayed in memory

**Shows.** In `big-bill` on separate machines, the biller's live heap grew from 5.3 to 8.1 GB in two minutes of steady load. Slices' segments were 2.3 to 2.8 GB of its profiles. With 8 GiB it then fell behind for good. No bill was wrong.

**Cause.** A folding worker has a slot for each shape of its batch, and the slot of a shape with meters points to its slice's draft. A smaller batch overwrites only the first slots. So each unusually large batch kept an old draft, with all its segments.

**Fix.** Sorting a slice takes the segments out of its drafts.

**Test.** `TestBug1021ALargeBatchKeepsNoBilledSliceInMemory`.
