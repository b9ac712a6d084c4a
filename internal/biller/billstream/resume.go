package billstream

import (
	"context"
	"fmt"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
)

// A cursor may be brought to a database that has lost commits which the follower has read. The biller then closes
// the lost windows again, and may group the tenants into other commits, so a place among the lost commits means nothing.
// If the follower's rows are unchanged, the walk goes back to the first row of the windows that the follower does not
// have whole, and the follower knows repeated rows by their ids.
//
// The fingerprint shows whether the rows of closed windows are unchanged. Rows that closed early by tenant have no
// fingerprint, since another copy of the database cannot tell which tenants they were. They are unchanged if the basis is.

var errDiverged = fmt.Errorf("%w: the database has lost commits or been replaced, and may not close their windows with the same rows; "+
	"read again with no cursor, and for each id charge the difference from what you have charged", bills.ErrDiverged)

// resume finds the follower's place in this snapshot, and queues the sheets from there on. It reports
// false if the database is behind the follower.
func (w *walk) resume(ctx context.Context) (bool, error) {
	sameBasis := w.db.Continues(w.at.basis)
	earlyRowsHold := sameBasis || w.at.reach <= w.at.vouched
	if w.db.ClosedThrough < w.at.vouched || w.db.Frontier < w.at.reach {
		// A database with an older basis may be a standby that lags, and then catches up with no change.
		if !earlyRowsHold && w.db.FirstCommit > w.at.basis.FirstCommit && w.db.FirstCommit > w.at.basis.RebasedAfter {
			return false, errDiverged
		}
		return false, nil
	}
	hasSheet, err := w.queueFromSheet(ctx)
	if err != nil {
		return false, err
	}
	fingerprint, err := w.db.Fingerprint(ctx, w.at.vouched)
	if err != nil {
		return false, err
	}
	sameWindows := fingerprint == w.at.fingerprint
	inDoubt := w.at.doubtThrough > w.at.vouched // of rows that no fingerprint covers
	if hasSheet && sameWindows && (earlyRowsHold || !inDoubt) {
		w.at.basis = w.db.Basis
		return true, nil
	}

	if err := w.checkWhole(ctx); err != nil {
		return false, err
	}
	sheetChanged := !hasSheet && w.queue.beginsWith(w.at.sheet)
	windowsHold := sameWindows || !w.db.HashesRows() && sameBasis && !sheetChanged
	if !windowsHold || !earlyRowsHold {
		return false, errDiverged
	}
	w.at.doubtThrough = max(w.at.reach, w.at.through)
	w.at.basis, w.at.fingerprint = w.db.Basis, fingerprint
	return true, w.goBack(ctx)
}

// vouch brings the fingerprint up to the last closed window that the follower has come to.
func (w *walk) vouch(ctx context.Context) (err error) {
	end := min(max(w.at.through, w.at.reach), w.db.ClosedThrough)
	if end > w.at.vouched {
		w.at.vouched = end
		w.at.fingerprint, err = w.db.Fingerprint(ctx, end)
	}
	return err
}

// queueFromSheet queues sheets from the follower's on, and reports whether that sheet is as the follower saw it.
func (w *walk) queueFromSheet(ctx context.Context) (bool, error) {
	w.at.sheet = w.db.Renumbered(w.at.sheet)
	if err := w.queue.start(ctx, w.at.sheet, w.room); err != nil {
		return false, err
	}
	if w.at.sheet == (billdb.SheetKey{}) {
		return true, nil
	}
	return w.queue.beginsWith(w.at.sheet) && w.queue.first().Hash() == w.at.sheetHash, nil
}

// goBack moves the follower to before every row of the windows that it has not been given.
func (w *walk) goBack(ctx context.Context) (err error) {
	if w.at.sheet, err = w.db.LastSheetBefore(ctx, w.at.through); err != nil {
		return err
	}
	w.at.row, w.at.part = pastRows, 0
	return w.queue.start(ctx, w.at.sheet, w.room)
}

// endDoubt is for a follower that has come to the database's last sheet. If the doubted windows are all closed
// again, that sheet now vouches for every row that the follower has.
func (w *walk) endDoubt() {
	if w.at.doubtThrough <= w.at.through {
		w.at.doubtThrough = event.Unset
	}
}
