# Two slow look-ups in the store

## A host's epochs

Departed producers stay encoded, so `Ledger.Epochs` decoded all of a host's at each call, and admitting a journal makes about ten calls. The ledger now keeps the decoded producers of the last host that had any, until the next departure. The memory is that of one host, however many have left.

`TestP1ABacklogThatFillsTheDiskLandsThoughItMustBeRewritten` went from 90 s to 26 s. That is one run of each on a busy machine. The ledger no longer shows in its profile.

## Weighing a frame

A frame for a reader closes at 16 MiB of decoded events. Finding that weight decompresses part of each block, which cost a follower of a large cell 0.13 core.

A bound from the blocks' headers alone was rejected on paper. It must allow 256 meters an event, so 8,000 events would fill a frame.

An entry needs weighing only if another follows it in the frame. So an entry of 64 batches or more now ends its frame, if the reader is within 32 entries of the log's end. An entry that fills the frame in any other way is not weighed either. A reader that is further behind still gets full frames.

`BenchmarkFramesForAReaderThatIsSlightlyBehind` makes the frames for 16 entries of 200 batches. It took 11.1 to 12.4 ms before, and 0.6 to 1.3 ms after, in three runs each. Such a reader now gets more frames. Their cost to the reader was not measured, and nor was the gain in a whole cell.
