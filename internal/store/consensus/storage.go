package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/larchpoint/plimsoll/internal/store/raftlog"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

const maxFetched = 6 // runs of up to maxMessageBytes, held or being read

// storage is the log as Raft reads it, which must neither block nor fail. So Entries answers from
// memory only. On a miss, a job fetches them.
type storage struct {
	core      *Core
	tail      []*pb.Entry // the newest that were written
	tailBytes int
	fetched   [][]*pb.Entry // oldest fetch first
	fetching  []uint64      // first indexes
	cuts      int           // counts replaced suffixes, which make a running fetch worthless
}

func (s *storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	c := s.core
	return &pb.HardState{Term: new(c.state.Term), Vote: new(c.state.Vote), Commit: new(c.commit)}, c.members.ConfState(), nil
}

func (s *storage) FirstIndex() (uint64, error) { return s.core.dir.Log.FirstIndex(), nil }
func (s *storage) LastIndex() (uint64, error)  { return s.core.dir.Log.LastIndex(), nil }

// Snapshot never has one: a follower that is behind the retained log asks for a checkpoint itself.
func (s *storage) Snapshot() (*pb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

func (s *storage) Term(index uint64) (uint64, error) {
	term, err := s.core.dir.Log.Term(index)
	switch {
	case errors.Is(err, seglog.ErrCompacted):
		return 0, raft.ErrCompacted
	case err != nil:
		return 0, raft.ErrUnavailable
	}
	return term, nil
}

func (s *storage) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	run := s.tail
	for i := 0; !raftlog.Covers(run, lo) && i < len(s.fetched); i++ {
		run = s.fetched[i]
	}
	if !raftlog.Covers(run, lo) {
		s.fetch(lo, hi)
		return notInMemory()
	}
	run = run[lo-run[0].GetIndex():]
	n, size := 1, uint64(len(run[0].Data))
	for ; n < len(run) && lo+uint64(n) < hi; n++ {
		if size += raftlog.HeadBytes + uint64(len(run[n].Data)); size > maxBytes {
			break
		}
	}
	return slices.Clone(run[:n]), nil
}

func (s *storage) remember(entries []*pb.Entry) {
	want := len(s.tail) + len(entries)
	s.tail, s.tailBytes = raftlog.Extend(s.tail, entries), s.tailBytes+raftlog.DataBytes(entries)
	if len(s.tail) != want {
		s.tailBytes = raftlog.DataBytes(s.tail)
	}
	for len(s.tail) > raftlog.MaxTailEntries || s.tailBytes > raftlog.MaxTailBytes {
		s.tailBytes -= len(s.tail[0].Data)
		s.tail[0], s.tail = nil, s.tail[1:]
	}
}

func (s *storage) forgetFetched() {
	s.fetched = nil
	s.cuts++
}

func (s *storage) fetch(lo, hi uint64) {
	c, cuts := s.core, s.cuts
	if slices.Contains(s.fetching, lo) || len(s.fetching) >= maxFetched || c.upkeep.Damage.Has(lo) {
		return
	}
	s.fetching = append(s.fetching, lo)
	var run []*pb.Entry
	c.start(func() error {
		entries, err := c.dir.Log.Read(lo, min(hi, lo+raftlog.MaxTailEntries), maxMessageBytes)
		run = raftlog.ToRaft(entries)
		return err
	}, func(err error) {
		s.fetching = slices.DeleteFunc(s.fetching, func(index uint64) bool { return index == lo })
		if c.raft == nil || cuts != s.cuts {
			return
		}
		if err != nil {
			c.upkeep.Damage.ReadFailed(err)
			return
		}
		s.fetched = append(slices.Delete(s.fetched, 0, max(0, len(s.fetched)+1-maxFetched)), run)
		c.resumeAppends(lo)
	})
}

// resumeAppends has a leader send to the followers that waited for an entry, for as long as it
// has entries at hand. Raft sends one message for each answer to a heartbeat.
func (c *Core) resumeAppends(index uint64) {
	for _, m := range c.members.Members {
		if !c.isLeader || m.ID == c.state.ID || c.heard(m) == nil || c.progressOf(m.ID).Next != index {
			continue
		}
		for next := uint64(0); next != c.progressOf(m.ID).Next; {
			next = c.progressOf(m.ID).Next
			c.step(promptToSend(m.ID, c.state.Term))
		}
	}
}

// lightenProbe takes the entries out of a large append that only looks for the end of a follower's log. Raft repeats a probe at each
// heartbeat until it is answered, so on a link that takes longer than that, the copies would queue without end.
func (c *Core) lightenProbe(m *pb.Message) {
	const probeBytes = 16 << 10
	if m.GetType() == pb.MsgApp && raftlog.DataBytes(m.Entries) > probeBytes && c.progressOf(m.GetTo()).State == tracker.StateProbe {
		m.Entries = nil
	}
}

func (c *Core) progressOf(id uint64) (found tracker.Progress) {
	c.raft.WithProgress(func(other uint64, _ raft.ProgressType, p tracker.Progress) {
		if other == id {
			found = p
		}
	})
	return found
}

// raftLogger passes on what Raft finds wrong. The Core logs changes of leader and members itself.
type raftLogger struct{ log *slog.Logger }

func (raftLogger) Debug(...any)          {}
func (raftLogger) Debugf(string, ...any) {}
func (raftLogger) Info(...any)           {}
func (raftLogger) Infof(string, ...any)  {}
func (l raftLogger) Warning(v ...any)    { l.Warningf("%s", fmt.Sprint(v...)) }
func (l raftLogger) Warningf(format string, v ...any) {
	l.log.Warn("raft: " + fmt.Sprintf(format, v...))
}
func (l raftLogger) Error(v ...any) { l.Errorf("%s", fmt.Sprint(v...)) }
func (l raftLogger) Errorf(format string, v ...any) {
	l.log.Error("raft: " + fmt.Sprintf(format, v...))
}
func (l raftLogger) Fatal(v ...any)                 { l.Panic(v...) }
func (l raftLogger) Fatalf(format string, v ...any) { l.Panicf(format, v...) }
func (raftLogger) Panic(v ...any)                   { panic("raft: " + fmt.Sprint(v...)) }
func (raftLogger) Panicf(format string, v ...any)   { panic("raft: " + fmt.Sprintf(format, v...)) }

// Read returns entries as seglog.Log.Sift does, from memory if it can. The caller must know that
// those before hi have been applied, and must not change their data. It is safe off the loop.
func (c *Core) Read(lo, hi uint64, maxBytes int, sieve seglog.Sieve) ([]seglog.Entry, error) {
	if entries := c.newest.Read(lo, hi, maxBytes); entries != nil && lo >= c.dir.Log.FirstIndex() {
		return entries, nil
	}
	return c.dir.Log.Sift(lo, hi, maxBytes, sieve)
}
