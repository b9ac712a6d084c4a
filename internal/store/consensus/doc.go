// Package consensus is one replica's part in its cell's Raft group: the log, elections,
// membership, the restart gate, checkpoints, repair and retention.
//
// A Core holds no goroutine, clock or socket. Its driver feeds it with Step, Tick and Finish from
// one loop, and after each batch of input carries out its Work. Disk access is in Jobs, which run
// off the loop, so that heartbeats never wait for a disk. Only a replica that starts over, and so
// takes no part meanwhile, uses the disk on the loop.
//
// The directory holds:
//
//	lock                          held while the replica runs
//	log/                          the entries; see package seglog
//	state.a, state.b              Raft id, cell, term, vote and fence
//	checkpoint.a, checkpoint.b    the App's state and the members at one index
//	fallback.a, fallback.b        the checkpoint that a peer's replaced, until the log has caught up
//	anchor.a, anchor.b            two earlier checkpoints, with one copy each, for a recovery that must go back
//	given-up.a, given-up.b        the App's note on the committed entries that such a recovery cut off
//	salvage-LIFE.N                what the App kept of those entries, until it has proposed that again
//	clock                         the kept time, for this boot; never synced
//
// The two copies of a file are overwritten and synced one after the other, so a crash or a flipped
// bit leaves one whole. They, the witness and every message are records, with big-endian integers:
//
//	version (1) | kind (1) | length of head (4) | length of body (4) | head | body | CRC-32C (4)
//
// A file's head is JSON, and only a checkpoint has a body. Message describes its own.
package consensus
