package biller

import (
	"context"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
)

// A commit of rows needs a number above all that the database has given out, even those that it has since
// lost. So it gets the time in microseconds, which passes faster than commits are made. Once for a session
// is not enough: a failover can lose all that a rival did, and leave the database as this biller last saw it.

// renumberAfter is less than any failover takes.
const renumberAfter = time.Second

// cellClocks is the answers of those cells that gave one.
type cellClocks struct {
	answers []cell.Watermark
	at      time.Time // by the wall clock, which counts a pause of the machine
}

func (w *writer) askClocks(ctx context.Context) cellClocks {
	answers := w.watermarks(ctx)
	return cellClocks{answers, time.Now().Round(0)}
}

func isRecent(at time.Time) bool { return time.Since(at).Abs() < renumberAfter }

func (w *writer) needsNumber() bool { return !isRecent(w.numberedAt) }

// renumber raises the session's numbers to the earliest of the cells' times, since one clock that was far
// ahead would keep them ahead of all later times. Only the first time does it make do with fewer clocks.
// It also tells the write how far such lost commits can have reached.
func (w *writer) renumber(ctx context.Context, write *billdb.Write) {
	if !w.needsNumber() {
		return
	}
	if !isRecent(w.clocks.at) {
		w.clocks = w.askClocks(ctx)
	}
	first, now, sealed, answers := w.numberedAt.IsZero(), event.MaxTime, event.MaxTime, w.clocks.answers
	for _, answer := range answers {
		now, sealed = min(now, answer.CellClock), min(sealed, w.pin.CloseAt.Due(answer.Watermark, answer.Cutoff))
	}
	if len(answers) == 0 {
		now = event.TimeOf(time.Now())
	}
	if !w.session.Closed().ByTenant {
		write.Due = min(sealed, now)
	} else if first { // parts pass the watermark, and never catch up with a time that is renewed
		write.Due = now
	}
	if first || len(answers) == len(slices.DeleteFunc(slices.Clone(w.pin.Cells), func(c billdb.Cell) bool { return c.Dropped() })) {
		w.session.NumberFrom(max(int64(now), w.lastCommit+1))
	}
	w.numberedAt = w.clocks.at
}
