package consensus

import (
	"go.etcd.io/raft/v3"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// This file connects the Core to packages upkeep and chore.

// Damaged reports entries that could not be read, so that they are fetched from a peer.
func (c *Core) Damaged(d *seglog.DamageError) { c.upkeep.Damage.Note(d) }

// blockedByDamage reports whether an entry that has yet to be applied is unreadable.
func (c *Core) blockedByDamage() bool { return c.upkeep.Damage.After(c.applied.Index) }

func (c *Core) tickUpkeep() {
	c.upkeep.TickSpace()
	if c.raft != nil {
		c.givenUp.Tick(c.leading)
		c.upkeep.Tick()
	}
}

// takeCheckpoint captures the state. The function that it returns encodes it, and may run off the loop.
func (c *Core) takeCheckpoint() func() *datadir.Checkpoint {
	cp := &datadir.Checkpoint{At: datadir.Later(c.given(), c.restored), Members: c.members}
	encode := c.app.Snapshot()
	return func() *datadir.Checkpoint {
		cp.Data = encode()
		return cp
	}
}

// loop implements chore.Loop.
type loop struct{ core *Core }

func (l loop) Now() clock.Now                           { return l.core.now }
func (l loop) Start(run func() error, done func(error)) { l.core.start(run, done) }
func (l loop) Fail(err error)                           { l.core.fail(err) }

// tended implements upkeep.Replica.
type tended struct{ core *Core }

func (t tended) View() upkeep.View {
	c := t.core
	v := upkeep.View{
		State: &c.state, Running: c.raft != nil, Settled: c.settled,
		Applied: c.applied, Given: c.given(), Restored: c.restored, Last: c.last, Durable: c.durable,
		IsLeader: c.isLeader, HasLeader: c.leader != raft.None, Alone: c.alone(), LeaderSince: max(c.ledAt, c.listeningSince),
		DiskFull: c.writeErr != nil, Stuck: c.stuck(), MaxBytes: c.cfg.MaxBytes,
	}
	if leader := c.peers[c.addrOf(c.leader)]; leader != nil {
		v.LeaderFirst = leader.Base.Index + 1
	}
	return v
}

func (t tended) Peers() (up []upkeep.Peer) {
	for _, m := range t.core.roster.Members {
		if p := t.core.heard(m); p != nil {
			up = append(up, upkeep.Peer{Addr: m.Addr, Last: p.Last.Index, Stuck: p.Stuck})
		}
	}
	return up
}

func (t tended) TakeCheckpoint() func() *datadir.Checkpoint { return t.core.takeCheckpoint() }

func (t tended) AskForEntries(addr string, want upkeep.Span) {
	t.core.send(addr, &peermsg.Message{Kind: record.WantEntries, Span: want})
}

func (t tended) AskForAnchor(addr string, want upkeep.Span) {
	t.core.send(addr, &peermsg.Message{Kind: record.WantAnchor, Span: want})
}

func (t tended) RewriteState() { t.core.dirty = true }
