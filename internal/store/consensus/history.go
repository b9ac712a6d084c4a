package consensus

import (
	"errors"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// Raft sends entries one by one, so a packed segment would be unpacked, stored at four times its
// size, and packed again. A replica that lacks whole packed segments takes them as files instead:
//
//  1. It asks the leader for a checkpoint, and installs it. That stops Raft.
//  2. It asks for a parcel after its last entry, appends it, and repeats. A parcel is a packed
//     segment, or else entries up to the start of the next one.
//  3. It starts Raft again, which brings the rest.
//
// Both logs are committed as far as the parcels go, and each parcel names the entry that it follows.
// So the log only grows by entries that Raft would have brought. The checkpoint is never behind them,
// so the App and the members need none of them. Stopping at any step leaves an ordinary follower.

const (
	parcelBytes = 4 * maxMessageBytes // of entries; a packed segment goes whole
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
	stage    fetchStage
	from     string
	through  uint64           // the last entry to ask for
	after    datadir.Position // the entry that the next parcel follows
	arriving *parcel          // so far; once whole, it waits here for the one before it to be stored
	storing  bool
	askTimer chore.Timer
	heardAt  time.Duration
}

// parcel is committed entries. In a request it has only After, and in Last the most that is wanted.
type parcel struct {
	After, Last datadir.Position
	Packed      *seglog.Packed `json:",omitempty"` // if nil, data is encoded entries
	// A message has the part of data that starts at Offset, of Bytes in all.
	Offset, Bytes int
	data          []byte
}

func (p *parcel) whole() bool { return p != nil && len(p.data) == p.Bytes }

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
	switch {
	case f.stage == notFetching, f.storing:
	case c.now.Boot-f.heardAt > fetchPatience || !c.majorityWithout():
		c.endFetch()
	case f.stage == fetchingCheckpoint:
		c.wantCheckpoint(f.from)
	case f.arriving.whole():
		c.storeParcel()
	case c.last.Index >= f.through:
		c.endFetch()
	default:
		if f.after.Index < c.last.Index || f.askTimer == 0 {
			f.after = c.last
		}
		c.askForParcel()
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

func (c *Core) askForParcel() {
	if f := &c.fetch; f.after.Index < f.through && f.askTimer.Due(c.now, askAgainAfter) {
		c.send(f.from, &Message{kind: record.WantParcel, parcel: &parcel{After: f.after, Last: datadir.Position{Index: f.through}}})
	}
}

// sendParcel answers a request, if this log has the entry that it names and has applied what follows.
func (c *Core) sendParcel(addr string, want *parcel) {
	through := min(want.Last.Index, c.applied.Index)
	if c.raft == nil || c.jobs >= maxPeerJobs || want.After.Index >= through || c.dir.At(want.After.Index) != want.After {
		return
	}
	p := &parcel{After: want.After}
	c.start(func() error { return readParcel(c.dir, p, through) }, func(err error) {
		if c.upkeep.Damage.ReadFailed(err); err != nil || c.raft == nil {
			return
		}
		for at := 0; at < p.Bytes; at += partBytes {
			part := *p
			part.Offset, part.data = at, p.data[at:min(at+partBytes, p.Bytes)]
			c.send(addr, &Message{kind: record.Parcel, parcel: &part})
		}
	})
}

// readParcel fills p with what follows p.After, up to the entry through at most.
func readParcel(f *datadir.Dir, p *parcel, through uint64) error {
	packed, end, err := f.Log.Export(p.After.Index + 1)
	if err != nil {
		return err
	}
	if packed != nil && packed.Last <= through {
		p.Packed, p.data = packed, packed.Data
		p.Last, p.Bytes = datadir.Position{Term: packed.Terms[len(packed.Terms)-1].Term, Index: packed.Last}, len(p.data)
		return nil
	}
	entries, err := f.Log.Read(p.After.Index+1, min(end, through+1), parcelBytes)
	for _, e := range entries {
		p.data = append(appendEntryHead(p.data, e, len(e.Data)), e.Data...)
		p.Last, p.Bytes = datadir.Position{Term: e.Term, Index: e.Index}, len(p.data)
	}
	return err
}

// receiveParcel joins the parts of a parcel. If one is lost, the whole is asked for again.
func (c *Core) receiveParcel(part *parcel) {
	f := &c.fetch
	if f.stage != fetchingParcels {
		return
	}
	f.heardAt = c.now.Boot // even a repeat shows that the answer may be behind it
	if f.askTimer != 0 {
		f.askTimer = chore.After(c.now, askAgainAfter)
	}
	switch p := f.arriving; {
	case part.After != f.after || part.Last.Index > f.through || p.whole():
		return
	case part.Offset == 0 && len(part.data) <= part.Bytes && part.Bytes <= 4*seglog.MaxEntryBytes:
		f.arriving = new(*part)
		f.arriving.data = append(make([]byte, 0, part.Bytes), part.data...)
	case p != nil && p.Last == part.Last && p.Bytes == part.Bytes && len(p.data) == part.Offset:
		p.data = append(p.data, part.data...)
	default:
		return
	}
	c.tickFetch()
}

// storeParcel appends the parcel that has arrived, and asks for the next meanwhile.
func (c *Core) storeParcel() {
	f := &c.fetch
	p := f.arriving
	entries, err := p.entries()
	if err != nil || p.After != c.last || c.overBudget(p.Bytes) {
		c.endFetch()
		return
	}
	if c.noteChanges(toRaft(entries)); c.dirty || c.writing != nil {
		return // until the state is saved
	}
	f.arriving, f.after, f.askTimer, f.storing = nil, p.Last, 0, true
	c.askForParcel()
	c.start(func() error { return appendParcel(c.dir, p, entries) }, func(err error) {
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
		c.tickFetch()
	})
}

// entries returns those of a parcel that is not packed.
func (p *parcel) entries() ([]seglog.Entry, error) {
	if p.Packed != nil {
		return nil, nil
	}
	return decodeEntries(p.data)
}

func appendParcel(f *datadir.Dir, p *parcel, entries []seglog.Entry) error {
	if p.Packed != nil {
		packed := *p.Packed
		packed.Data = p.data
		return f.Log.Adopt(&packed)
	}
	if err := f.Log.Append(entries); err != nil {
		return err
	}
	return f.Log.Sync()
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
