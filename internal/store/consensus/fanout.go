package consensus

import (
	"bytes"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/store/fanout"
	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// This file keeps out of appends the blocks that followers have had from hosts: see package fanout.
// Raft sees only whole entries, at both ends.

// CopyCounts says what has become of the copies that hosts have sent to a replica.
type CopyCounts struct {
	KeptBytes, UsedBytes int64
	Misses               int64 // appends that were dropped for want of a block
}

type copying struct {
	cache  fanout.Cache
	counts CopyCounts
	board  *fanout.Board // while leading
}

// KeepCopy takes a block that a host has also sent to the leader.
func (c *Core) KeepCopy(b fanout.Block, now clock.Now) {
	c.now = now
	c.copying.cache.Put(b, now.Boot)
	c.copying.counts.KeptBytes += int64(len(b.Data))
}

// CopyCounts counts from the start of the process.
func (c *Core) CopyCounts() CopyCounts { return c.copying.counts }

func (c *Core) reportCopies() {
	news := c.copying.cache.TakeNews()
	if len(news.Kept)+len(news.Dropped) == 0 || c.isLeader {
		return
	}
	if leader := c.addrOf(c.leader); leader != "" {
		c.send(leader, &peermsg.Message{Kind: record.Copies, News: news})
	}
}

func (c *Core) onCopies(m *peermsg.Message) {
	if c.leading {
		c.copying.board.Reported(m.From, m.News, c.now.Boot)
	}
}

func (c *Core) tickCopies() {
	c.copying.cache.Trim(c.now.Boot)
	if !c.leading {
		return
	}
	var up []fanout.Follower
	for _, m := range c.members.Members {
		if m.ID != c.state.ID && c.heard(m) != nil {
			up = append(up, fanout.Follower{Addr: m.Addr, Match: c.progressOf(m.ID).Match})
		}
	}
	c.copying.board.Review(up, c.commit, c.now.Boot)
}

// abridge wraps one of Raft's messages. Encode leaves out the blocks that the recipient holds.
func (c *Core) abridge(addr string, m *pb.Message) *peermsg.Message {
	out := &peermsg.Message{Kind: record.Raft, Raft: m}
	for _, e := range m.Entries {
		if !c.leading || e.GetTerm() != c.state.Term {
			continue
		}
		if pieces := c.copying.board.Omit(addr, e.GetIndex()); len(pieces) > 0 {
			out.Omit = append(out.Omit, peermsg.Omission{Index: e.GetIndex(), Pieces: pieces})
		}
	}
	return out
}

// restore makes a decoded append whole. If it cannot, the append must be dropped.
func (c *Core) restore(m *peermsg.Message) bool {
	for _, o := range m.Omitted {
		at := slices.IndexFunc(m.Raft.Entries, func(e *pb.Entry) bool { return e.GetIndex() == o.Index })
		if at < 0 {
			return false
		}
		e := m.Raft.Entries[at]
		parts, ok := c.copying.cache.Rebuild(e.Data, o.Pieces)
		whole := bytes.Join(parts, nil)
		if !ok || crc.Of(whole) != o.Sum {
			c.copying.counts.Misses++
			return false
		}
		c.copying.counts.UsedBytes += int64(len(whole) - len(e.Data))
		e.Data = whole
	}
	m.Omitted = nil
	return true
}
