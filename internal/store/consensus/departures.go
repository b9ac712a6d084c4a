package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
)

// This file has each place where the Core relies on more than etcd's Raft promises. Each has a test
// of the bare library in departures_test.go, which must pass before the library is upgraded.

// notInMemory is Storage.Entries' answer while a job reads the entries from the disk. The library
// asks for at least one entry, but takes none as nothing to send or apply yet, and asks again.
func notInMemory() ([]*pb.Entry, error) { return nil, nil }

// promptToSend makes a leader send its next entries to a follower, once they are in memory. It
// poses as that follower's answer to a heartbeat. With no context, it confirms no query.
func promptToSend(follower, term uint64) *pb.Message {
	return &pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(follower), Term: new(term)}
}

// acknowledgeBase tells a leader, unasked, that this replica holds the entry before the leader's
// retained log. It stands in for a snapshot: the leader goes on from there with ordinary appends.
func acknowledgeBase(self, leader, term, base uint64) *pb.Message {
	return &pb.Message{Type: pb.MsgAppResp.Enum(), From: new(self), To: new(leader), Term: new(term), Index: new(base)}
}

// enterTerm moves a replica to a later term, as a follower with no leader and no vote. The library
// has no call for that, but takes the term of any message, and this one does nothing else.
func enterTerm(term uint64) *pb.Message {
	return &pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: new(term)}
}

// stepDown makes a leader a follower in the same term. The library has no call for that, but a leader
// steps down when a whole period of its clock passes with no answer from a majority.
func stepDown(leader *raft.RawNode) {
	for i := 0; i < 2*quorumTicks && leader.BasicStatus().RaftState == raft.StateLeader; i++ {
		leader.Tick()
	}
}

// waitsForSave reports whether a message that the library would send or take at once must wait for
// the writes that are under way.
//
// A candidate can win without its own vote. Killed before its term is saved, it could win the same
// term again with another log, so it counts no vote until then. It may ask meanwhile, so that it and
// its voters save at the same time, unless a crash could shorten the log that they vote for.
func (c *Core) waitsForSave(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgVote:
		return c.durable < c.last.Index
	case pb.MsgVoteResp:
		return m.GetTerm() == c.state.Term && c.savedTerm < c.state.Term
	}
	return false
}

// How far a leader's App may be ahead of its disk. Beyond that, the disk sets the pace.
const maxAheadBytes, maxAheadEntries = 16 << 20, maxProposed

// applyAhead gives the App a leader's own proposals that a majority has synced without it. Raft
// would hold them back until they are on this disk too, which makes every slow write here a slow
// commit. It stops at any other entry, such as a change of members.
func (c *Core) applyAhead() {
	for c.leading && c.writeErr == nil && !c.upkeep.Checkpoints.Due() && len(c.proposed) > 0 {
		p, unwritten := c.proposed[0], c.queued.bytes
		if c.writing != nil {
			unwritten += c.writing.bytes
		}
		if p.index > c.commit || p.index != c.given().Index+1 || unwritten > maxAheadBytes || p.index > c.applied.Index+maxAheadEntries {
			return
		}
		c.ahead = datadir.Position{Term: c.state.Term, Index: p.index}
		c.give(c.ahead, p.data)
	}
}
