package cli

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/witness"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// checkNoLaterBiller refuses a database that stopped billing the cell at end, if another has billed it since.
func (cmd *cellRecoverCmd) checkNoLaterBiller(ctx context.Context, c *console, db *billdb.DB, pin billdb.Pin, end event.Time) error {
	owner, err := db.Owner(ctx, pin)
	if err != nil {
		return err
	}
	var list struct{ Readers []cell.ReaderStatus }
	if err := cmd.call(ctx, c, http.MethodGet, "/v1/readers", nil, &list); err != nil {
		return err
	}
	for _, r := range list.Readers {
		if r.ClosedThrough > end && r.Owner != "" && !witness.SamePlace(r.Owner, owner) && r.Owner != cell.ArchiveOwner {
			return fmt.Errorf("this database dropped the cell at %v, and the reader %s has billed it since: give that reader's database as --bills, "+
				"or if it has none, remove it with `DELETE /v1/readers/%[2]s`", end, r.Name)
		}
	}
	return nil
}

// endRecord cuts a record off where its cell was dropped. The database has closed later windows without reading the
// cell, so it cannot say that their events were not billed.
func endRecord(r *billdb.Record, end event.Time) {
	r.Closed.Through = min(r.Closed.Through, end)
	maps.DeleteFunc(r.Closed.Held, func(_ string, through event.Time) bool { return through >= end })
	maps.DeleteFunc(r.Partly, func(windowEnd event.Time, _ runs.Set) bool { return windowEnd > end })
	maps.DeleteFunc(r.Digests, func(start event.Time, _ event.Digest) bool { return start >= end })
}

// dropAgain has a dropped cell refuse new hosts, since its survivor may be from before the drop.
func (cmd *cellRecoverCmd) dropAgain(ctx context.Context, c *console, biller string) error {
	if err := cmd.call(ctx, c, http.MethodPut, "/v1/readers/"+url.PathEscape(biller)+"/dropped", nil, nil); err != nil {
		return fmt.Errorf("telling the cell, which this database has dropped, to refuse new hosts: %w", err)
	}
	_, err := fmt.Fprintln(c.Out, "This database has dropped the cell, and bills nothing more from it. So the cell refuses new hosts, until `DELETE /v1/cell/dropped`.\n"+
		"Retire any that `plimsoll host list` still shows, unless another database bills the cell.")
	return err
}

// resumeAgain has a cell that is billed take hosts, since its survivor may be from before it was resumed.
// It leaves a drop under any other name than this database's own, since another database may not have resumed the cell.
func (cmd *cellRecoverCmd) resumeAgain(ctx context.Context, c *console, own ...string) error {
	var status cell.Status
	if err := cmd.call(ctx, c, http.MethodGet, "/v1/status", nil, &status); err != nil || status.DroppedBy == "" {
		return err
	}
	if !slices.Contains(own, status.DroppedBy) {
		_, err := fmt.Fprintf(c.Out, "The cell refuses hosts, because the biller %s has dropped it. If that biller has resumed it since, "+
			"let hosts in with `DELETE /v1/cell/dropped` before --confirm.\n", status.DroppedBy)
		return err
	}
	if err := cmd.call(ctx, c, http.MethodDelete, "/v1/cell/dropped", nil, nil); err != nil {
		return fmt.Errorf("telling the cell, which this database bills, to take hosts: %w", err)
	}
	_, err := fmt.Fprintln(c.Out, "The cell was marked as dropped, but this database bills it. So it takes hosts again.")
	return err
}
