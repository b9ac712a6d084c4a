// Package meters finds what each sandbox's meters added to a tenant's bills. The billing database has meters only by
// tenant and line, so they are read from the cells again, and are known only as long as those retain the events.
package meters

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/reader"
)

// giveUp is how long a cell may be silent.
const giveUp = 10 * time.Second

// Query selects the meters whose events are placed in [From, To). So a late event counts at the time that it is for.
type Query struct {
	Tenant  string
	Sandbox string // if empty, all of the tenant's, and the events that name none
	// From and To need not be ends of windows.
	From, To event.Time
	// Billed is how far the tenant has been billed. The events that are due later are left out.
	Billed event.Time
}

// Use is one meter of one event.
type Use struct {
	Sandbox    string
	Time       event.Time // the event's place
	Dimensions sets.Dimensions
	Name       string
	Amount     int64
}

// Read visits the meters in each of the database's cells, which must be among those given. It fails if it cannot find them all.
func Read(ctx context.Context, db *billdb.DB, cells []*reader.Client, q Query, visit func(Use) error) error {
	pin, err := db.Pinned(ctx)
	if err != nil || q.From >= q.To {
		return err
	}
	leftOut, err := db.LeftOutBefore(ctx)
	if err != nil {
		return err
	}
	if err := q.checkResealed(ctx, db, q.From.Window(pin.Window())); err != nil {
		return err
	}
	since := max(q.From, leftOut, event.Unset.Add(pin.Window())) // a cell takes any earlier time for its oldest retained window
	for _, billed := range pin.Cells {
		if billed.Dropped() && billed.Until <= since || billed.From >= q.Billed {
			continue
		}
		at := slices.IndexFunc(cells, func(c *reader.Client) bool { return c.Cell() == billed.Name })
		if at < 0 {
			return fmt.Errorf("the range's meters must be read from cell %s too, which was not given", billed.Name)
		}
		if err := checkCompared(ctx, cells[at], q.Billed.Window(pin.Window()).Add(-pin.Window())); err != nil {
			return err
		}
		options := reader.StreamOptions{Tenant: q.Tenant, Sandbox: q.Sandbox, Since: since, Before: q.Billed, Bare: true, Joined: true, GiveUp: giveUp}
		err := cells[at].Stream(ctx, options).Each(ctx, func(page *reader.Page) error {
			if page.Cursor.Cell != billed.ID {
				return errors.New("it is another cell than the one of that name which the database bills")
			}
			for i := range page.Batches {
				if err := q.visitBatch(&page.Batches[i], pin.CloseAt, since, visit); err != nil {
					return err
				}
			}
			return nil
		})
		if cell.CodeOf(err) == cell.CursorExpired {
			return fmt.Errorf("cell %s no longer has all the events of the range, which alone have each sandbox's meters; begin at a window that `plimsoll windows` lists", billed.Name)
		} else if err != nil {
			return fmt.Errorf("reading meters from cell %s: %w", billed.Name, err)
		}
	}
	return nil
}

// checkResealed fails if a recovery may have lost meters that were billed for the windows from first on. A late event was
// lost with the window that it was moved to, and was billed between that window and the one that records the recovery.
func (q *Query) checkResealed(ctx context.Context, db *billdb.DB, first event.Time) error {
	unknown := func(window event.Time) error {
		return fmt.Errorf("the meters of the window at %v are not known: since a recovery, a cell has other events than were billed", window)
	}
	from, to := event.MaxTime, event.Unset
	for u, err := range db.UnresolvedAbout(ctx, q.Tenant, first, max(q.To, q.Billed)) {
		switch {
		case err != nil:
			return err
		case u.Reason != billing.Resealed || u.For < first:
		case u.For < q.To:
			return unknown(u.For)
		default:
			from, to = min(from, u.For), max(to, u.Start)
		}
	}
	if from >= to {
		return nil
	}
	for a, err := range db.Adjustments(ctx, q.Tenant, from, to) {
		if err != nil {
			return err
		}
		if len(a.Values) > 0 && first <= a.For && a.For < q.To {
			return unknown(a.For)
		}
	}
	return nil
}

// checkCompared fails if a recovery has resealed the last billed window. The database shows what that recovery
// has lost only from its next window on.
func checkCompared(ctx context.Context, c *reader.Client, last event.Time) error {
	ctx, cancel := context.WithTimeout(ctx, giveUp)
	defer cancel()
	switch _, err := c.Window(ctx, last); {
	case cell.CodeOf(err) == cell.Resealed:
		return fmt.Errorf("cell %s has been recovered, and may lack meters; the biller has closed no window since, so try again once it has", c.Cell())
	case err != nil && cell.CodeOf(err) != cell.CursorExpired: // the stream says whether retention matters
		return fmt.Errorf("reading meters from cell %s: %w", c.Cell(), err)
	}
	return nil
}

func (q *Query) visitBatch(b *reader.Batch, closeAt fold.CloseAt, since event.Time, visit func(Use) error) error {
	amounts, places := b.Amounts, b.Times
	if len(b.Moves) > 0 {
		places = fold.PlacesOf(b.Columns, nil)
	}
	for i, ref := range b.Refs {
		shape := &b.Shapes[ref]
		own := amounts[:len(shape.Meters)]
		amounts = amounts[len(own):]
		if len(own) == 0 || shape.Tenant != q.Tenant || q.Sandbox != "" && shape.Sandbox != q.Sandbox {
			continue
		}
		if due := closeAt.Due(b.Times[i], b.Cutoff); places[i] < q.From || places[i] >= q.To || due < since || due >= q.Billed {
			continue
		}
		dimensions := sets.Dimensions(sets.AppendDimensions(nil, shape.Dimensions))
		for j, name := range shape.Meters {
			if err := visit(Use{shape.Sandbox, places[i], dimensions, name, own[j]}); err != nil {
				return err
			}
		}
	}
	return nil
}
