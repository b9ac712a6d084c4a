// Package consensus is one replica's part in its cell's Raft group: writing the log, elections, membership, the restart gate,
// copying from peers, and beginning a new life. It hands the rest to packages beside it:
//
//	datadir      the replica's files, and the types that are stored in them
//	record       the framing of those files and of messages
//	peermsg      the messages between replicas
//	raftlog      runs of entries in memory, and their encoding
//	restartgate  the rule of the restart gate
//	upkeep       checkpoints, retention, repair, and the states to which a recovery can go back
//	givenup      the committed entries that a recovery cuts off
//	standin      when a spare replica gets a dead voter's vote, and gives it back
//	lossy        which links lose packets, and whether the leader should give way
//	ballot       how long to wait for a silent leader, and who campaigns first
//
// A Core holds no goroutine, clock or socket. Its driver feeds it with Step, Tick and Finish from one loop, and after each
// batch of input carries out its Work. The invariants are:
//
//  1. The App gets an entry only once a majority has synced it. The leader need not be part of that majority.
//  2. No vote or acknowledgement leaves a replica before the write that it speaks of has been synced.
//  3. A replica whose disk may be old takes no part in Raft until it has passed the restart gate. It then votes for no log that is
//     behind its fence. A replica with an empty disk takes a new id.
//  4. A barrier passes only after a majority has confirmed the leader, so a leader that wakes from a pause gives no stale answer.
//  5. Disk access is in Jobs, which run off the loop, so that heartbeats never wait for a disk. Only a replica that starts over,
//     or that decides on a recovery, uses the disk on the loop.
//  6. A recovery keeps only entries that the survivor knows to have been committed. Replicas of different lives exchange only hellos.
package consensus
