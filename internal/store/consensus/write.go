package consensus

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/raftlog"
)

// maxQueuedBytes limits the entries that wait for a follower's disk. Beyond it appends are dropped.
const maxQueuedBytes = 128 << 20

const defaultEarlyBytes = 256 << 10

// writer is the group commit: one write runs while the next gathers. Large entries are copied into
// the log meanwhile, so that the next write has only to sync them.
type writer struct {
	// queued is the next write, which is still gathering.
	queued write
	// dirty is true if the state has changed since the last write was taken.
	dirty bool
	// writing is the write that has been taken and has not succeeded, or nil. It is running, or else waits for space.
	writing *write
	running bool
	// early is true while a job appends queued entries ahead of their write. That job began at earlyAt.
	early   bool
	earlyAt time.Duration
	// writeErr is the result of the last write. A write that found the disk full is tried again at writeWait.
	writeErr  error
	writeWait chore.Timer

	// last is the end of the log as Raft sees it, including entries that have yet to be written.
	last datadir.Position
	// durable is the entry up to which the log is synced, and will not be replaced by any queued write. It is at most last.Index.
	durable uint64
	// savedTerm is the term in the last state that was synced.
	savedTerm uint64
	// slowest is the time of the slowest recent write.
	slowest time.Duration
}

// write is what must be on disk before some messages may be sent.
type write struct {
	state    *datadir.State
	entries  []*pb.Entry
	bytes    int
	logged   int              // how many of the entries are in the log already
	witness  *datadir.Witness // nil while the disk is in doubt
	lost     datadir.Position // the least that the witness may say
	replies  []*pb.Message
	began    time.Duration
	appended *atomic.Bool // set by its job, once only the sync is left
}

func (c *Core) enqueue(m *pb.Message) {
	c.queued.replies = append(c.queued.replies, m.Responses...)
	if len(m.Entries) == 0 {
		return
	}
	first, last := m.Entries[0], m.Entries[len(m.Entries)-1]
	if first.GetIndex() <= c.last.Index {
		c.durable = min(c.durable, first.GetIndex()-1)
		c.storage.forgetFetched()
		c.upkeep.Damage.Forget()
	}
	c.noteChanges(m.Entries)
	c.last = datadir.Position{Term: last.GetTerm(), Index: last.GetIndex()}
	c.queued.entries = raftlog.Extend(c.queued.entries, m.Entries)
	c.queued.logged = min(c.queued.logged, len(c.queued.entries)-len(m.Entries))
	c.queued.bytes += raftlog.DataBytes(m.Entries)
}

// noteChanges has the next write save where entries that are about to be written change the members.
func (c *Core) noteChanges(entries []*pb.Entry) {
	for _, e := range entries {
		if at := (datadir.Position{Term: e.GetTerm(), Index: e.GetIndex()}); e.GetType() != pb.EntryNormal && !slices.Contains(c.state.Changing, at) {
			c.state.Changing, c.dirty = append(slices.Clip(c.state.Changing), at), true
		}
	}
}

func (c *Core) takeWrite() *write {
	w := c.queued
	c.queued = write{}
	last := c.last
	w.began, w.appended = c.now.Boot, new(atomic.Bool)
	if c.dirty {
		c.state.Serial, c.state.InDoubt = c.state.Serial+1, c.gate != nil
		w.state, c.dirty = new(c.state), false
	}
	if c.blank() {
		last = datadir.Position{} // its id has acknowledged nothing, and joining a cell erases the log
	}
	if c.gate == nil {
		// What an old disk has lost stays in the witness, in case the disk is rolled back again.
		f := c.state.Fence
		w.lost = f.Witnessed
		w.witness = &datadir.Witness{
			Boot: c.cfg.BootID, ID: c.state.ID, Serial: c.state.Serial, Term: c.state.Term, Last: datadir.Later(last, w.lost), Line: c.state.Line,
			Committed: f.Committed, Life: c.state.Charter.Life,
		}
		if c.raft != nil {
			w.witness.Committed = datadir.Later(f.Committed, c.given())
		}
	}
	return &w
}

func (c *Core) startWrite() {
	if c.change != nil || c.work.Err != nil {
		return
	}
	if c.early {
		return
	}
	if c.running {
		c.appendEarly()
		return
	}
	for c.writing == nil && !c.dirty && len(c.queued.entries) == 0 {
		replies := c.queued.replies
		if len(replies) == 0 {
			return
		}
		c.queued.replies = nil
		c.release(replies)
	}
	if c.writing == nil {
		c.writing = c.takeWrite()
	} else if !c.writeWait.Due(c.now, retryEvery) {
		return
	}
	w := c.writing
	c.running = true
	if c.writeErr != nil { // waiting for space says nothing of the disk's speed
		w.began = c.now.Boot
	}
	c.start(func() error { return w.run(c.dir) }, c.wrote)
}

// appendEarly copies a large write's entries into the log while the write before it syncs, so
// that the disk is never idle. It acknowledges nothing: they stay queued for their own sync.
func (c *Core) appendEarly() {
	q := &c.queued
	if q.bytes < c.cfg.EarlyBytes || q.logged == len(q.entries) || c.dirty || !c.writing.appended.Load() {
		return
	}
	entries, cuts := raftlog.FromRaft(q.entries[q.logged:]), c.storage.cuts
	if entries[0].Index != c.dir.Log.LastIndex()+1 { // to replace entries, the witness must be told first
		return
	}
	c.early, c.earlyAt = true, c.now.Boot
	c.start(func() error { return c.dir.Log.Append(entries) }, func(err error) {
		// After a failure the write itself appends them again, and meets the cause.
		c.early = false
		if err == nil && c.raft != nil && cuts == c.storage.cuts {
			q.logged += len(entries)
		} else if err != nil && c.writing != nil {
			c.writing.appended.Store(false)
		}
	})
}

func (c *Core) release(replies []*pb.Message) {
	for _, m := range replies {
		c.deliver(m)
	}
	c.drain()
}

// run can be repeated after a full disk.
func (w *write) run(f *datadir.Dir) error {
	err := w.save(f)
	if err != nil && !datadir.IsFull(err) {
		// The page cache may now differ from the disk, so the next start must ask the peers.
		return errors.Join(fmt.Errorf("writing to %s: %w", f.Path(), err), f.DropWitness())
	}
	return err
}

func (w *write) save(f *datadir.Dir) error {
	if w.state != nil {
		if err := f.SaveState(*w.state); err != nil {
			return err
		}
	}
	if len(w.entries) > 0 {
		fresh := w.entries[w.logged:]
		if len(fresh) > 0 && fresh[0].GetIndex() <= f.Log.LastIndex() && w.witness != nil {
			// A crash may leave the log cut here, and that is not an old disk.
			cut := *w.witness
			cut.Last = datadir.Later(f.At(fresh[0].GetIndex()-1), w.lost)
			if err := f.Attest(cut); err != nil {
				return err
			}
		}
		if err := f.Log.Append(raftlog.FromRaft(fresh)); err != nil {
			return err
		}
		w.logged = len(w.entries) // appending them again would cut off what is appended early behind them
		w.appended.Store(true)
		if last := w.entries[w.logged-1].GetIndex(); f.Log.LastIndex() < last {
			return fmt.Errorf("entry %d was about to be acknowledged, and the log ends at %d", last, f.Log.LastIndex())
		}
		if err := f.Log.Sync(); err != nil {
			return err
		}
	}
	if w.witness == nil {
		return nil
	}
	return f.Attest(*w.witness)
}

func (c *Core) wrote(err error) {
	w := c.writing
	if datadir.IsFull(err) && c.writeErr == nil {
		c.cfg.Log.Error("the disk is full", "error", err)
	}
	c.running, c.writeErr = false, err
	if err != nil {
		if !datadir.IsFull(err) {
			c.fail(err)
		}
		return
	}
	c.writing = nil
	c.noteWrite(c.now.Boot - w.began)
	if w.state != nil {
		c.savedTerm = w.state.Term
	}
	if c.raft == nil {
		return
	}
	if len(w.entries) > 0 {
		c.storage.remember(w.entries)
		c.durable = w.entries[len(w.entries)-1].GetIndex()
		if len(c.queued.entries) > 0 {
			c.durable = min(c.durable, c.queued.entries[0].GetIndex()-1)
		}
	}
	c.release(w.replies)
}

// congested reports whether a follower should drop appends, which the leader will send again.
func (c *Core) congested() bool {
	return c.writeErr != nil || c.queued.bytes > maxQueuedBytes || len(c.queued.replies) > 16*maxInFlight
}
