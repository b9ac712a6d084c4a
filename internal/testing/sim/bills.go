package sim

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/actor"
	"github.com/larchpoint/plimsoll/internal/testing/sim/database"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
)

// BillsPath is the first biller's database in a run's directory.
func BillsPath(dir string) string { return actor.BillsPath(filepath.Join(dir, actor.BillerName(0))) }

// bills follows what the biller says it does, and at the end reads what it did.
type bills struct {
	*run
	biller *process
	rivals []*process     // the biller, and its standby if that is on this machine
	remote *remoteStandby // nil unless the standby has a machine of its own
	leases []*lease

	directDB string           // the biller's database, by a way that has no faults
	server   *database.Server // nil with SQLite
	dbAddr   string           // where billers reach that server
	dropped  atomic.Bool

	mu sync.Mutex
	report.Biller
	parts      []actor.Part
	closed     event.Time                // the end of the last window closed on its present disk
	furthest   event.Time                // and on any earlier disk
	closedBy   map[*process]event.Time   // likewise, by each of the rivals on the present disk
	closedOnce map[event.Time]bool       // the ends of the windows closed on the present disk
	seenAt     map[event.Time]event.Time // with a standby: when a query first saw each window there, by its end
	closing    *process                  // the rival that committed last
	victims    map[int]*process          // the rival that each fault hit, by index into Workload.Faults
	watermark  event.Time
	movedAt    time.Duration
}

func (r *run) newBills(i int) *bills {
	name := actor.BillerName(i)
	dir := filepath.Join(r.Dir, name)
	b := &bills{run: r, directDB: actor.BillsPath(dir), closedBy: map[*process]event.Time{}, closedOnce: map[event.Time]bool{}}
	b.Biller.Biller, b.victims, b.seenAt = i, map[int]*process{}, map[event.Time]event.Time{}
	names := []string{name}
	if r.Workload.Standby && r.layout.standbys == nil {
		names = append(names, name+standbySuffix)
	}
	for _, name := range names {
		p := r.newProcess(name, actor.Spec{Role: actor.Biller, Biller: i, Dir: dir, DB: b.directDB})
		p.takeNote = func(note actor.Note) { b.take(p, note) }
		b.rivals = append(b.rivals, p)
	}
	b.biller, b.closing = b.rivals[0], b.rivals[0]
	return b
}

func (b *bills) start(ctx context.Context) {
	for _, i := range b.Workload.CellsOf(b.biller.spec.Biller) {
		b.leases = append(b.leases, b.newLease(ctx, i, "biller", func(ctx context.Context) (cell.Cursor, error) {
			head, err := b.clients[i].Watermark(ctx) // the biller holds retention back by itself
			return head.Cursor, err
		}))
	}
	if b.biller.isTally() || b.Workload.Standby && b.Postgres {
		b.spawn(func() error { return b.watchCloses(ctx) })
	}
	if b.biller.isTally() && b.Workload.Backlog.LevelBy > 0 {
		b.spawn(func() error { return b.watchBacklog(ctx) })
	}
}

func (b *bills) take(from *process, note actor.Note) {
	b.mu.Lock()
	defer b.mu.Unlock()
	t := b.timeline.Load()
	if note.Closed != nil {
		b.takeClosed(from, *note.Closed)
	}
	if note.Part != nil {
		b.closing = from
		b.takePart(*note.Part)
	}
	if m := note.Watermark; m != nil && m.Watermark > b.watermark {
		if at := m.At.Sub(t.Origin); t.Start != event.Unset && at > 0 {
			if !b.biller.isTally() {
				b.Stall, b.movedAt = max(b.Stall, at-b.movedAt), at
			}
			if m.Watermark >= t.Origin && b.BacklogRead == 0 {
				b.BacklogRead = at
			}
		}
		b.watermark, b.Read = m.Watermark, b.rises(b.Read, m.Watermark, m.At)
	}
}

// see takes a window that a query has found. An actor reports its own commits, but one that is frozen with its
// COMMIT under way does so only when it wakes, although readers have had the window all along.
func (b *bills) see(c actor.Closed) {
	if b.biller.isTally() {
		b.take(b.biller, actor.Note{Closed: &c})
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, seen := b.seenAt[c.End]; !seen {
		b.seenAt[c.End] = c.At
	}
}

// takeClosed notes a window's commit. The notes of two rivals may arrive out of order. The caller holds b.mu.
func (b *bills) takeClosed(from *process, c actor.Closed) {
	if c.Start < b.closedBy[from] || b.closedOnce[c.End] {
		b.violations.Addf("P7", "the biller closed window %s after it had closed up to %s", c.Start, b.closed)
	}
	if at, seen := b.seenAt[c.End]; seen {
		c.At = min(c.At, at)
	}
	t, w := b.timeline.Load(), b.Workload
	if end := c.End.Sub(t.Origin); t.Start != event.Unset && c.End > b.furthest && end > -w.Backlog.Span {
		b.Closes = append(b.Closes, report.Close{End: end, At: c.At.Sub(t.Origin)})
		if b.NarrateWindows && end > 0 && end <= w.Duration {
			b.narrate("billed the window %s, %.1f s after its end%s%s", c.Start.Std().Format(time.TimeOnly), c.At.Sub(c.End).Seconds(), b.restOf(c.End), b.proofOf(c))
		}
	}
	b.closedBy[from], b.closedOnce[c.End] = c.End, true
	if c.End > b.closed {
		b.closed, b.closing = c.End, from
	}
}

// forget allows windows to be closed again, since the database that had them is gone.
func (b *bills) forget() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.furthest, b.closed = max(b.furthest, b.closed), event.Unset
	clear(b.closedBy)
	clear(b.closedOnce)
	clear(b.seenAt)
}

// awaitFinal waits for the last window.
func (b *bills) awaitFinal(ctx context.Context, final event.Time) error {
	until := final.Window(b.Workload.Window)
	b.BilledUntil = until
	return retry(ctx, b.patience(), fmt.Sprint("billing up to ", final), func(context.Context) error {
		b.mu.Lock()
		defer b.mu.Unlock()
		// A run shorter than a window may have none to close.
		first := b.timeline.Load().Origin.Add(-b.Workload.Backlog.Span)
		if b.watermark < final && !b.biller.isTally() || b.closed < until && first < until {
			return fmt.Errorf("the biller has read up to %s and closed up to %s", b.watermark, b.closed)
		}
		return nil
	})
}

// finish stops the biller and reads its database.
func (b *bills) finish(ctx context.Context) error {
	for _, p := range b.rivals {
		p.stop(stopTimeout)
	}
	if err := b.remote.dismiss(ctx); err != nil {
		return err
	}
	spans, err := b.readWindows(ctx)
	if err != nil {
		return err
	}
	errs := []error{b.readRows(ctx, spans)}
	// A new biller needs the whole log, and a window to compare.
	if b.closesByTenant() && b.Workload.Retain > b.elapsed()+b.patience() && b.Windows > 0 {
		errs = append(errs, b.compareWithWholeWindows(ctx, spans))
	}
	for _, l := range b.leases {
		errs = append(errs, l.release(ctx))
	}
	return errors.Join(errs...)
}
