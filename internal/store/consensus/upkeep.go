package consensus

import (
	"errors"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// A restart replays at most about this much.
	checkpointEvery = 5 * time.Second
	checkpointBytes = 512 << 20
	// Checkpoints that are larger than this come less often in proportion, so that they cost no more.
	usualCheckpoint = 2 << 20
	// While the log grows by less than this many checkpoints, as when thousands of hosts are idle,
	// replaying it is cheap too. So one of over smallCheckpoint waits, for up to idleCheckpoints turns.
	replayedCheckpoints, smallCheckpoint, idleCheckpoints = 8, 64 << 10, 24

	spaceEvery     = 100 * time.Millisecond
	retentionEvery = time.Second
	wantEvery      = time.Second // between requests for a checkpoint
	rereadEvery    = time.Second // between tries of entries that could not be read
	scrubEvery     = 500 * time.Millisecond
	scrubBytes     = 4 << 20
	scrubRest      = time.Minute // between passes
	maxDamage      = 16          // spans under repair; more are found again later
	maxPeerJobs    = 16          // a peer's request is dropped while this many jobs run
)

// upkeep is the background work. Each chore has one job at a time.
type upkeep struct {
	checkpointed               uint64 // the index of the checkpoint on disk
	checkpointSize             int
	sinceCheckpoint            int64
	checkpointTurns            int  // that have come since the last one
	checkpointDue              bool // and waits until the log has all that the App has, as a restart needs
	anchoring, advancing       bool // a job may write an anchor; the one that drops entries may
	arrivingAnchor             *datadir.Checkpoint
	anchorsAsked               int
	anchorTimer, unwindTimer   timer
	unwinding                  *unwinding
	steppingBack, cannotUnwind bool                // its job runs; the App has failed at it
	arriving                   *datadir.Checkpoint // from a peer, so far
	scrubFrom                  uint64
	tailChecked, checkingTail  bool
	surveyed, surveying        bool
	scrubbedFirst              bool // this pass began at the oldest entry

	damage    []span
	damagedAt time.Duration
	asked     int // counts requests for repair, so that peers take turns

	rereads     int // counts tries of them here, so that spans take turns
	rereading   bool
	rereadTimer timer

	checkpointing, sharing, measuring, dropping, scrubbing, repairing               bool
	checkpointTimer, spaceTimer, retentionTimer, scrubTimer, repairTimer, wantTimer timer
}

// chore starts a job and keeps busy set while it runs.
func (c *Core) chore(busy *bool, run func() error, done func(error)) {
	*busy = true
	c.start(run, func(err error) {
		*busy = false
		if errors.Is(err, seglog.ErrFailed) {
			c.fail(err)
		}
		done(err)
	})
}

func (c *Core) warnOn(what string, err error) {
	if err != nil && !datadir.IsFull(err) {
		c.cfg.Log.Warn(what, "error", err)
	}
}

func (c *Core) tickUpkeep() {
	if !c.measuring && c.spaceTimer.due(c.now, spaceEvery) {
		c.measure()
	}
	if c.raft == nil {
		return
	}
	c.tickGivenUp()
	if !c.checkpointing && c.applied.Index > c.checkpointed && c.timeForCheckpoint() {
		c.checkpointDue = true
	}
	if !c.dropping && (c.settled || c.stuck()) && c.retentionTimer.due(c.now, retentionEvery) {
		c.retain()
	}
	if c.settled && c.anchorTimer.due(c.now, wantAnchorEvery) {
		c.askForAnchor()
	}
	if !c.steppingBack && !c.cannotUnwind && c.unwindTimer.due(c.now, unwindEvery) {
		c.tickUnwinding()
	}
	if !c.scrubbing && c.scrubTimer.due(c.now, scrubEvery) {
		c.scrub()
	}
	if !c.tailChecked && c.leader == 0 && c.applied.Index < c.durable && c.now.Boot-max(c.ledAt, c.listeningSince) > peerSilence {
		c.checkTail()
	}
	if c.surveyed = c.surveyed && len(c.damage) > 0; c.needsSurvey() && !c.surveying {
		c.survey()
	}
	if len(c.damage) > 0 && c.repairTimer.due(c.now, retryEvery) {
		c.askForRepair()
	}
	if len(c.damage) > 0 && !c.rereading && c.rereadTimer.due(c.now, rereadEvery) {
		c.reread()
	}
}

func (c *Core) timeForCheckpoint() bool {
	if c.sinceCheckpoint > checkpointBytes {
		return true
	}
	every := checkpointEvery * time.Duration(max(1, c.checkpointSize/usualCheckpoint))
	if !c.checkpointTimer.due(c.now, every) {
		return false
	}
	c.checkpointTurns++
	idle := c.checkpointSize > smallCheckpoint && c.sinceCheckpoint < replayedCheckpoints*int64(c.checkpointSize)
	return !idle || c.checkpointTurns >= idleCheckpoints || c.space < lowSpace
}

func (c *Core) startCheckpoint() {
	if !c.checkpointDue || c.raft == nil || c.given() != c.applied {
		return
	}
	encode := c.takeCheckpoint()
	c.checkpointDue, c.sinceCheckpoint, c.checkpointTurns = false, 0, 0
	var cp *datadir.Checkpoint
	caughtUp := c.fallback.Index > 0 && c.holds(c.restored)
	var anchor datadir.Position
	slot := c.spareAnchor()
	c.anchoring = c.anchoring || slot >= 0
	save := func() error {
		cp = encode()
		err := c.dir.SaveCheckpoint(cp)
		if err == nil && caughtUp {
			err = c.dir.RemoveFallback()
		}
		if err == nil && slot >= 0 {
			anchor = c.dir.SaveAnchor(slot, cp)
		}
		return err
	}
	c.chore(&c.checkpointing, save, func(err error) {
		c.warnOn("cannot save a checkpoint", err)
		if c.anchoring = c.anchoring && slot < 0; err == nil {
			c.checkpointed, c.checkpointSize = cp.At.Index, len(cp.Data)
		}
		if err == nil && slot >= 0 {
			c.anchors[slot] = anchor
		}
		if err == nil && caughtUp {
			c.fallback = datadir.Position{}
		}
	})
}

func (c *Core) measure() {
	var free int64
	c.chore(&c.measuring, func() (err error) {
		free, err = c.cfg.FS.Free(c.cfg.Dir)
		return err
	}, func(err error) {
		if err != nil {
			return // the last reading stands, and a disk that is failing shows in writes
		}
		if c.cfg.MaxBytes > 0 {
			free = min(free, c.cfg.MaxBytes-c.dir.Log.Bytes())
		}
		c.space = max(free, 0)
	})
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

// retain drops the segments that a restart can do without, and that the cell no longer needs.
func (c *Core) retain() {
	var keep uint64
	var unapplied span
	switch {
	case c.settled:
		keep = c.needed()
	case c.isLeader && c.applied.Index >= c.restored.Index:
		// It was elected with a full disk, and can commit nothing. But all that is committed is in its log.
		keep, unapplied = c.needed(), span{c.applied.Index + 1, c.durable}
	}
	// A replica that can store no entries never learns from them that retention has moved on.
	if leader := c.peers[c.addrOf(c.leader)]; leader != nil && c.stuck() {
		keep = max(keep, leader.Base.Index+1)
	}
	keep = min(keep, c.applied.Index+1)
	saved := max(c.checkpointed, c.restored.Index)
	if keep > saved+1 && (c.space < lowSpace || c.short(c.space)) {
		c.checkpointTimer = 0
	}
	if keep = min(keep, saved+1); keep > c.dir.Log.FirstIndex() {
		c.dropBefore(keep, unapplied)
	}
}

func (c *Core) dropBefore(keep uint64, unapplied span) {
	plan := c.planAdvance(keep)
	if plan != nil && c.anchoring {
		c.retentionTimer = 0
		return
	}
	var anchor datadir.Position
	var advanced bool
	var lost error
	c.advancing = plan != nil
	firstAfter := c.dir.Log.FirstAfterDrop
	if c.short(c.space) {
		firstAfter = c.dir.Log.FirstAfterTrim
	}
	c.chore(&c.dropping, func() error {
		keep, err := c.pinned(keep, unapplied)
		if keep == 0 {
			return err
		}
		first, err := firstAfter(keep)
		if plan != nil {
			anchor, advanced, lost = advanceAnchor(c.dir, plan, first)
		}
		return errors.Join(err, c.dir.Log.DropBefore(keep), c.dir.Log.Trim(first))
	}, func(err error) {
		c.warnOn("cannot drop old segments", err)
		c.warnOn("cannot keep an earlier checkpoint", lost)
		if c.advancing = false; advanced {
			c.anchors[plan.toSlot] = anchor
		}
	})
}

// pinned lowers keep to what some entries would pin, if they turned out to be committed. It returns zero
// if it cannot tell, and runs off the loop.
func (c *Core) pinned(keep uint64, unapplied span) (uint64, error) {
	for index := max(unapplied.From, 1); index <= unapplied.To; {
		entries, err := c.dir.Log.Read(index, unapplied.To+1, maxMessageBytes)
		if len(entries) == 0 || err != nil {
			return 0, err
		}
		for _, e := range entries {
			if index++; datadir.IsApps(e) {
				keep = min(keep, c.app.Pins(e.Data))
			}
		}
	}
	return keep, nil
}

// keep is the first entry that the App needs.
func (c *Core) keep() uint64 {
	if c.writeErr != nil {
		return c.app.Keep(c.now)
	}
	return c.app.Keep(clock.Now{})
}

// needed is the first entry that the App or a replica that is up still needs. Whatever keeps a replica
// behind, it holds nothing back once space is short: it can start from a checkpoint.
func (c *Core) needed() uint64 {
	keep := c.keep()
	if c.short(c.space) {
		return keep
	}
	for _, m := range c.roster.Members {
		// Followers hold back too, since any of them may have to finish a copy as leader. But a
		// copy that waits for a damaged entry may never go on until that is dropped.
		if p := c.heard(m); p != nil && !p.Stuck && !c.isDamaged(p.Last.Index+1) {
			keep = min(keep, p.Last.Index+1)
		}
	}
	return keep
}

func (c *Core) wantCheckpoint(addr string) {
	if c.wantTimer.due(c.now, wantEvery) {
		c.send(addr, &Message{kind: record.WantCheckpoint})
	}
}

func (c *Core) sendCheckpoint(addr string) {
	base := c.peers[addr].Base
	switch {
	case c.raft == nil:
	case c.unawareOf(base):
		// The peer needs a later checkpoint than ours, and there may be no leader until it has one.
		c.learnCommitted(base)
	case !c.sharing: // otherwise the peer asks again
		c.shareCheckpoint(addr)
	}
}

func (c *Core) shareCheckpoint(addr string) {
	encode, base := c.takeCheckpoint(), c.base()
	var cp *datadir.Checkpoint
	c.chore(&c.sharing, func() error {
		cp = encode()
		return nil
	}, func(error) {
		if c.raft == nil { // it is starting over, perhaps in a new life
			return
		}
		cp.Base = base
		c.sendInParts(addr, record.Checkpoint, cp)
	})
}

func (c *Core) sendInParts(addr string, k record.Kind, cp *datadir.Checkpoint) {
	cp.Bytes = len(cp.Data)
	for at := 0; at == 0 || at < cp.Bytes; at += maxMessageBytes {
		part := *cp
		part.Offset, part.Data = at, cp.Data[at:min(at+maxMessageBytes, cp.Bytes)]
		c.send(addr, &Message{kind: k, checkpoint: &part})
	}
}

// joinParts returns nil for a part that does not follow those so far. The whole is then asked for again.
func joinParts(soFar **datadir.Checkpoint, part *datadir.Checkpoint) (cp *datadir.Checkpoint, whole bool) {
	switch cp = *soFar; {
	case part.Offset == 0:
		cp = new(*part)
	case cp != nil && cp.At == part.At && cp.Bytes == part.Bytes && len(cp.Data) == part.Offset:
		cp.Data = append(cp.Data, part.Data...)
	default:
		return nil, false
	}
	if *soFar = cp; len(cp.Data) < cp.Bytes {
		return cp, false
	}
	*soFar, cp.Bytes = nil, 0
	return cp, true
}

func (c *Core) receiveCheckpoint(part *datadir.Checkpoint) {
	cp, whole := joinParts(&c.arriving, part)
	if cp == nil {
		return
	}
	if c.fetch.heardAt = c.now.Boot; whole {
		c.install(cp)
	} else {
		c.wantTimer = timer(c.now.Boot + wantEvery)
	}
}

// install starts over from a peer's checkpoint. The log stays if it reaches the peer's; otherwise
// nothing in it can count towards a commit, and it is emptied to continue from there.
func (c *Core) install(cp *datadir.Checkpoint) {
	next := c.fetchAfter(cp)
	needed := c.raft == nil || !c.holds(cp.Base) || c.blockedByDamage() || next.stage == fetchingParcels
	if c.isLeader || !needed || c.fetch.stage == fetchingParcels {
		return
	}
	if cp.At.Index < max(c.dir.Log.FirstIndex()-1, c.applied.Index) {
		return
	}
	c.cfg.Log.Info("starting from a peer's checkpoint", "index", cp.At.Index, "log_from", cp.Base.Index+1)
	c.raiseTerm(cp.At.Term)
	c.restart(func() error {
		if err := c.dir.KeepFallback(); err != nil {
			return err
		}
		// The checkpoint goes first, as it suits the old log too. On a full disk it needs that log's space.
		err := c.dir.SaveCheckpoint(cp)
		if err != nil && !datadir.IsFull(err) {
			return err
		}
		if c.dir.Log.FirstIndex() <= cp.Base.Index && c.dir.At(cp.Base.Index) != cp.Base {
			if err := c.dir.Log.Reset(cp.Base.Index, cp.Base.Term); err != nil {
				return err
			}
		}
		return err
	})
	c.fetch = next
}
