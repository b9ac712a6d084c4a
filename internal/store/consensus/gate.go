package consensus

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
)

// gatePatience is how long a replica that has enough reports waits for the rest, since passing
// without them costs an election.
const gatePatience = time.Second

// gate keeps a replica out of Raft until it is safe to take part with a disk that may be old,
// and so may have forgotten votes and acknowledgements. It needs reports, made after this start,
// from enough peers that every majority it was ever part of includes one of them.
type gate struct {
	since    time.Duration
	known    fence  // what the witness says the disk once held
	wantTerm uint64 // if set, only peers that have saved this term count
	vouched  bool
}

// fence stands in for whatever an old disk has forgotten.
type fence struct {
	Term      uint64   // counts as voted in
	Reported  position // the most current log of the peers
	Witnessed position // the end of this log, if the witness saw more than the disk has
}

// admits reports whether a candidate, which may be this replica, can have its vote.
func (f fence) admits(term uint64, last position) bool {
	return term > f.Term && !last.before(f.Reported) && !last.before(f.Witnessed)
}

func (c *Core) consultWitness() {
	w := c.files.readWitness()
	c.gate = &gate{since: c.now.Boot}
	switch {
	case w.ID != c.state.ID || w.Boot != c.cfg.BootID || w.Boot == "":
	case w.Serial > c.state.Serial || w.Term > c.state.Term || c.files.last().before(w.Last):
		c.cfg.Log.Error("the disk is older than what this replica has acknowledged", "has", c.files.last().Index, "had", w.Last.Index)
		c.gate.known = fence{Term: w.Term, Witnessed: w.Last}
		c.state.Serial = max(c.state.Serial, w.Serial)
	case !c.state.InDoubt && w.Line == c.state.Line:
		c.gate = nil
	}
}

// reports returns the other voters that have reported from at least the given term, and the rest.
func (c *Core) reports(term uint64) (reported []*peer, missing []member) {
	for _, m := range c.roster.Members {
		if m.ID == c.state.ID || !c.roster.votes(m.ID) {
			continue
		}
		if p := c.peers[m.Addr]; p != nil && p.id == m.ID && p.current && !p.blank && p.SavedTerm >= term {
			reported = append(reported, p)
		} else {
			missing = append(missing, m)
		}
	}
	return reported, missing
}

// covered reports whether no majority can be formed of this replica and the missing ones alone.
func (c *Core) covered(missing []member) bool {
	for _, voters := range [][]uint64{c.roster.Voters, c.roster.Outgoing} {
		unknown := 0
		for _, id := range voters {
			if id == c.state.ID || slices.ContainsFunc(missing, func(m member) bool { return m.ID == id }) {
				unknown++
			}
		}
		if unknown > len(voters)/2 && !slices.Equal(voters, []uint64{c.state.ID}) {
			return false
		}
	}
	return true
}

// alone reports whether this replica is the only voter that it knows of.
func (c *Core) alone() bool { return slices.Equal(c.roster.Voters, []uint64{c.state.ID}) }

// newcomers returns the learners and invited replicas that a lone voter has not heard from. If its
// disk is old, they may have become a majority without it.
func (c *Core) newcomers() []string {
	return slices.DeleteFunc(c.roster.addrs(), func(addr string) bool {
		p := c.peers[addr]
		return !c.alone() || addr == c.cfg.Addr || p != nil && p.current
	})
}

func (c *Core) tickGate() {
	g := c.gate
	if g == nil {
		c.lowerFence()
		return
	}
	if c.blank() || c.removed() || c.roster.Index < c.state.Joined || c.roster.Index < c.state.Changed.Index && len(c.damage) == 0 && c.applied.Index < c.commit {
		return
	}
	reported, missing := c.reports(g.wantTerm)
	if g.vouched {
		if slices.ContainsFunc(missing, func(m member) bool { return c.heard(m) != nil }) {
			return
		}
	} else if !c.covered(missing) || len(c.newcomers()) > 0 {
		return
	} else if c.alone() && c.now.Boot-g.since < gatePatience {
		return // replicas that were added since the disk was current would greet it by then
	}
	f := fence{
		Term:      max(c.state.Term, g.known.Term, g.wantTerm),
		Witnessed: later(c.state.Fence.Witnessed, g.known.Witnessed),
	}
	miscounted := false
	for _, p := range reported {
		f.Term, f.Reported = max(f.Term, p.Term), later(f.Reported, p.Last)
		miscounted = miscounted || p.Leader && !c.holds(p.Match)
	}
	// A leader that counts entries which this disk lacks, or a leader or candidate among the
	// missing, could still complete a majority with something that this replica has forgotten.
	// Once the reporters have moved to a new term, none can.
	if g.wantTerm == 0 && (miscounted || len(missing) > 0) {
		if miscounted || c.now.Boot-g.since >= gatePatience {
			g.wantTerm, c.helloTimer = f.Term+1, 0
		}
		return
	}
	c.cfg.Log.Info("passed the restart gate", "reports", len(reported), "vouched", g.vouched, "term", f.Term, "must_reach", f.Reported.Index)
	c.raiseTerm(f.Term)
	c.gate, c.state.Fence, c.state.Line, c.dirty = nil, f, c.newID(), true
	c.resetElection()
}

// lowerFence gives up on entries that the peers no longer have. They cannot have been committed,
// and waiting for them could leave the cell with no leader. If a peer is known to have lost
// entries too, that no longer follows.
func (c *Core) lowerFence() {
	f := &c.state.Fence
	if f.admits(f.Term+1, c.last) || c.roster.Index < c.state.Joined {
		return
	}
	reported, missing := c.reports(f.Term)
	if len(reported) == 0 || !c.covered(missing) || slices.ContainsFunc(reported, func(p *peer) bool { return p.Old }) && c.knownOld() {
		return
	}
	var best position
	for _, p := range reported {
		best = later(best, p.Last)
	}
	if best.before(f.Reported) {
		f.Reported, c.dirty = best, true
	}
	if best.before(f.Witnessed) {
		f.Witnessed, c.dirty = best, true
	}
}

// knownOld reports whether the log lacks entries that the witness saw it acknowledge.
func (c *Core) knownOld() bool {
	return c.last.before(c.state.Fence.Witnessed) || c.gate != nil && c.last.before(c.gate.known.Witnessed)
}

// Vouch takes an operator's word that the disk is current, in place of the missing reports.
func (c *Core) Vouch() error {
	if c.blank() {
		return cell.Errorf(cell.Conflict, "%s is empty, so there is no disk to vouch for", c.cfg.Addr)
	}
	if c.knownOld() {
		return cell.Errorf(cell.Conflict, "cannot vouch for %s: %s", c.cfg.Addr, c.obstacle())
	}
	c.cfg.Log.Warn("an operator vouches for this disk")
	if c.gate != nil {
		c.gate.vouched = true
	}
	c.state.Fence.Reported, c.dirty = position{}, true
	return nil
}
