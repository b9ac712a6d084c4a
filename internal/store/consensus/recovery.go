package consensus

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/givenup"
	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

const (
	// A true watermark can be a little ahead of the clock, and a recovery waits for that.
	watermarkLead = 10 * time.Second
	// A replica that has listened this long has heard the peers that are up.
	listenFor = 2 * peerSilence
)

// otherLives is what a replica has heard of the cell's other lives since its process started.
type otherLives struct {
	// supersededBy is the address of a replica of a later life to which this replica has yielded, or is empty.
	supersededBy string
	// recoveringAt is the address of a replica of a later life that is not confirmed, or is empty. It was last heard at recoveryAt.
	recoveringAt string
	recoveryAt   time.Duration
	// earlierLed is the last that has been heard of a leader of an earlier life.
	earlierLed Outlived
	// recovered is true if this process began the present life.
	recovered bool
}

// Outlived says that a replica of an earlier life was leading it at some time.
type Outlived struct {
	Addr string
	At   event.Time
}

// Outlived returns the last that this replica has heard of a leader of an earlier life.
func (c *Core) Outlived() Outlived { return c.earlierLed }

// unconfirmed reports whether this life is a recovery that is not known to be confirmed.
func (c *Core) unconfirmed() bool {
	return len(c.state.Charter.Earlier) > 0 && c.state.ConfirmedLife != c.state.Charter.Life && !c.app.Confirmed()
}

// noteConfirmed saves that this life's recovery is confirmed. After a restart the App may not know until there is a leader.
func (c *Core) noteConfirmed() {
	if s := &c.state; len(s.Charter.Earlier) > 0 && s.ConfirmedLife != s.Charter.Life && c.app.Confirmed() {
		s.ConfirmedLife, c.dirty = s.Charter.Life, true
	}
}

// neverConfirmed is unconfirmed, unless the log has a confirmation that has yet to be applied, or may have.
// A majority has one that was committed, so a confirmed life never counts as given up.
func (c *Core) neverConfirmed() bool {
	if !c.unconfirmed() || c.raft == nil {
		return false
	}
	for index := max(c.given().Index, c.restored.Index, c.state.Charter.Founders.Index) + 1; index <= c.durable; {
		entries, err := c.dir.Log.Read(index, c.durable+1, maxMessageBytes)
		if err != nil || len(entries) == 0 || slices.ContainsFunc(entries, func(e seglog.Entry) bool { return datadir.IsApps(e) && c.app.Confirms(e.Data) }) {
			return false
		}
		index += uint64(len(entries))
	}
	return true
}

// hearConfirmed takes a peer's word that this life stands. This replica may have missed the confirmation, and yielded to an earlier life.
func (c *Core) hearConfirmed() {
	s := &c.state
	if s.ConfirmedLife != s.Charter.Life {
		s.ConfirmedLife, c.dirty = s.Charter.Life, true
	}
	if s.YieldedToEarlier {
		s.SupersededBy, s.YieldedToEarlier, c.supersededBy, c.dirty = "", false, "", true
	}
}

// stands reports whether this life is a confirmed recovery that has yielded to no other.
func (c *Core) stands() bool {
	return len(c.state.Charter.Earlier) > 0 && !c.unconfirmed() && c.superseded() == ""
}

// hearOtherLife takes a hello from another life or cell. A recovery may be a mistake until it is
// confirmed. So a life yields to it before that only if it had stalled, with the survivor in reach.
// A recovery that was done again, and is not confirmed, loses to the first if that is.
func (c *Core) hearOtherLife(m *peermsg.Message) {
	h, before := m.Hello, c.peers[m.From]
	earlier := c.state.Charter.Follows(h.Charter.Identity)
	if earlier && h.Leader && (!h.Unconfirmed || c.state.Charter.ComesFrom(m.Life)) {
		c.earlierLed = Outlived{m.From, max(h.Wall, c.earlierLed.At)}
	}
	wins := c.stands() && h.Unconfirmed && h.Charter.Redoes(c.state.Charter.Identity)
	loses := h.Stands && c.state.Charter.Redoes(h.Charter.Identity) && (c.state.YieldedToEarlier || c.neverConfirmed())
	if (earlier || wins) && !h.Reply { // its address may have left the roster
		c.greet(m.From, true)
	}
	if wins || !loses && !h.Charter.Follows(c.state.Charter.Identity) {
		return
	}
	if s := &c.state; !h.Unconfirmed && (s.SupersededBy == "" || s.YieldedToEarlier && !loses) {
		s.SupersededBy, s.YieldedToEarlier, c.dirty = m.From, loses, true
	}
	stalled := c.leader == 0 && c.now.Boot-max(c.ledAt, c.listeningSince) > leaderlessFor
	inReach := before != nil && before.run == m.Run && before.current && c.now.Boot-before.at < 2*listenFor
	if !h.Unconfirmed || stalled && inReach {
		c.supersededBy = m.From
	} else {
		c.recoveringAt, c.recoveryAt = m.From, c.now.Boot
	}
	if c.isLeader && c.yields() { // a lone voter would never miss its followers
		c.raiseTerm(c.state.Term + 1)
	}
}

// superseded returns a replica of a later life to which this one has yielded, in this run or for good.
func (c *Core) superseded() string { return cmp.Or(c.supersededBy, c.state.SupersededBy) }

// yields reports whether this replica must not lead. Of two recoveries that are under way, only the later takes events.
func (c *Core) yields() bool {
	return c.superseded() != "" || c.unconfirmed() && c.recoveringElsewhere()
}

// givesWay reports whether this replica must start no election. One that returns during a recovery
// follows a leader if its life still has one, but does not bring that life back. A survivor that
// needs no vote first listens for a recovery that was made while it was down.
func (c *Core) givesWay() bool {
	listening := len(c.state.Charter.Earlier) > 0 && !c.recovered && len(c.newcomers()) > 0 && c.now.Boot-c.listeningSince < listenFor
	return c.yields() || c.ledAt == 0 && (listening || c.recoveringElsewhere())
}

// recoveringElsewhere reports whether a recovery that is not confirmed is running.
func (c *Core) recoveringElsewhere() bool {
	return c.recoveringAt != "" && c.now.Boot-c.recoveryAt < listenFor
}

// CheckPublished refuses a recovery's watermark that is in the future. New hosts start at it, and it
// can never be lowered.
func CheckPublished(published, now event.Time) error {
	switch {
	case published > now.Add(watermarkLead):
		return cell.Errorf(cell.Invalid, "the watermark %v is in the future: the replica's clock says %v", published, now)
	case published > now:
		return cell.Errorf(cell.Unavailable, "waiting for the replica's clock to reach %v", published)
	}
	return nil
}

// Recover starts a new life of the cell, with this replica as its only voter and its log
// committed. The other addresses are invited, so empty replicas there are taken in. published is
// the highest watermark that any reader has seen. A recovery that is under way is left as it is:
// only the App can correct its watermark.
func (c *Core) Recover(published event.Time) error { return c.recover(published, false) }

// ForceRecover is Recover, but also takes a replica that has yet to get the log, or has no room for the events after its damage.
func (c *Core) ForceRecover(published event.Time) error { return c.recover(published, true) }

func (c *Core) recover(published event.Time, force bool) error {
	id := c.state.Charter.Identity
	rewinds := c.upkeep.Origins.Rewinds()
	stranded := rewinds && c.alone() // it leads, and no reader or copy can get past its damage
	canLeadAlone := c.alone() && !c.knownOld() && !c.blockedByDamage() && !stranded && !c.yields()
	switch {
	case c.change != nil:
		return c.busy()
	case c.blank():
		return cell.Errorf(cell.Conflict, "%s is empty: name the replica whose disk survived", c.cfg.Addr)
	case len(id.Earlier) > 0 && id.Published == published && canLeadAlone:
		return nil // a repeat
	case c.raft == nil:
		return cell.Errorf(cell.Conflict, "the checkpoints of %s are damaged, so the cell cannot start from it", c.cfg.Addr)
	case c.supersededBy != "": // a later life that has not been heard since the start may be destroyed too
		return cell.Errorf(cell.Conflict, "the cell has already been recovered: see %s", c.supersededBy)
	case c.unconfirmed() && (c.leader != 0 && !stranded || canLeadAlone):
		return CheckPublished(published, c.now.Wall)
	}
	if err := CheckPublished(published, c.now.Wall); err != nil {
		return err
	}
	if err := c.checkSurvivor(); err != nil && !stranded {
		return err
	}
	if c.lacksLog() && !force {
		return cell.Errorf(cell.Conflict, "%s has not finished copying the log, and a recovery could keep only %d entries: recover from another disk, "+
			"or from the archive with --from. If there is neither, give --force, and check every host against your inventory", c.cfg.Addr, c.upkeep.Origins.Recoverable().Index)
	}
	if c.leading && c.givenUp.Salvaging() {
		return cell.Errorf(cell.Unavailable, "%s is still landing the events that its last recovery cut off", c.cfg.Addr)
	}
	// The end of the log may be a deposed leader's, with a watermark past hosts that it never heard
	// of. So what is not known to be committed is dropped, and the hosts send it again.
	shared, err := c.keptEntries()
	if err != nil {
		return err
	}
	if !force {
		if err := c.givenUp.CheckRoom(c.cutAt(shared), c.cfg.Addr); err != nil {
			return err
		}
	}
	id.Earlier = append(slices.Clone(id.Earlier), Life{ID: id.Life, LastIndex: shared, Unconfirmed: c.neverConfirmed()})
	for i := range id.Earlier {
		id.Earlier[i].LastIndex = min(id.Earlier[i].LastIndex, shared)
	}
	id.Life, id.Published, id.Began = c.newID(), max(published, id.Published), max(c.now.Wall, id.Began+1)
	if rewinds { // the state goes back to before what this replica has shown to readers
		id.Published = max(id.Published, c.app.AppliedWatermark())
	}
	c.beginLife(id, shared)
	return nil
}

// lacksLog reports whether a recovery would keep no entry, or end before this replica was taken in. The
// new life would not wait for the hosts that it had never heard of, and would replace a better archive's.
func (c *Core) lacksLog() bool {
	last := c.upkeep.Origins.Recoverable().Index
	return last == 0 || last < c.state.Joined && c.state.Joined != datadir.NeverJoined
}

// checkSurvivor refuses a recovery that the cell does not need, or that another replica would make better.
func (c *Core) checkSurvivor() error {
	up, heard, best, most := 0, 0, c.cfg.Addr, c.upkeep.Origins.Recoverable()
	for _, m := range c.roster.Members {
		p, self := c.heard(m), m.ID == c.state.ID
		if p != nil && most.Before(p.LastRecoverable()) {
			best, most = m.Addr, p.LastRecoverable()
		}
		if c.roster.Votes(m.ID) && (p != nil && !p.Old || self && !c.knownOld()) {
			up++
		}
		if p != nil || self {
			heard++
		}
	}
	couldLead := !c.lacksCommitted() && !c.yields() && (!c.alone() || !c.blockedByDamage())
	switch {
	case c.leader != 0 || up > len(c.roster.Voters)/2 && couldLead:
		return cell.Errorf(cell.Conflict, "a majority of the replicas is up with its disks, so the cell needs no recovery: see `plimsoll status`")
	case c.recoveringElsewhere():
		return cell.Errorf(cell.Conflict, "the cell has already been recovered: see %s", c.recoveringAt)
	case best != c.cfg.Addr:
		return cell.Errorf(cell.Conflict, "%s has more of the log than %s: recover from that one", best, c.cfg.Addr)
	case heard < len(c.roster.Members) && c.now.Boot-c.listeningSince < listenFor:
		return cell.Errorf(cell.Unavailable, "%s has just started, and has yet to hear which replicas are up", c.cfg.Addr)
	}
	return nil
}

func (c *Core) beginLife(id Identity, shared uint64) {
	founders := datadir.Membership{
		Members: []datadir.Member{{ID: c.state.ID, Addr: c.cfg.Addr}}, Voters: []uint64{c.state.ID},
		Invited: slices.DeleteFunc(c.roster.Addrs(), func(addr string) bool { return addr == c.cfg.Addr }),
		Spares:  c.roster.IdleSpares(c.cfg.Addr),
		Removed: c.roster.Removed,
	}
	copying, origin := !c.holds(c.restored), c.upkeep.Origins.Origin()
	rewinds := c.upkeep.Origins.Rewinds()
	c.cfg.Log.Warn("recovering the cell from this replica", "published", id.Published, "committed", shared, "was_copying", copying)
	c.recovered = true
	cut := c.alone() && shared < c.last.Index
	if cut {
		c.state.Fence.Witnessed = datadir.Later(c.state.Fence.Witnessed, c.last)
	}
	if rewinds {
		c.state.ReadBefore = c.upkeep.Origins.FirstUnread()
	}
	c.state.ReadBefore = min(c.state.ReadBefore, shared+1)
	saveNote := c.givenUp.CopyAside(c.cutAt(shared)) // the restart waits for its job
	saveOrigin := func() error { return nil }
	if !copying && !rewinds && c.given() == c.applied && c.applied.Index > max(c.upkeep.Checkpoints.Index(), c.restored.Index) {
		// Or the new life would start from an earlier checkpoint, and need entries that may be damaged.
		encode := sync.OnceValue(c.takeCheckpoint())
		saveOrigin = func() error { return c.dir.SaveCheckpoint(encode()) }
	}
	c.restart(func() error {
		if err := saveOrigin(); err != nil && !datadir.IsFull(err) {
			return err
		}
		if err := saveNote(); err != nil {
			return err
		}
		// Or after a crash it would lead the earlier life, with a log that lacks what that committed, or forget what had been read.
		if cut || rewinds {
			if err := c.dir.SaveState(c.state); err != nil {
				return err
			}
		}
		if copying || rewinds {
			if err := c.dir.FallBack(origin); err != nil {
				return err
			}
		}
		if err := c.dir.Log.Truncate(min(shared, c.dir.Log.LastIndex())); err != nil {
			return err
		}
		founders.Index = c.dir.Log.LastIndex()
		s := &c.state
		s.Charter, s.Joined, s.Fence, c.dirty = datadir.Charter{Identity: id, Founders: founders}, founders.Index, datadir.Fence{}, true
		s.SupersededBy, s.YieldedToEarlier, s.Logged = "", false, founders.Index > 0
		if s.Changed.Index > founders.Index {
			s.Changed, s.Changing = datadir.Position{}, nil
		}
		c.gate, c.roster, c.peers, c.told = nil, founders, map[string]*peer{}, datadir.Position{}
		return nil
	})
}

// cutAt describes a recovery that keeps the entries up to shared.
func (c *Core) cutAt(shared uint64) givenup.Cut {
	committed, _ := c.knownCommitted()
	cut := givenup.Cut{Kept: shared, Committed: committed, Space: c.upkeep.Space(), Reserve: c.app.Reserve()}
	for _, s := range c.dir.Log.Segments() {
		if s.First > shared {
			cut.Freed += s.Bytes
		}
	}
	return cut
}

// keptEntries returns the last entry that a recovery keeps.
func (c *Core) keptEntries() (uint64, error) {
	last, busy := c.upkeep.Origins.LastToKeep(c.knownCommitted)
	if busy != "" {
		return 0, cell.Errorf(cell.Unavailable, "%s %s", c.cfg.Addr, busy)
	}
	return last, nil
}

// knownCommitted is the last synced entry that is certain to have been committed. A restart forgets
// the commit index, but the newest entries tell what had been committed before them, if they can be read.
func (c *Core) knownCommitted() (known uint64, whole bool) {
	if c.alone() {
		return c.durable, true
	}
	known, whole = max(min(c.commit, c.durable), c.durable-min(c.durable, maxUncommitted)), true
	for index := c.durable; index > known; index-- {
		entries, err := c.dir.Log.Read(index, index+1, maxMessageBytes)
		if err != nil {
			c.upkeep.Damage.ReadFailed(err)
			whole = false
		} else if len(entries) > 0 && datadir.IsApps(entries[0]) {
			known = max(known, c.app.Proves(index, entries[0].Data))
		}
	}
	return known, whole
}
