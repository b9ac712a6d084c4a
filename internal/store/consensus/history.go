package consensus

import (
	"errors"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/parcels"
	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/store/raftlog"
	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// Raft sends entries one by one, so a packed segment would be unpacked, stored at four times its
// size, and packed again. A replica that lacks whole packed segments takes them as files instead:
//
//  1. It asks the leader for a checkpoint, and installs it. That stops Raft.
//  2. It asks for the parcels after its last entry, appends them, and repeats. A parcel is a packed
//     segment, a slice of a volume, or else entries up to the start of the next one.
//  3. It starts Raft again, which brings the rest.
//
// Both logs are committed as far as the parcels go, and each parcel names the entry that it follows.
// So the log only grows by entries that Raft would have brought. The checkpoint is never behind them,
// so the App and the members need none of them. Stopping at any step leaves an ordinary follower.

const (
	// Parts are small and a request is repeated late, so that a thin link does not fill with repeats.
	partBytes, askAgainAfter = 512 << 10, 2 * time.Second
	// A fetch is given up after fetchPatience without a part. Raft then has fetchRest before another.
	fetchPatience, fetchRest = 5 * time.Second, 10 * time.Second
)

// fetchStage is how far a replica has got with taking packed segments.
type fetchStage int

const (
	notFetching fetchStage = iota
	fetchingCheckpoint
	fetchingParcels // Raft is stopped
)

// fetch is the state of one such copy.
type fetch struct {
	stage   fetchStage
	from    string
	through uint64 // the last entry to ask for
	// asked is the spot that the latest request follows. promised is the end of the latest batch that has begun to arrive.
	asked, promised parcels.Spot
	parts           int // that have been stored of the volume after the log's last entry
	partBytes       int // of those parts
	arrived         parcels.Arrivals
	storing         bool
	askTimer        chore.Timer
	heardAt         time.Duration
}

// fetched returns how far the copy has been stored.
func (c *Core) fetched() parcels.Spot { return parcels.Spot{Position: c.last, Parts: c.fetch.parts} }

// shouldFetch also needs all of the log to be known as committed.
func (c *Core) shouldFetch(leader *peer) bool {
	return c.commit >= c.last.Index && c.wouldFetch(leader)
}

// trimForFetch leaves an append only what shows the log to be committed, if a fetch waits for that.
func (c *Core) trimForFetch(m *pb.Message, leader string) {
	if c.commit < c.last.Index && m.GetCommit() >= c.last.Index && c.wouldFetch(c.peers[leader]) {
		m.Entries = m.Entries[:min(uint64(len(m.Entries)), c.last.Index-min(c.last.Index, m.GetIndex()))]
	}
}

// wouldFetch reports whether the leader has a whole packed segment that this replica lacks, and
// the cell can do without this replica meanwhile.
func (c *Core) wouldFetch(leader *peer) bool {
	return c.last.Index < leader.Packed.From && c.holds(leader.Base) &&
		c.writeErr == nil && len(c.upkeep.Damage.Spans()) == 0 && c.now.Boot >= time.Duration(c.fetchTimer) && c.majorityWithout()
}

// majorityWithout reports whether most voters are up, could lead and can write, not counting this replica.
func (c *Core) majorityWithout() bool {
	up := 0
	for _, id := range c.roster.OtherVoters(c.state.ID) {
		if m, _ := c.roster.ByID(id); c.heard(m).able() {
			up++
		}
	}
	return up > len(c.roster.Voters)/2
}

// awaitsFetch reports whether a leader's entries are better left to a fetch.
func (c *Core) awaitsFetch(leader string) bool {
	return c.fetch.stage == fetchingCheckpoint || c.shouldFetch(c.peers[leader])
}

// considerFetch takes the first step, if a leader's report calls for it.
func (c *Core) considerFetch(addr string, leader *peer) {
	if c.fetch.stage == notFetching && c.shouldFetch(leader) {
		c.fetch = fetch{stage: fetchingCheckpoint, from: addr, through: leader.Packed.To, heardAt: c.now.Boot}
	}
}

// fetchAfter returns the fetch that goes on once a checkpoint is installed, which may be none.
func (c *Core) fetchAfter(cp *datadir.Checkpoint) fetch {
	f := c.fetch
	if f.stage != fetchingCheckpoint || c.commit < c.last.Index {
		return fetch{}
	}
	f.stage, f.through = fetchingParcels, min(f.through, cp.At.Index)
	return f
}

func (c *Core) tickFetch() {
	f := &c.fetch
	c.askAhead()
	switch {
	case f.stage == notFetching, f.storing:
	case c.now.Boot-f.heardAt > fetchPatience || !c.majorityWithout():
		c.endFetch()
	case f.stage == fetchingCheckpoint:
		c.wantCheckpoint(f.from)
	case f.arrived.After(c.fetched()).Whole():
		c.storeParcel()
	case c.last.Index >= f.through:
		c.endFetch()
	case f.askTimer.Due(c.now, askAgainAfter): // this is the first request, or a message was lost
		f.arrived = nil
		c.askForParcels(c.fetched())
	}
}

func (c *Core) endFetch() {
	stopped := c.fetch.stage == fetchingParcels
	c.fetch, c.fetchTimer = fetch{}, chore.After(c.now, fetchRest)
	if stopped {
		c.cfg.Log.Info("copied packed segments", "through", c.last.Index)
		c.restart(func() error { return nil })
	}
}

// askAhead asks for the next batch once all but the latest have been stored, so that at most two are in memory.
func (c *Core) askAhead() {
	if f := &c.fetch; f.asked.Before(f.promised) && f.promised.Index < f.through && !c.fetched().Before(f.asked) {
		c.askForParcels(f.promised)
	}
}

func (c *Core) askForParcels(after parcels.Spot) {
	f := &c.fetch
	f.asked, f.promised, f.askTimer = after, after, chore.After(c.now, askAgainAfter)
	c.send(f.from, &peermsg.Message{Kind: record.WantParcel, Part: &parcels.Parcel{After: after.Position, AfterParts: after.Parts, Last: datadir.Position{Index: f.through}, Batch: true}})
}

// sendParcel answers a request, if this log has the entry that it names and has applied what follows.
func (c *Core) sendParcel(addr string, want *parcels.Parcel) {
	through := min(want.Last.Index, c.applied.Index)
	if c.raft == nil || c.jobs >= maxPeerJobs || want.After.Index >= through || c.dir.At(want.After.Index) != want.After {
		return
	}
	var batch []*parcels.Parcel
	c.start(func() (err error) {
		batch, err = parcels.ReadBatch(c.dir, want, through)
		return err
	}, func(err error) {
		if c.upkeep.Damage.ReadFailed(err); c.raft == nil {
			return
		}
		for _, p := range batch {
			p.Until, p.UntilParts = batch[len(batch)-1].Last, batch[len(batch)-1].LastParts
			for at := 0; at < p.Bytes; at += partBytes {
				part := *p
				part.Offset, part.Data = at, p.Data[at:min(at+partBytes, p.Bytes)]
				c.send(addr, &peermsg.Message{Kind: record.Parcel, Part: &part})
			}
		}
	})
}

// receiveParcel joins the parts of a parcel. If one is lost, all from that parcel on is asked for again.
func (c *Core) receiveParcel(part *parcels.Parcel) {
	f := &c.fetch
	if f.stage != fetchingParcels {
		return
	}
	f.heardAt = c.now.Boot // even a repeat shows that the answer may be behind it
	if f.askTimer != 0 {
		f.askTimer = chore.After(c.now, askAgainAfter)
	}
	if part.Start().Before(c.fetched()) || part.Last.Index > f.through {
		return
	}
	f.arrived.Add(part)
	f.promised = parcels.Later(f.promised, parcels.Later(part.End(), parcels.Spot{Position: part.Until, Parts: part.UntilParts}))
	c.tickFetch()
}

// storeParcel appends the parcel that follows the log, which has arrived whole.
func (c *Core) storeParcel() {
	f := &c.fetch
	p := f.arrived.After(c.fetched())
	entries, err := p.Entries()
	if err != nil || c.overBudget(f.partBytes+p.Bytes) {
		c.endFetch()
		return
	}
	if c.noteChanges(raftlog.ToRaft(entries)); c.dirty || c.writing != nil {
		return // until the state is saved
	}
	f.storing = true
	c.start(func() error { return parcels.Store(c.dir, p, entries) }, func(err error) {
		if errors.Is(err, seglog.ErrFailed) {
			c.fail(errors.Join(err, c.dir.DropWitness()))
		}
		if f.stage != fetchingParcels { // the replica is starting over for another reason
			return
		}
		if f.storing, f.heardAt = false, c.now.Boot; err != nil {
			c.chores.Warn("cannot store a peer's segment", err)
			c.endFetch()
			return
		}
		c.last, c.durable, c.applied, c.commit = p.Last, p.Last.Index, p.Last, p.Last.Index
		f.parts, f.partBytes = p.LastParts, f.partBytes+p.Bytes
		if f.parts == 0 {
			f.partBytes = 0
		}
		f.arrived.DropBefore(c.fetched())
		c.tickFetch()
	})
}

// overBudget reports whether so many more bytes would take the log past Config.MaxBytes.
func (c *Core) overBudget(bytes int) bool {
	return c.cfg.MaxBytes > 0 && c.dir.Log.Bytes()+int64(bytes) > c.cfg.MaxBytes
}

// refusesForBudget reports whether a replica that has no vote yet lacks room for more entries. A voter
// takes them all, since the leader keeps to what a majority can store, and needs commits to free space.
func (c *Core) refusesForBudget(bytes int) bool {
	if c.writing != nil {
		bytes += c.writing.bytes
	}
	c.outOfBudget = !c.roster.Votes(c.state.ID) && c.overBudget(bytes+c.queued.bytes)
	return c.outOfBudget
}
