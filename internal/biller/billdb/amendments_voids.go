package billdb

import (
	"context"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/format/amendment"
)

// A void is worked out once, so a late event can leave it too large or too small. An adjustment names no sandbox. So a
// void is listed whenever events adjust one of its windows for its tenant, in a row that it had not seen.

// checkVoids lists such voids in the last of some windows, of which the database has none yet. due has the amendments
// that are due by that window's end, and fresh those among them that it is to record.
func (s *Session) checkVoids(ctx context.Context, windows []*core.Window, due, fresh []*bills.Amendment) error {
	w, length := windows[len(windows)-1], s.pin.Window()
	for _, void := range amendment.VoidsInForce(due) {
		unseen, find := windows[len(windows)-1:], voidCheck{void, due, length, event.MaxTime}
		if slices.Contains(fresh, void) { // windows may have closed while it was worked out and committed
			unseen = windows
			if err := find.inDatabase(ctx, s.db, w.Start); err != nil {
				return err
			}
		}
		for _, w := range unseen {
			if err := find.inWindow(w); err != nil {
				return err
			}
		}
		if find.first != event.MaxTime {
			addUnresolved(w, billing.Unresolved{For: find.first, Reason: billing.Voided, Tenant: void.Tenant, Sandbox: void.Void.Sandbox, Detail: void.ID})
		}
	}
	return nil
}

// voidCheck looks for the first of a void's windows that events have adjusted.
type voidCheck struct {
	void       *bills.Amendment
	amendments []*bills.Amendment
	length     time.Duration // of a window
	first      event.Time    // MaxTime until one is found
}

func (c *voidCheck) inDatabase(ctx context.Context, db *DB, before event.Time) error {
	reader := db.LineReader()
	for a, err := range db.Adjustments(ctx, c.void.Tenant, c.void.Void.Seen, before) {
		if err != nil {
			return err
		}
		if !c.isOpen(a.For) {
			continue
		}
		var lines []billing.RowLine
		for line, err := range reader.Lines(ctx, &a.Row) {
			if err != nil {
				return err
			}
			lines = append(lines, line)
		}
		c.compare(a.Start, a.For, lines)
	}
	return nil
}

func (c *voidCheck) inWindow(w *core.Window) error {
	if len(w.Adjustments) == 0 || w.Start < c.void.Void.Seen {
		return nil
	}
	last := w.Adjustments[len(w.Adjustments)-1].For
	for start := max(c.void.Void.From.Window(c.length), w.Adjustments[0].For); start <= last && c.isOpen(start); start = start.Add(c.length) {
		a := w.Adjustment(start, c.void.Tenant)
		if a == nil {
			continue
		}
		row, err := a.RowWithLines(w.Start, w.End)
		if err != nil {
			return err
		}
		if row.Lines == nil {
			row.Lines = []billing.RowLine{row.Whole()}
		}
		c.compare(w.Start, start, row.Lines)
	}
	return nil
}

// isOpen reports whether a window is one of the void's, and is before the first that has been found.
func (c *voidCheck) isOpen(start event.Time) bool {
	return c.void.Void.From.Window(c.length) <= start && start < min(c.void.Void.To, c.first)
}

// compare notes an adjusted window, unless amendments account for all the lines that the row at start adds to it.
func (c *voidCheck) compare(start, adjusted event.Time, lines []billing.RowLine) {
	var rest amendment.Total
	for _, l := range lines {
		rest.Add(new(l.Public()), 1)
	}
	for _, a := range c.amendments {
		if a.Tenant != c.void.Tenant || a.Due.Window(c.length) != start {
			continue
		}
		for _, l := range amendment.LinesFor(a, adjusted, c.length) {
			rest.Add(&l, -1)
		}
	}
	if len(rest.Lines()) > 0 {
		c.first = adjusted
	}
}
