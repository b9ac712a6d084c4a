package consensus

import (
	"maps"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/lossy"
	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// This file connects the Core to package lossy.

const (
	// Hellos stall on a lossy link, so what a hello says of links counts for longer than peerSilence.
	linkReportLasts = 2 * time.Second
	// A leader is slow if an entry has waited this much longer for its commit than disks and distance explain.
	slowCommit = 500 * time.Millisecond
	// A replica that has given way leaves elections to the others for this long.
	giveWayFor = 5 * time.Second
	// probeBytes is sent at each tick, which makes about 250 packets a second.
	probeBytes = 8 << 10
)

// links is what a replica knows of its own links. It outlives Raft's restarts.
type links struct {
	meters map[string]lossy.Meter
	// measured sums up meters, and named has the lossy links among those. Both are replaced whole, since hellos and views share them.
	measured map[string]lossy.Link
	named    []cell.LossyLink
	// ownLoss is true while this replica has no majority on clean links.
	ownLoss bool
	judge   lossy.Judge
	// wantsProbes is true while this replica leads, and needs the followers to measure their links.
	wantsProbes bool
	// leftTerm is the last term in which this replica gave way.
	leftTerm uint64
}

// NoteTraffic takes what was sent to each address since the last call. The driver calls it every lossy.SampleEvery.
func (c *Core) NoteTraffic(sent map[string]lossy.Traffic, now clock.Now) {
	c.now = now
	l := &c.links
	meters, measured := map[string]lossy.Meter{}, map[string]lossy.Link{}
	for _, addr := range c.roster.Addrs() {
		if c.lately(addr) != nil { // all that goes to a dead machine is lost, through no fault of the link
			meter := l.meters[addr]
			meter.Note(sent[addr])
			meters[addr], measured[addr] = meter, meter.Link()
		}
	}
	l.meters, l.measured, l.named = meters, measured, nil
	for _, addr := range slices.Sorted(maps.Keys(measured)) {
		if loss := measured[addr].Loss(); loss > 0 {
			l.named = append(l.named, cell.LossyLink{From: c.cfg.Addr, To: addr, Loss: math.Round(loss*1000) / 1000})
		}
	}
	all := c.allLinks()
	l.ownLoss, l.wantsProbes = all.LossOf(c.cfg.Addr) > 0, false
	if c.leading {
		c.reviewLinks(all)
	}
}

// lately returns the last hello from an address, unless that is too old to tell of links.
func (c *Core) lately(addr string) *peer {
	if p := c.peers[addr]; p != nil && c.now.Boot-p.at < linkReportLasts {
		return p
	}
	return nil
}

func (c *Core) allLinks() lossy.Cell {
	all := lossy.Cell{Links: map[string]map[string]lossy.Link{c.cfg.Addr: c.links.measured}}
	for _, id := range c.roster.Voters {
		addr := c.addrOf(id)
		all.Voters = append(all.Voters, addr)
		if p := c.lately(addr); p != nil {
			all.Links[addr] = p.Links
		}
	}
	return all
}

func (c *Core) reviewLinks(all lossy.Cell) {
	lead := lossy.Lead{Addr: c.cfg.Addr, Hosts: c.hosts(), Slow: len(c.proposed) > 0 && c.now.Boot-c.proposed[0].at > slowCommit+c.commitTime()}
	for _, addr := range all.Voters {
		if p := c.lately(addr); p.able() && p.Settled && !p.Reluctant {
			lead.Successors = append(lead.Successors, addr)
		}
	}
	switch c.links.judge.Review(all, lead, c.now.Boot) {
	case lossy.Stay:
	case lossy.Probe:
		c.links.wantsProbes = true
	case lossy.GiveWay:
		c.cfg.Log.Warn("giving up the lead: this replica's links lose packets, and the other replicas reach each other well", "links", c.links.named)
		c.giveWay()
	}
}

// giveWay steps down within the term, so that the change of leader is one election. Raft's own hand-over would first bring the
// successor up to date, over the links that are too slow for that. Here the uncommitted entries are dropped, and hosts send them again.
func (c *Core) giveWay() {
	c.links.leftTerm, c.benchedTill = c.state.Term, c.now.Boot+giveWayFor
	stepDown(c.raft)
	c.drain()
}

// hearGivingWay starts the election if a hello says that the leader has given way.
func (c *Core) hearGivingWay(p *peer) {
	if c.leader == p.id && p.LeftTerm == c.state.Term {
		c.step(&pb.Message{Type: pb.MsgForgetLeader.Enum()})
		c.drain()
		c.campaignAt = c.now.Boot + helloEvery // by then the others have heard too, and have said where their logs end
	}
}

// probeLinks sends padding to the other followers while the leader asks for that. A link that is known to be lossy is spared the load.
func (c *Core) probeLinks() {
	if c.leader == raft.None || c.isLeader || !c.roster.Votes(c.state.ID) {
		return
	}
	if leader := c.lately(c.addrOf(c.leader)); leader == nil || !leader.WantsProbes {
		return
	}
	for _, id := range c.roster.OtherVoters(c.state.ID) {
		if addr := c.addrOf(id); id != c.leader && c.lately(addr) != nil && c.links.measured[addr].Loss() == 0 {
			c.send(addr, &peermsg.Message{Kind: record.Entries, Padding: probeBytes})
		}
	}
}

// ledIn reports whether m is an append or a heartbeat of the given term. Once their sender has given way, those that
// are still on the slow links must not keep the followers from electing another.
func ledIn(term uint64, m *pb.Message) bool {
	return m.GetTerm() == term && (m.GetType() == pb.MsgApp || m.GetType() == pb.MsgHeartbeat)
}
