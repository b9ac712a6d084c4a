package cli

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/format/amendment"
)

const amendmentsPath = "/v1/amendments"

// restoreAmendments gives a cell amendments that a database has billed. The cell passes over those that it has.
func (f *storeFlags) restoreAmendments(ctx context.Context, c *console, billed []*bills.Amendment) error {
	for _, a := range billed {
		if err := f.call(ctx, c, http.MethodPost, amendmentsPath, a, nil); err != nil {
			return fmt.Errorf("giving the cell the amendment %q, which the database has billed: %w", a.ID, err)
		}
	}
	return nil
}

const nextRow = "next"

func (cmd *adjustCmd) parseRow() (err error) {
	if cmd.Row == "" || cmd.Row == nextRow {
		return nil
	}
	if cmd.firstRow, err = event.ParseTime(cmd.Row); err != nil {
		return fmt.Errorf("--row must be %s or a time: %w", nextRow, err)
	}
	return nil
}

// chooseRow makes a repeat due in the row that it first had, so that a receiver which has that row drops it. If the cell and
// the database have both gone back, only the operator knows whether an amendment is a repeat, so --row is required.
func (r *adjusting) chooseRow(a *bills.Amendment) error {
	window, last := r.pin.Window(), a.Changes[len(a.Changes)-1]
	earliest := last.For.Add(time.Duration(last.Windows) * window) // the first row that can have had it
	switch row := r.firstRow; {
	case r.Row == "" && earliest < r.lostBefore && !r.DryRun:
		return fmt.Errorf("a cell was recovered or dropped, so amendments from before %v may be lost, and a receiver may have this one already. "+
			"If it is new, add --row %s. If you are repeating it, give --row the window_start that it first had", r.lostBefore, nextRow)
	case row == event.Unset:
		return nil
	case row != row.Window(window):
		return fmt.Errorf("--row %v is inside a window: give its start, which is %v", row, row.Window(window))
	case row >= r.lostBefore:
		return fmt.Errorf("no cell has lost a billed amendment of the window at %v, so no receiver has this one: give --row %s", row, nextRow)
	case row < earliest:
		return fmt.Errorf("--row %v cannot have had this amendment, which corrects the windows until %v", row, earliest)
	case r.closed.Whole <= row && row < r.closed.Tenants.Of(r.Tenant): // the database could not tell that it had missed it
		return fmt.Errorf("the window at %v is closed only for some tenants: wait until it has closed for all", row)
	}
	if a.Due = r.firstRow; a.Void != nil {
		a.Void.Seen = min(a.Void.Seen, a.Due)
	}
	return nil
}

// giveAmendments gives a recovered cell the billed amendments that it has lost.
func (cmd *cellRecoverCmd) giveAmendments(ctx context.Context, c *console, db *billdb.DB) error {
	billed, err := db.Amendments(ctx)
	if err != nil || len(billed) == 0 {
		return err
	}
	var kept []*bills.Amendment
	for page := (bills.AmendmentPage{Total: 1}); len(kept) < page.Total; kept = slices.Concat(kept, page.Amendments) {
		page = bills.AmendmentPage{}
		if err := cmd.call(ctx, c, http.MethodGet, fmt.Sprint(amendmentsPath, "?after=", len(kept)), nil, &page); err != nil {
			return err
		}
	}
	lost := amendment.Lacking(kept, billed)
	if err := cmd.restoreAmendments(ctx, c, lost); err != nil {
		return err
	}
	_, err = fmt.Fprintf(c.Out, "The cell has all %d amendments that were billed, of which it had lost %d. Repeat any `plimsoll adjust` that `plimsoll bills --amendments` lacks.\n", len(billed), len(lost))
	return err
}
