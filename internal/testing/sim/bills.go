package sim

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/testing/sim/actor"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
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

	mu sync.Mutex
	report.Biller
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
				b.narrate("billed the window %s, %.1f s after its end", c.Start.Std().Format(time.TimeOnly), c.At.Sub(c.End).Seconds())
			}
		}
		b.closed, b.furthest = c.End, max(b.furthest, c.End)
	}
	if m := note.Watermark; m != nil && m.Watermark > b.watermark {
		if at := m.At.Sub(t.Origin); t.Start != event.Unset && at > 0 {
			b.Stall, b.movedAt = max(b.Stall, at-b.movedAt), at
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
		if first := b.timeline.Load().Origin.Add(-b.Workload.Backlog.Span); b.watermark < final || b.closed < until && first < until {
			return fmt.Errorf("the biller has read up to %s and closed up to %s", b.watermark, b.closed)
		}
		return nil
	})
	if err != nil {
		return err
	}
	b.biller.stop(stopTimeout)
	b.BilledUntil = until
	errs := []error{b.readDatabase(ctx)}
	for _, l := range b.leases {
		errs = append(errs, l.release(ctx))
	}
	return errors.Join(errs...)
}

func (b *bills) readDatabase(ctx context.Context) error {
	db, err := billdb.OpenExisting(ctx, actor.BillsPath(b.biller.spec.Dir))
	if err != nil {
		return err
	}
	defer db.Close()
	var last event.Time
	first := b.timeline.Load().Origin.Add(-b.Workload.Backlog.Span)
	for w, err := range db.Windows(ctx, event.Unset, b.BilledUntil) {
		if err != nil {
			return err
		}
		if w.Start < last {
			b.violations.Addf("P7", "the biller's database has window %s twice", w.Start)
		}
		if last = w.End; w.End > first || w.Events > 0 {
			b.Windows++
		}
	}
	for row, err := range db.Rows(ctx, event.Unset, b.BilledUntil) {
		if err != nil {
			return err
		}
		if n := len(b.Billed); n == 0 || b.Billed[n-1].Start != row.Start {
			b.Billed = append(b.Billed, check.Window{Start: row.Start})
		}
		w := &b.Billed[len(b.Billed)-1]
		w.Events, w.Tenants = w.Events+row.Events, w.Tenants+row.Events*check.TenantHash(row.Tenant)
	}
	return nil
}
