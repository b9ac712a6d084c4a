package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/standin"
)

// This file connects the Core to package standin. To Raft a spare is a learner, and so is a voter while a spare stands in for it.

// sparesLevel is the level that spares need. A leader of level 1 would make every learner a voter.
const sparesLevel = 2

// CheckSpares refuses a spare in a cell whose level is too low.
func CheckSpares(level int) error {
	if level < sparesLevel {
		return cell.Errorf(cell.Level, "a spare replica needs level %d, and the cell is at level %d: run `plimsoll cell upgrade` first", sparesLevel, max(level, cell.FirstLevel))
	}
	return nil
}

// AddSpare moves towards having a spare at addr that has the log. Call it on the leader until it is not Unavailable.
func (c *Core) AddSpare(addr string) error {
	if err := c.checkAddition(addr); err != nil {
		return err
	}
	if err := CheckSpares(c.cellLevel()); err != nil {
		return err
	}
	if !slices.Contains(c.members.Addrs(), addr) {
		return c.invite(datadir.ChangeNote{Invite: addr, Spare: datadir.Spare{Addr: addr}})
	}
	if !c.members.IsSpare(addr) {
		return cell.Errorf(cell.Conflict, "%s is already one of the cell's ordinary replicas: to make it a spare, remove it first", addr)
	}
	if r := c.describe(addr); r.Up && r.Ready && !r.Lags {
		return nil
	}
	return c.stillAdding(addr)
}

// memberAt returns the voter or learner that has an address. Its id is zero if the address is only invited.
func (c *Core) memberAt(addr string) datadir.Member {
	m, _ := c.members.Find(func(m datadir.Member) bool { return m.Addr == addr })
	return m
}

func (c *Core) describe(addr string) standin.Replica {
	m := c.memberAt(addr)
	spare, isSpare := c.members.SpareAt(addr)
	r := standin.Replica{Addr: addr, Spare: isSpare, StandsInFor: spare.StandsInFor, Votes: c.members.Votes(m.ID), Up: m.ID == c.state.ID}
	p := c.heard(m)
	if p == nil {
		return r
	}
	r.Up, r.Ready = true, p.Settled && !p.Stuck
	if c.leading {
		r.Stored = c.progressOf(m.ID).Match
		r.Lags = r.Stored < c.recent
	}
	return r
}

// tendSpares times the voters' absences on every replica, and on the leader makes the swap that is due.
func (c *Core) tendSpares() {
	if c.raft == nil || len(c.members.Spares) == 0 {
		c.seats.Observe(nil, c.now.Boot)
		return
	}
	var replicas []standin.Replica
	for _, addr := range c.members.Addrs() {
		replicas = append(replicas, c.describe(addr))
	}
	c.seats.Observe(replicas, c.now.Boot)
	if swap, due := c.seats.Next(); due && c.mayChangeMembers() && !c.givenUp.Salvaging() {
		c.swap(swap)
	}
}

// swap changes both replicas in one joint change. Two single changes would pass through four voters, of whom a
// restart gate may overlook one, or through two. And the entry that ends a joint change tells a majority
// of the old voters who the new ones are, so a disk from before the swap learns of it at its gate.
func (c *Core) swap(s standin.Swap) {
	if s.Out == c.cfg.Addr {
		hasLog := func(p *peer) bool { return c.progressOf(p.id).Match >= c.commit }
		if to, p := c.successor(hasLog); p != nil && c.handOverWait.Due(c.now, handOverEvery) {
			c.handOver(to, "the voter that this spare stands in for is back")
		}
		return
	}
	note := datadir.ChangeNote{}
	if s.In == s.Seat {
		c.cfg.Log.Info("a voter has caught up, and takes its vote back from a spare", "voter", s.Seat, "spare", s.Out)
	} else {
		c.cfg.Log.Warn("a voter is out of service, and a spare votes in its place", "voter", s.Seat, "spare", s.In)
		note.Spare = datadir.Spare{Addr: s.In, StandsInFor: s.Seat}
	}
	changes := []*pb.ConfChangeSingle{single(pb.ConfChangeAddNode, c.memberAt(s.In).ID)}
	if s.Out != "" {
		changes = append(changes, single(pb.ConfChangeAddLearnerNode, c.memberAt(s.Out).ID))
	}
	c.changeMembers(note, changes...)
}

// idleSpare reports whether this replica is a spare that does not vote.
func (c *Core) idleSpare() bool { return c.members.IsSpare(c.cfg.Addr) && !c.members.Votes(c.state.ID) }

func (c *Core) spareStatuses() (spares []cell.SpareReplica) {
	for _, s := range c.roster.Spares {
		spares = append(spares, cell.SpareReplica{Replica: s.Addr, StandsInFor: s.StandsInFor})
	}
	return spares
}
