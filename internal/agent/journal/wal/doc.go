// Package wal keeps a journal's events as durable records in segment files. It commits records, reads them back,
// rewrites closed segments and trims old ones. It knows nothing of clocks, ids, sandboxes, grants or the store.
//
// A Log holds no goroutine, clock or lock. Its methods must not overlap, except where Commit and Compaction say so.
//
// # Invariants
//
//  1. Log.Saved moves only after a sync, so no event can be read before it is durable.
//  2. A commit begins only after the commit before it has been synced. So a bad record is a torn tail only if no later
//     commit, no later segment and no Evidence covers it, and it has the shape of a torn write. Anything else is damage.
//  3. The segments of the present epoch account for every seq up to Saved. Events that are damaged, deleted or trimmed
//     show as holes, so no seq is ever given out twice, and no reader passes over a lost event unawares.
//  4. A rewrite or a compaction changes neither a segment's seqs nor its checksums, and replaces its file in one rename.
//  5. The log never deletes events by itself, and never calls its owner to make room. The owner asks for the Oldest
//     segment, makes durable whatever it has built from that segment's events, and then calls Trim.
//
// # Files
//
//	EPOCH-SEQ-SUM.seg   the records that follow that position; empty if they are borrowed, see Loan
//	room                zeros that reserve space for the names of borrowed segments
//
// A record is a 72-byte header and a block, with little-endian numbers:
//
//	 0 "PLJ", version    4 flags             8 count            12 block length
//	16 first seq        24 sum before       32 sum after        40 earliest time
//	48 floor, if blind  56 time of saving   64 block's CRC-32C  68 header's CRC-32C, salted
//
// In version 2 the block is followed by the seq after which the record's run began (8) and that run's id (8). The
// block's length and CRC cover those 16 bytes. The top half of the flags counts the block's sectors that hold only zeros.
package wal
