# Bug 618: a replica that was added back to its cell could panic while indexing

**Showed.** Under random faults, a removed replica with its old disk was added again. It forgot its cell, and so the window's length, but kept its log until it had joined. The indexer began a segment in that moment, and divided by zero. The replica restarted and joined, and nothing was lost. Release 0.3 has the same code.

**Fix.** The index takes no step while there is no window.

**Test.** `TestTheLogOfAReplicaWithNoCellIsNotIndexed`.
