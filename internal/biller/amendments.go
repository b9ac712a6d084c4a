package biller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/amendment"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/reader"
)

// An amendment is due in a window that was open for every tenant when the cell committed it. Each page says how many
// amendments its replica had, and is folded only once the pass has that many. So every biller knows of an
// amendment before it closes that window, and the rows depend only on the logs.

// amendments is those that a pass knows of.
type amendments struct {
	mu     sync.Mutex
	billed []*bills.Amendment          // by the database, when the pass began
	bySlot map[int]bills.AmendmentPage // without the billed ones, which Total counts
	all    []*bills.Amendment          // each id once; it is replaced, and never changed
}

// known is billing.Options.Amendments.
func (a *amendments) known() []*bills.Amendment {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.all
}

func (a *amendments) of(slot int) bills.AmendmentPage {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.bySlot[slot]
}

// set replaces a cell's amendments. A cell that has taken over from another has copies of that one's.
func (a *amendments) set(slot int, page bills.AmendmentPage) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.bySlot[slot], a.all = page, a.billed
	for _, slot := range slices.Sorted(maps.Keys(a.bySlot)) {
		a.all = slices.Concat(a.all, amendment.Lacking(a.all, a.bySlot[slot].Amendments))
	}
}

// loadAmendments begins with those of the database, which may be from a cell that is no longer read.
func (p *pass) loadAmendments(ctx context.Context) error {
	billed, err := query(ctx, p.biller, p.db.Amendments)
	p.amendments = &amendments{billed: billed, all: billed, bySlot: map[int]bills.AmendmentPage{}}
	return err
}

// followAmendments fetches those that a page shows the pass to lack.
func (p *pass) followAmendments(ctx context.Context, slot int, page *reader.Page) error {
	had := p.amendments.of(slot)
	if had.Life != page.Cursor.Life { // a recovery may have lost some
		had = bills.AmendmentPage{Life: page.Cursor.Life}
		p.amendments.set(slot, had)
	}
	if page.Amendments <= had.Total {
		return nil
	}
	more, err := p.sources[slot].Amendments(ctx, had.Total)
	if err == nil && (more.Life != had.Life || more.Total < page.Amendments) {
		clock.Sleep(ctx, pinInterval)
		return fmt.Errorf("%w: %s did not give the amendments that its log shows", errReread, p.pin.Cells[slot].Name)
	}
	if err != nil {
		return fmt.Errorf("reading the amendments of cell %q: %w", p.pin.Cells[slot].Name, err)
	}
	if had.Total == 0 {
		if err := p.ask(ctx, func(ctx context.Context) error { return p.db.NoteAmending(ctx, p.pin.Cells[slot].ID) }); err != nil {
			return err
		}
	}
	more.Amendments = slices.Concat(had.Amendments, amendment.Lacking(p.amendments.billed, more.Amendments))
	p.amendments.set(slot, more)
	return nil
}

// checkAmendments fails if the cell has an amendment that is due after the base checkpoint. A cell that is marked as dropped takes no more.
func (d *departure) checkAmendments(ctx context.Context, base event.Time) error {
	ctx, cancel := context.WithTimeout(ctx, cellPatience)
	defer cancel()
	all, err := d.sources[d.slot].Amendments(ctx, 0)
	if err != nil {
		return err
	}
	for _, a := range all.Amendments {
		d.until = max(d.until, a.Due.Window(d.window).Add(d.window))
	}
	return d.checkBase(base)
}
