package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
)

const (
	helloEvery      = 100 * time.Millisecond
	peerSilence     = 500 * time.Millisecond // after this a peer counts as down
	strangerSilence = time.Minute            // after this one that is not a member is forgotten
	maxStrangers    = 32                     // peers that are remembered though they are not members
)

// peer is the last hello from an address.
type peer struct {
	peermsg.Hello
	id, run uint64
	blank   bool
	current bool // made after this replica started
	at      time.Duration
	trips   roundTrips
	// answeredAt is when it last answered a heartbeat, if it has since this hello.
	answeredAt time.Duration
}

func (c *Core) sameLife(m *peermsg.Message) bool {
	return m.Cell == c.state.Charter.Cell && m.Life == c.state.Charter.Life
}

// heard returns the report of a member that is up.
func (c *Core) heard(m datadir.Member) *peer {
	if p := c.peers[m.Addr]; p != nil && p.id == m.ID && !p.blank && p.current && c.now.Boot-p.at < peerSilence {
		return p
	}
	return nil
}

func (c *Core) addrOf(id uint64) string {
	if m, ok := c.roster.ByID(id); ok {
		return m.Addr
	}
	m, _ := c.members.ByID(id)
	return m.Addr
}

func (c *Core) greetAll() {
	known := c.roster.Addrs()
	for _, addr := range known {
		if addr != c.cfg.Addr && !c.removed() {
			c.greet(addr, false)
		}
	}
	maps.DeleteFunc(c.refusedLevels, func(addr string, _ int) bool { return !slices.Contains(known, addr) })
	maps.DeleteFunc(c.peers, func(addr string, p *peer) bool {
		return c.now.Boot-p.at > strangerSilence && !slices.Contains(known, addr)
	})
}

func (c *Core) greet(addr string, reply bool) {
	h := &peermsg.Hello{
		To: addr, Level: c.cfg.Level, Kept: c.clocks.keeper.Kept(), Disputed: c.clocksDisputed(),
		Charter: c.state.Charter, Roster: c.roster, Reply: reply, Wall: c.now.Wall, Space: c.upkeep.Space(),
		Term: c.state.Term, SavedTerm: c.savedTerm, Last: c.last, Base: c.upkeep.Base(), Changed: c.state.Changed,
		Settled: c.settled, Old: c.knownOld(), Stuck: c.stuck(), Fit: c.fit(), Replaying: c.replayingMembers(),
		Saving: c.saving(), WriteTime: c.writeTime(), Reserve: c.app.Reserve(), Stands: c.stands(), WantsLead: c.wantsLead(),
		Links: c.links.measured, LeftTerm: c.links.leftTerm, Hosts: c.hosts(), Reluctant: c.reluctant(), Stalls: c.delays.Typical(),
	}
	if h.Old {
		h.Committed = c.state.Fence.Committed
	}
	if h.Unconfirmed = c.unconfirmed(); c.upkeep.Origins.Recoverable() != c.last {
		h.Recoverable = new(c.upkeep.Origins.Recoverable())
	}
	if h.Sent = c.now.Boot; c.peers[addr] != nil {
		h.Echo = c.peers[addr].Sent + c.now.Boot - c.peers[addr].at
	}
	if c.gate != nil {
		h.WantTerm = c.gate.wantTerm
	}
	if c.isLeader {
		h.Leader, h.WantsProbes = true, c.links.wantsProbes
		if c.leading {
			h.Commit = c.commit
		}
		if p := c.peers[addr]; p != nil {
			h.Match = c.dir.At(c.progressOf(p.id).Match)
		}
	}
	c.send(addr, &peermsg.Message{Kind: record.Hello, Hello: h})
}

func (c *Core) onHello(m *peermsg.Message) {
	h, old := m.Hello, c.peers[m.From]
	if h.To != c.cfg.Addr {
		c.hearMisnamed(h.To)
		return
	}
	known := slices.Contains(c.roster.Addrs(), m.From)
	if m.Cell != 0 && !c.blank() && !c.sameLife(m) {
		c.hearOtherLife(m)
		return
	}
	if m.From == c.cfg.Addr || old == nil && !known && len(c.peers) >= maxStrangers || !c.admitsLevel(m) {
		return
	}
	p := &peer{Hello: *h, id: m.ID, run: m.Run, blank: m.Cell == 0, current: m.Echo == c.run, at: c.now.Boot}
	if !p.current && old != nil && old.id != p.id && c.heard(datadir.Member{ID: old.id, Addr: m.From}) != nil {
		return // another disk claims the address of one that is up, and has heard nothing that was sent there
	}
	c.hearClocks(p)
	fresh := old == nil || old.run != m.Run
	if !fresh && p.current {
		p.trips = old.trips.with(p.at - p.Echo)
	}
	if p.current || fresh || !old.current {
		c.peers[m.From] = p
	}
	if !p.blank && p.current {
		c.heed(m.From, p)
	}
	if c.change == nil && (fresh || !h.Reply && (!known || !p.current || c.removed())) {
		c.greet(m.From, true)
	}
}

// misnamed is the last address, other than its own, at which this replica was greeted.
type misnamed struct {
	addr string
	at   time.Duration
}

// hearMisnamed takes a hello that was meant for another address. It gets no answer, which would be
// taken for that of whoever really has the advertised one.
func (c *Core) hearMisnamed(addr string) {
	if !c.isMisnamed() {
		c.cfg.Log.Error("another replica reaches this one at an address that it does not advertise; check --advertise", "reached_at", addr, "advertised", c.cfg.Addr)
	}
	c.misnamed = misnamed{addr, c.now.Boot}
}

func (c *Core) isMisnamed() bool {
	return c.misnamed.addr != "" && c.now.Boot-c.misnamed.at < strangerSilence
}

// heed acts on a report from a replica of the cell.
func (c *Core) heed(addr string, p *peer) {
	if c.blank() {
		if _, ok := p.Roster.ByID(c.state.ID); ok {
			c.join(p.Charter, p.Roster)
		}
		return
	}
	c.learnRoster(p.Roster)
	if p.Stands {
		c.hearConfirmed()
	}
	if c.state.Fence.Committed.Before(p.Committed) {
		c.state.Fence.Committed, c.dirty = p.Committed, true
	}
	if c.removed() {
		if slices.Contains(c.roster.Addrs(), c.cfg.Addr) {
			c.cfg.Log.Warn("the cell has dropped this disk's id and wants the address: joining as an empty replica")
			c.restart(func() error { return nil })
			c.becomeBlank()
		}
		return
	}
	if _, ok := c.roster.ByID(p.id); ok && p.WantTerm > c.state.Term {
		led := c.isLeader
		c.raiseTerm(p.WantTerm)
		if led {
			c.campaignAt = c.now.Boot + TickEvery // by then the others have been asked too
		}
	}
	if _, ok := c.roster.ByID(p.id); ok && c.leader == 0 {
		c.raiseTerm(p.SavedTerm) // a fence drops requests for votes, so no refusal would tell of this term
	}
	c.hearGivingWay(p)
	if c.raft == nil {
		c.wantCheckpoint(addr)
	} else if c.now.Boot-c.ledAt > leaderlessFor && c.unawareOf(p.Changed) {
		// This replica may have the longest log, and yet be unable to win with the members before the change.
		c.learnCommitted(p.Changed)
	} else if p.Leader && p.Term == c.state.Term && c.gate == nil {
		c.heedLeader(addr, p)
	}
}

// heedLeader does the work of Raft's snapshots. A follower that is behind the leader's retained
// log takes a checkpoint and then acknowledges the log's base, and Raft copies all the rest.
func (c *Core) heedLeader(addr string, p *peer) {
	if c.settleAt == 0 {
		c.settleAt = p.Commit
		c.settle()
	}
	unrepairable := slices.ContainsFunc(c.upkeep.Damage.Spans(), func(d upkeep.Span) bool { return d.To > c.applied.Index && d.From <= p.Base.Index })
	switch {
	case !c.holds(p.Base) && (c.last.Index < p.Base.Index || c.durable >= p.Base.Index), unrepairable:
		c.wantCheckpoint(addr)
	case c.holds(p.Base) && p.Match.Index < p.Base.Index:
		c.deliver(acknowledgeBase(c.state.ID, p.id, p.Term, p.Base.Index))
	}
}

// roundTrip is the time through this replica's loop and network to the nearest peer's and back,
// with no disk in it. It is zero if no peer is up.
func (c *Core) roundTrip() (least time.Duration) {
	for _, m := range c.members.Members {
		if p := c.heard(m); p != nil && p.at > p.Echo && (least == 0 || p.at-p.Echo < least) {
			least = p.at - p.Echo
		}
	}
	return least
}

// majorityUp reports whether most voters are up and could lead.
func (c *Core) majorityUp() bool {
	up := 0
	for _, m := range c.roster.Members {
		p := c.heard(m)
		if m.ID == c.state.ID && c.fit() || p != nil && p.Fit {
			up++
		}
	}
	return up > len(c.roster.Voters)/2
}
