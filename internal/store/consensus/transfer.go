package consensus

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/store/raftlog"
	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
)

// This file sends checkpoints, anchors and entries to the peers that ask for them, and starts over from a peer's checkpoint.

const (
	wantEvery   = time.Second // between requests for a checkpoint
	maxPeerJobs = 16          // a peer's request is dropped while this many jobs run
)

// transfers is the checkpoints and anchors that are on their way to or from peers.
type transfers struct {
	// arriving and arrivingAnchor are the parts that have come so far, or nil.
	arriving, arrivingAnchor *datadir.Checkpoint
	// sharing is true while a chore prepares a checkpoint or an anchor for a peer.
	sharing bool
	// wantTimer is when this replica may next ask for a checkpoint.
	wantTimer chore.Timer
}

func (c *Core) wantCheckpoint(addr string) {
	if c.wantTimer.Due(c.now, wantEvery) {
		c.send(addr, &peermsg.Message{Kind: record.WantCheckpoint})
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
	encode, base := c.takeCheckpoint(), c.upkeep.Base()
	var cp *datadir.Checkpoint
	c.chores.Run(&c.sharing, func() error {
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
		c.send(addr, &peermsg.Message{Kind: k, Checkpoint: &part})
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
	if whole {
		c.install(cp)
	} else {
		c.wantTimer = chore.After(c.now, wantEvery)
	}
}

// install starts over from a peer's checkpoint. The log stays if it reaches the peer's; otherwise
// nothing in it can count towards a commit, and it is emptied to continue from there.
func (c *Core) install(cp *datadir.Checkpoint) {
	needed := c.raft == nil || !c.holds(cp.Base) || c.blockedByDamage()
	if c.isLeader || !needed {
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
}

func (c *Core) sendAnchor(addr string, want upkeep.Span) {
	slot := c.upkeep.Origins.SlotWithin(want)
	if slot < 0 || c.raft == nil || c.sharing {
		return
	}
	var cp *datadir.Checkpoint
	c.chores.Run(&c.sharing, func() (err error) {
		cp, err = c.dir.ReadAnchor(slot)
		return err
	}, func(err error) {
		if err == nil && c.raft != nil {
			c.sendInParts(addr, record.Anchor, cp)
		}
	})
}

func (c *Core) receiveAnchor(part *datadir.Checkpoint) {
	cp, whole := joinParts(&c.arrivingAnchor, part)
	if whole && c.raft != nil {
		c.upkeep.OfferAnchor(cp)
	}
}

// sendEntries answers a request for repair. It need not know whether the entries are committed: the peer that asks
// still knows their terms, and an index and a term name one entry.
func (c *Core) sendEntries(addr string, want upkeep.Span) {
	if c.jobs >= maxPeerJobs {
		return
	}
	var entries []seglog.Entry
	c.start(func() (err error) {
		entries, err = c.dir.Log.Read(want.From, min(want.To+1, want.From+raftlog.MaxTailEntries), maxMessageBytes)
		return err
	}, func(err error) {
		if c.upkeep.Damage.ReadFailed(err); len(entries) > 0 {
			c.send(addr, &peermsg.Message{Kind: record.Entries, Entries: entries})
		}
	})
}

// refusesForBudget reports whether a replica that has no vote yet lacks room for more entries. A voter
// takes them all, since the leader keeps to what a majority can store, and needs commits to free space.
func (c *Core) refusesForBudget(bytes int) bool {
	if c.writing != nil {
		bytes += c.writing.bytes
	}
	c.outOfBudget = !c.roster.Votes(c.state.ID) && c.cfg.MaxBytes > 0 && c.dir.Log.Bytes()+int64(bytes+c.queued.bytes) > c.cfg.MaxBytes
	return c.outOfBudget
}
