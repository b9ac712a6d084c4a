package consensus

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/ballot"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
)

// This file judges disks, so that one that is full or hung keeps neither the lead nor old segments
// from the rest. A leader hands over when it can name a replica that would serve better. Whatever it
// cannot name, it steps down if it gets nowhere while a majority could go on without it.

const (
	slowWrite     = time.Second
	hungWrite     = 10 * time.Second
	handOverEvery = 5 * time.Second
	stuckLeader   = 2 * time.Second // with damage in its way
	// A leader that gets nowhere for this long, beyond what its followers' disks and links explain, steps down.
	leastPatience = 5 * time.Second
)

// headway is how a leader has been getting on. It outlives Raft's restarts.
type headway struct {
	// reached is a sum that rises with every entry that a follower stores or the App gets.
	reached uint64
	// reachedAt is when reached last changed, or when the leader last had no reason to expect it to.
	reachedAt time.Duration
	// resigned counts the times that this replica has stepped down, since another replica last led for long.
	resigned int
	// benchedTill is the time until which this replica leaves elections to the others.
	benchedTill time.Duration
}

// waited is how long the disk has had a write that it has not finished.
func (c *Core) waited() (longest time.Duration) {
	if c.running {
		longest = c.now.Boot - c.writing.began
	}
	if c.early {
		longest = max(longest, c.now.Boot-c.earlyAt)
	}
	return longest
}

// hung reports whether a write has taken far longer than even this disk's do.
func (c *Core) hung() bool { return c.waited() > max(hungWrite, slowerTimes*c.slowest) }

// stuck reports whether this replica can store no more entries for now.
func (c *Core) stuck() bool { return c.writeErr != nil || c.outOfBudget || c.hung() }

// able reports whether a peer is up, could lead, and can write.
func (p *peer) able() bool { return p != nil && p.Fit && !p.Stuck }

// cellSpace is what a majority that includes this replica can still store.
func (c *Core) cellSpace() int64 { return c.spaceUnder(c.state.ID, c.upkeep.Space()) }

// spaceUnder is what a majority can still store if it includes the replica with this id and space.
func (c *Core) spaceUnder(id uint64, space int64) int64 {
	others := make([]int64, 0, datadir.MaxVoters+1)
	for _, m := range c.members.Members {
		switch p := c.heard(m); {
		case m.ID == id || !c.members.Votes(m.ID):
		case m.ID == c.state.ID:
			others = append(others, c.upkeep.Space())
		case p != nil:
			others = append(others, p.Space)
		}
	}
	slices.Sort(others)
	if need := len(c.members.Voters) / 2; need > 0 && len(others) >= need {
		return min(space, others[len(others)-need])
	}
	return space
}

// roomier reports whether a peer would take events that this leader is about to turn away. Each
// replica has a reserve of its own, so space is counted in those.
func (c *Core) roomier(p *peer) bool {
	ours, theirs := c.cellSpace(), c.spaceUnder(p.id, p.Space)
	if c.upkeep.Space() < upkeep.LowSpace && p.Space > c.upkeep.Space()+upkeep.LowSpace {
		return true
	}
	return c.upkeep.Short(ours) && float64(theirs)/float64(p.Reserve) > float64(ours)/float64(c.app.Reserve())+1.0/upkeep.ReserveParts
}

// considerHandOver gives up the lead when another replica would serve better.
func (c *Core) considerHandOver() {
	if !c.isLeader {
		return
	}
	if c.blockedByDamage() && c.upkeep.Damage.Age() > stuckLeader {
		c.raiseTerm(c.state.Term + 1)
		return
	}
	suits, why := anyPeer, "the disk is full"
	switch {
	case c.stopping:
		why = "stopping"
	case c.writeErr != nil:
	case c.waited() > slowWrite+c.graceForWrite():
		why = "the disk is slow"
		suits = func(p *peer) bool {
			return c.slowerThan(p) && (c.progressOf(p.id).Match == c.last.Index || c.commit > c.durable)
		}
	case c.upkeep.Space() < upkeep.LowSpace || c.upkeep.Short(c.cellSpace()):
		suits = c.roomier
	case len(c.state.Charter.Earlier) > 0 && !c.givenUp.Keeping():
		why = "it has events that a recovery kept"
		suits = func(p *peer) bool { return p.WantsLead && c.progressOf(p.id).Match >= c.commit }
	default:
		return
	}
	if to, p := c.successor(suits); p != nil && (c.stopping || c.handOverWait.Due(c.now, handOverEvery)) {
		c.handOver(to, why)
	}
}

func anyPeer(*peer) bool { return true }

// successor returns the follower that has the most of the log, of those that are able and suit. But one that is nearly level goes
// before one to which far fewer hosts are connected, as after a restart: each of the others would need a handshake.
// None can have caught up with a leader that has yet to commit an entry.
func (c *Core) successor(suits func(*peer) bool) (best datadir.Member, report *peer) {
	const nearlyLevel = 4 // entries
	var most uint64
	for _, m := range c.members.Members {
		p := c.heard(m)
		if !p.able() || c.leading && !p.Settled || !suits(p) {
			continue
		}
		match := c.progressOf(m.ID).Match
		better := report == nil || match > most || match == most && p.Space > report.Space
		if report != nil && min(match, most)+nearlyLevel >= max(match, most) && ballot.FarFewer(min(p.Hosts, report.Hosts), max(p.Hosts, report.Hosts)) {
			better = p.Hosts > report.Hosts
		}
		if better {
			best, report, most = m, p, match
		}
	}
	return best, report
}

// patience doubles each time, so that a cell whose links are all thin still ends with a leader that waits.
func (c *Core) patience() time.Duration {
	others := c.distance() + c.ofMajority(func(p *peer) time.Duration { return p.WriteTime })
	return leastPatience<<min(c.resigned, 10) + 4*others
}

// considerResigning steps down if entries wait and get nowhere though heartbeats pass, as when large
// packets are lost or the disk's reads hang. Time in which this replica was paused does not count.
func (c *Core) considerResigning(paused bool) {
	if !c.isLeader {
		if c.leader != 0 && c.now.Boot-c.ledAt > 10*c.patience() {
			c.resigned = 0
		}
		return
	}
	reached := c.given().Index
	for _, id := range c.members.OtherVoters(c.state.ID) {
		reached += c.progressOf(id).Match
	}
	if paused || reached != c.reached || c.given().Index >= c.last.Index || !c.majorityWithout() {
		c.reached, c.reachedAt = reached, c.now.Boot
	}
	if waited := c.now.Boot - max(c.reachedAt, c.ledAt); waited > c.patience() {
		c.cfg.Log.Warn("stepping down: no entry has got any further, though the other replicas are up; check this one's disk and network", "for", waited)
		c.resigned, c.benchedTill = c.resigned+1, c.now.Boot+waited
		c.raiseTerm(c.state.Term + 1)
	}
}

// benched keeps a replica that has stepped down from winning again with its longer log.
func (c *Core) benched() bool { return c.now.Boot < c.benchedTill && c.majorityWithout() }

// wantsLead reports whether this replica has kept parts from a recovery, and nothing would make it hand the lead on again.
func (c *Core) wantsLead() bool {
	return c.givenUp.Keeping() && max(c.waited(), c.writeTime()) <= slowWrite && c.upkeep.Space() >= upkeep.LowSpace && !c.upkeep.Short(c.upkeep.Space())
}

// majorityWithout reports whether most voters are up, could lead and can write, not counting this replica.
func (c *Core) majorityWithout() bool {
	up := 0
	for _, id := range c.roster.OtherVoters(c.state.ID) {
		if m, _ := c.roster.ByID(id); c.heard(m).able() || c.muffled(m) {
			up++
		}
	}
	return up > len(c.roster.Voters)/2
}

// muffled reports whether a member answers heartbeats though its hellos do not arrive, as when large packets are lost. It is taken
// to be able. A replica that has stepped down sends no heartbeats, and so goes by the last that it sent.
func (c *Core) muffled(m datadir.Member) bool {
	p, asOf := c.peers[m.Addr], c.ledAt
	if c.isLeader {
		asOf = c.now.Boot
	}
	return p != nil && p.id == m.ID && c.heard(m) == nil && p.answeredAt > max(asOf-peerSilence, p.at)
}
