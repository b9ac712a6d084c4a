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

func billerName(i int) string { return fmt.Sprint("biller-", i) }

// BillsPath is the first biller's database in a run's directory.
func BillsPath(dir string) string { return actor.BillsPath(filepath.Join(dir, billerName(0))) }

// bills follows what the biller says it does, and at the end reads what it did.
type bills struct {
	*run
	biller *process
	leases []*lease

	directDB string           // the biller's database, by a way that has no faults
	server   *database.Server // nil with SQLite
	dropped  atomic.Bool

	mu sync.Mutex
	report.Biller
	parts     []actor.Part
	closed    event.Time // the end of the last window closed on its present disk
	furthest  event.Time // and on any
	watermark event.Time
	movedAt   time.Duration
}

func (b *bills) start(ctx context.Context) {
	for _, i := range b.Workload.CellsOf(b.biller.spec.Biller) {
		b.leases = append(b.leases, b.newLease(ctx, i, "biller", func(ctx context.Context) (cell.Cursor, error) {
			head, err := b.clients[i].Watermark(ctx) // the biller holds retention back by itself
			return head.Cursor, err
		}))
	}
	if !b.biller.isTally() {
		return
	}
	b.spawn(func() error { return b.watchCloses(ctx) })
	if b.Workload.Backlog.LevelBy > 0 {
		b.spawn(func() error { return b.watchBacklog(ctx) })
	}
}

func (b *bills) take(note actor.Note) {
	b.mu.Lock()
	defer b.mu.Unlock()
	t, w := b.timeline.Load(), b.Workload
	if c := note.Closed; c != nil {
		if c.Start < b.closed {
			b.violations.Addf("P7", "the biller closed window %s after it had closed up to %s", c.Start, b.closed)
		}
		if end := c.End.Sub(t.Origin); t.Start != event.Unset && c.End > b.furthest && end > -w.Backlog.Span {
			b.Closes = append(b.Closes, report.Close{End: end, At: c.At.Sub(t.Origin)})
			if b.NarrateWindows && end > 0 && end <= w.Duration {
				b.narrate("billed the window %s, %.1f s after its end%s", c.Start.Std().Format(time.TimeOnly), c.At.Sub(c.End).Seconds(), b.restOf(c.End))
			}
		}
		b.closed, b.furthest = c.End, max(b.furthest, c.End)
	}
	if note.Part != nil {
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
		b.watermark = m.Watermark
	}
}

// forget allows windows to be closed again, since the database that had them is gone.
func (b *bills) forget() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = event.Unset
}

// finish waits for the last window, stops the biller and reads its database.
func (b *bills) finish(ctx context.Context, final event.Time) error {
	until := final.Window(b.Workload.Window)
	err := retry(ctx, b.patience(), fmt.Sprint("billing up to ", final), func(context.Context) error {
		b.mu.Lock()
		defer b.mu.Unlock()
		// A run shorter than a window may have none to close.
		first := b.timeline.Load().Origin.Add(-b.Workload.Backlog.Span)
		if b.watermark < final && !b.biller.isTally() || b.closed < until && first < until {
			return fmt.Errorf("the biller has read up to %s and closed up to %s", b.watermark, b.closed)
		}
		return nil
	})
	if err != nil {
		return err
	}
	b.biller.stop(stopTimeout)
	b.BilledUntil = until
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
