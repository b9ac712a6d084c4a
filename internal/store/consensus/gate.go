package consensus

import (
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/restartgate"
)

// gate keeps a replica out of Raft until it is safe to take part with a disk that may be old.
// The rule is in decide.
type gate struct {
	since    time.Duration
	term     uint64 // that the witness says the disk once held
	wantTerm uint64 // if set, only peers that have saved this term count
	vouched  bool
}

func (c *Core) consultWitness(w datadir.Witness) {
	c.gate = &gate{since: c.now.Boot}
	if w.ID != c.state.ID || w.Boot != c.cfg.BootID || w.Boot == "" {
		return
	}
	f := &c.state.Fence
	if w.Life == c.state.Charter.Life {
		f.Committed = datadir.Later(f.Committed, w.Committed)
	}
	switch {
	case w.Serial > c.state.Serial || w.Term > c.state.Term || c.dir.Last().Before(w.Last):
		c.cfg.Log.Error("the disk is older than what this replica has acknowledged", "has", c.dir.Last().Index, "had", w.Last.Index)
		c.gate.term, f.Witnessed, c.dirty = w.Term, datadir.Later(f.Witnessed, w.Last), true // saved, to outlive a reboot
		c.state.Serial = max(c.state.Serial, w.Serial)
	case !c.state.InDoubt && w.Line == c.state.Line:
		c.gate = nil
	}
}

// reporter returns the hello of a member that has spoken since this replica started, or nil. A member
// that is replaying its log does not count yet, because its hello may name the voters from before a change.
func (c *Core) reporter(id uint64) *peer {
	if p := c.peers[c.addrOf(id)]; p != nil && p.id == id && p.current && !p.blank && !p.Replaying {
		return p
	}
	return nil
}

// reports returns the other voters that have reported from at least the given term, and the ids of the rest.
func (c *Core) reports(term uint64) (reported []*peer, missing []uint64) {
	for _, id := range c.roster.OtherVoters(c.state.ID) {
		if p := c.reporter(id); p != nil && p.SavedTerm >= term {
			reported = append(reported, p)
		} else {
			missing = append(missing, id)
		}
	}
	return reported, missing
}

// alone reports whether this replica is the only voter that it knows of.
func (c *Core) alone() bool { return c.roster.Only(c.state.ID) }

// newcomers returns the learners and invited replicas that a lone voter has not heard from. If its
// disk is old, they may have become a majority without it.
func (c *Core) newcomers() []string {
	return slices.DeleteFunc(c.roster.Addrs(), func(addr string) bool {
		p := c.peers[addr]
		return !c.alone() || addr == c.cfg.Addr || p != nil && p.current
	})
}

// knowsItsCell reports whether the roster is as new as this disk can make it, and has this replica.
func (c *Core) knowsItsCell() bool {
	return !c.blank() && !c.removed() && c.roster.Index >= c.state.Joined && !c.replayingMembers()
}

// replayingMembers reports whether the replica has restarted, and has yet to apply again a change of members that it once knew of.
func (c *Core) replayingMembers() bool {
	return c.roster.Index < c.state.Changed.Index && len(c.upkeep.Damage.Spans()) == 0 && c.applied.Index < c.commit
}

func (c *Core) gatherEvidence() restartgate.Evidence {
	g := c.gate
	e := restartgate.Evidence{
		Self: c.state.ID, Roster: c.roster, Reports: map[uint64]restartgate.Report{}, Newcomers: len(c.newcomers()),
		WantTerm: g.wantTerm, Waited: c.now.Boot - g.since, Vouched: g.vouched,
	}
	e.Known = c.state.Fence
	e.Known.Term, e.Known.Reported = max(c.state.Term, g.term), datadir.Position{}
	for _, id := range c.roster.OtherVoters(c.state.ID) {
		if p := c.reporter(id); p != nil {
			e.Reports[id] = restartgate.Report{
				Term: p.Term, SavedTerm: p.SavedTerm, Last: p.Last,
				Up: c.now.Boot-p.at < peerSilence && !p.Stuck, Miscounts: p.Leader && !c.holds(p.Match),
			}
		}
	}
	return e
}

func (c *Core) tickGate() {
	if c.gate == nil {
		c.lowerFence()
		return
	}
	if !c.knowsItsCell() {
		return
	}
	e := c.gatherEvidence()
	switch v := restartgate.Decide(e); v.Kind {
	case restartgate.KeepWaiting:
	case restartgate.AskForTerm:
		c.gate.wantTerm, c.helloTimer = v.Term, 0
	case restartgate.Pass:
		c.cfg.Log.Info("passed the restart gate", "reports", len(e.Reports), "vouched", e.Vouched, "term", v.Fence.Term, "must_reach", v.Fence.Reported.Index)
		c.raiseTerm(v.Fence.Term)
		c.gate = nil
		c.state.Fence, c.state.Line, c.dirty = v.Fence, c.newID(), true
		c.resetElection()
	}
}

// awaited says what has become of each replica that the gate waits for.
func (c *Core) awaited() string {
	addrs := c.newcomers()
	_, missing := c.reports(c.gate.wantTerm)
	for _, id := range missing {
		addrs = append(addrs, c.addrOf(id))
	}
	for i, addr := range addrs {
		switch p := c.peers[addr]; {
		case p == nil || c.now.Boot-p.at >= peerSilence:
			addrs[i] += " does not answer"
		case p.blank:
			addrs[i] += " answers with an empty disk"
		default:
			addrs[i] += " answers, and its report is on the way"
		}
	}
	return strings.Join(addrs, "; ")
}

// lowerFence gives up on entries that the peers no longer have. They cannot have been committed,
// and waiting for them could leave the cell with no leader. If a peer is known to have lost
// entries too, or they are known to have been committed, that no longer follows.
func (c *Core) lowerFence() {
	f := &c.state.Fence
	if f.Admits(f.Term+1, c.last) || c.roster.Index < c.state.Joined {
		return
	}
	reported, missing := c.reports(f.Term)
	if len(reported) == 0 || !c.roster.Covered(c.state.ID, missing) || slices.ContainsFunc(reported, func(p *peer) bool { return p.Old }) && c.knownOld() {
		return
	}
	var best datadir.Position
	for _, p := range reported {
		best = datadir.Later(best, p.Last)
	}
	if best.Before(f.Reported) {
		f.Reported, c.dirty = best, true
	}
	if best.Before(f.Witnessed) && !best.Before(f.Committed) {
		f.Witnessed, c.dirty = best, true
	}
}

// knownOld reports whether the log lacks entries that the witness saw it acknowledge, or was lost whole.
func (c *Core) knownOld() bool {
	return c.state.Fence.Emptied || c.last.Before(c.state.Fence.Witnessed)
}

// lacksCommitted reports whether an entry is known to have been committed that no replica that is up has.
func (c *Core) lacksCommitted() bool {
	committed := c.state.Fence.Committed
	return c.last.Before(committed) && !slices.ContainsFunc(c.roster.Members, func(m datadir.Member) bool {
		p := c.heard(m)
		return p != nil && !p.Last.Before(committed)
	})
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
	c.state.Fence.Reported, c.dirty = datadir.Position{}, true
	return nil
}
