package consensus

import (
	"log/slog"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/internal/store/raftlog"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// bare is replica 1 of three, on the library alone. It starts in term 1, with entries 11 and 12
// after a base of 10. The test plays the other two.
type bare struct {
	*testing.T
	*raft.MemoryStorage
	node    *raft.RawNode
	cold    bool          // no entry is in memory
	stalled bool          // the disk writes nothing
	writes  []*pb.Message // that wait for the disk
	applied []uint64
	reads   int // queries confirmed
}

func newBare(t *testing.T) *bare {
	b := &bare{T: t, MemoryStorage: raft.NewMemoryStorage()}
	base := &pb.SnapshotMetadata{Index: new(uint64(10)), Term: new(uint64(1)), ConfState: &pb.ConfState{Voters: []uint64{1, 2, 3}}}
	testkit.Check(t, b.ApplySnapshot(&pb.Snapshot{Metadata: base}))
	testkit.Check(t, b.Append([]*pb.Entry{{Index: new(uint64(11)), Term: new(uint64(1))}, {Index: new(uint64(12)), Term: new(uint64(1))}}))
	testkit.Check(t, b.SetHardState(&pb.HardState{Term: new(uint64(1)), Commit: new(uint64(10))}))
	b.node = testkit.Must(raft.NewRawNode(&raft.Config{
		ID: 1, Storage: b, Applied: 10, Logger: raftLogger{slog.New(slog.DiscardHandler)}, HeartbeatTick: heartbeatTicks, ElectionTick: quorumTicks,
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: maxInFlight, AsyncStorageWrites: true, CheckQuorum: true, PreVote: true,
	}))
	return b
}

func (b *bare) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	if b.cold {
		return notInMemory()
	}
	return b.MemoryStorage.Entries(lo, hi, maxBytes)
}

func (b *bare) Snapshot() (*pb.Snapshot, error) { return new(storage).Snapshot() }

// step feeds the library, does its local work, and returns what it sends to its peers.
func (b *bare) step(inbox ...*pb.Message) (sent []*pb.Message) {
	for more := true; more; more = len(inbox) > 0 {
		for _, m := range inbox {
			if m.GetTo() == 2 || m.GetTo() == 3 {
				sent = append(sent, m)
			} else {
				testkit.Check(b, b.node.Step(m))
			}
		}
		inbox = nil
		ready := b.node.Ready()
		b.reads += len(ready.ReadStates)
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				b.writes = append(b.writes, m)
			case raft.LocalApplyThread:
				for _, e := range m.Entries {
					b.applied = append(b.applied, e.GetIndex())
				}
				inbox = append(inbox, m.Responses...)
			default:
				inbox = append(inbox, m)
			}
		}
		for ; len(b.writes) > 0 && !b.stalled; b.writes = b.writes[1:] {
			testkit.Check(b, b.Append(b.writes[0].Entries))
			inbox = append(inbox, b.writes[0].Responses...)
		}
	}
	return sent
}

// answer is a peer's message in term 2.
func answer(kind pb.MessageType, from, index uint64) *pb.Message {
	return &pb.Message{Type: kind.Enum(), From: new(from), To: new(uint64(1)), Term: new(uint64(2)), Index: new(index)}
}

// preVote wins the round before the election.
func (b *bare) preVote() {
	testkit.Check(b, b.node.Campaign())
	b.step()
	testkit.Check(b, b.node.Step(answer(pb.MsgPreVoteResp, 2, 0)))
}

// lead wins term 2, which begins with entry 13.
func (b *bare) lead() {
	b.preVote()
	b.step()
	b.step(answer(pb.MsgVoteResp, 2, 0))
	b.want("a leader", b.node.BasicStatus().RaftState == raft.StateLeader)
}

func (b *bare) want(what string, holds bool) {
	b.Helper()
	if !holds {
		b.Fatalf("want %s; the status is %v, and %v is applied", what, b.node.Status(), b.applied)
	}
}

// carries reports whether one of the messages takes an entry to a follower.
func carries(sent []*pb.Message, follower, index uint64) bool {
	return slices.ContainsFunc(sent, func(m *pb.Message) bool { return m.GetTo() == follower && raftlog.Covers(m.Entries, index) })
}

// behind is a follower's refusal of entry 13, with the last index that it has.
func behind(follower, last uint64) *pb.Message {
	m := answer(pb.MsgAppResp, follower, 12)
	m.Reject, m.RejectHint, m.LogTerm = new(true), new(last), new(uint64(1))
	return m
}

func TestTheLibraryAppliesEntriesOnceTheyAreInMemory(t *testing.T) {
	b := newBare(t)
	b.lead()
	b.cold = true
	b.step(answer(pb.MsgAppResp, 2, 13))
	b.want("a commit and nothing applied", b.node.BasicStatus().GetCommit() == 13 && len(b.applied) == 0 && b.node.HasReady())
	b.cold = false
	b.step()
	b.want("all applied in order", slices.Equal(b.applied, []uint64{11, 12, 13}))
}

func TestTheLibrarySendsEntriesWhenPromptedAndConfirmsNoQuery(t *testing.T) {
	b := newBare(t)
	b.lead()
	b.step(answer(pb.MsgAppResp, 2, 13))
	b.cold = true
	b.want("nothing sent", !carries(b.step(behind(3, 10)), 3, 11))
	b.cold = false
	b.node.ReadIndex([]byte("query"))
	b.want("the entries sent", carries(b.step(promptToSend(3, 2)), 3, 11))
	b.want("the query unconfirmed", b.reads == 0)
}

func TestTheLibraryGoesOnFromAnAcknowledgedBase(t *testing.T) {
	b := newBare(t)
	b.lead()
	b.want("nothing sent", !carries(b.step(behind(3, 4)), 3, 11))
	b.want("the retained log sent", carries(b.step(acknowledgeBase(3, 1, 2, 10)), 3, 11))
	b.want("no new commit", b.node.BasicStatus().GetCommit() == 10)
}

func TestTheLibraryEntersATermWithNoVoteAndNoLeader(t *testing.T) {
	b := newBare(t)
	b.lead()
	for _, term := range []uint64{5, 9} { // as a leader, and then as a follower
		sent := b.step(enterTerm(term))
		s := b.node.BasicStatus()
		b.want("a follower", s.RaftState == raft.StateFollower && s.GetTerm() == term && s.GetVote() == 0 && s.Lead == 0 && len(sent) == 0)
	}
}

func TestTheLibraryAsksForVotesAndWinsBeforeItsTermIsSaved(t *testing.T) {
	b := newBare(t)
	b.preVote()
	b.stalled = true
	sent := b.step()
	b.want("two requests for votes", len(sent) == 2 && sent[0].GetType() == pb.MsgVote && sent[1].GetType() == pb.MsgVote)
	b.step(answer(pb.MsgVoteResp, 2, 0), answer(pb.MsgVoteResp, 3, 0))
	b.want("a leader", b.node.BasicStatus().RaftState == raft.StateLeader)
}

// applyAhead needs the commit to be known early, and passes over the entry when it comes again.
func TestTheLibraryCommitsWithoutTheLeadersDiskAndAppliesLater(t *testing.T) {
	b := newBare(t)
	b.lead()
	b.step(answer(pb.MsgAppResp, 2, 13), answer(pb.MsgAppResp, 3, 13))
	b.stalled = true
	testkit.Check(t, b.node.Propose([]byte("entry")))
	b.step()
	b.step(answer(pb.MsgAppResp, 2, 14), answer(pb.MsgAppResp, 3, 14))
	b.want("a commit that is not applied", b.node.BasicStatus().GetCommit() == 14 && !slices.Contains(b.applied, 14))
	b.stalled = false
	b.step()
	b.want("each entry applied once", slices.Equal(b.applied, []uint64{11, 12, 13, 14}))
}

func TestALeaderThatIsTickedWithNoAnswersStepsDownInItsTerm(t *testing.T) {
	b := newBare(t)
	b.lead()
	b.step(answer(pb.MsgHeartbeatResp, 2, 0))
	stepDown(b.node)
	status := b.node.BasicStatus()
	b.want("a follower in term 2", status.RaftState == raft.StateFollower && status.GetTerm() == 2)
}

func TestAPromptToSendKeepsALeaderFromSteppingDown(t *testing.T) {
	b := newBare(t)
	b.lead()
	for range 3 * quorumTicks {
		b.step(promptToSend(2, 2))
		b.node.Tick()
	}
	b.want("a leader", b.node.BasicStatus().RaftState == raft.StateLeader)
}
