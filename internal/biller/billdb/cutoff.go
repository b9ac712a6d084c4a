package billdb

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/core"
)

// Passed is a host that a window was closed without.
type Passed = core.Passed

// cutoffValues returns a window's values for the columns complete_through, passed and late.
func cutoffValues(w *core.Window) []any {
	late := ""
	if len(w.Late) > 0 {
		late = jsonText(w.Late)
	}
	return []any{int64(cmp.Or(w.CompleteThrough, w.End)), jsonText(append([]Passed{}, w.Passed...)), late}
}

// ChangeCloseAt has the windows close in another way, from the first that is open for every tenant and does not start before
// the given one. That takes back any change of those windows. If a cell is at too low a level for that, it follows such a change instead.
// It reports false, and changes nothing, if the pin has changed.
func (db *DB) ChangeCloseAt(ctx context.Context, was Pin, change cell.CloseAtChange, lowestLevel int) (bool, error) {
	return db.addCloseAt(ctx, was, func(reach Reach) []cell.CloseAtChange {
		next, takesBack := was.CloseAt.Next(max(change.From, reach.Settled), change.Cutoff)
		if takesBack && lowestLevel < cell.FourthLevel {
			next, _ = was.CloseAt.Next(was.CloseAt[len(was.CloseAt)-1].From.Add(was.Window()), change.Cutoff)
		}
		return []cell.CloseAtChange{next}
	})
}

// RestoreCloseAt is ChangeCloseAt for changes, in order, that the database once had and has lost.
func (db *DB) RestoreCloseAt(ctx context.Context, was Pin, lost []cell.CloseAtChange) (bool, error) {
	return db.addCloseAt(ctx, was, func(Reach) []cell.CloseAtChange { return lost })
}

func (db *DB) addCloseAt(ctx context.Context, was Pin, changesAt func(Reach) []cell.CloseAtChange) (bool, error) {
	return db.repin(ctx, was, func(tx *transaction, pin *Pin, reach Reach, kept []*core.Checkpoint) error {
		changes := changesAt(reach)
		if !pin.Matches(was) {
			return errMoved
		}
		pin.CloseAt = cell.MergeCloseAt(pin.CloseAt, changes)
		if len(kept) < 2 || reach.Last <= changes[0].From {
			return nil
		}
		return db.keepCheckpoints(ctx, tx, kept[:1]) // the later one has folded events at times that no longer hold
	})
}

// LastWindow returns the last closed window that starts before a time. It is zero if there is none.
func (db *DB) LastWindow(ctx context.Context, before event.Time) (w Window, err error) {
	query := selectWindows(db.format()) + " ORDER BY window_start DESC LIMIT 1"
	windows, err := readAll(ctx, db, query, between(event.Unset, before), scanWindow)
	if len(windows) > 0 {
		w = windows[0]
	}
	return w, err
}

// readProven returns the last window's complete_through, or closed_through if no window has been billed.
func readProven(ctx context.Context, q querier) (proven event.Time, err error) {
	const query = "SELECT coalesce((SELECT complete_through FROM windows ORDER BY window_start DESC LIMIT 1), closed_through) FROM biller"
	err = q.QueryRowContext(ctx, query).Scan(&proven)
	return proven, err
}

// windowsToProof yields those windows from a time on that meet a condition, up to the first that has proven all before that time.
// Only those can have late events or losses of the earlier windows.
func (db *DB) windowsToProof(ctx context.Context, from event.Time, condition string) iter.Seq2[Window, error] {
	const proof = ` AND window_start <= coalesce((SELECT window_start FROM windows WHERE window_start >= %[1]d AND complete_through >= %[1]d
		ORDER BY window_start LIMIT 1), $2) AND `
	return db.windowsWhere(ctx, from, event.Unset, fmt.Sprintf(proof, int64(from))+condition)
}

// countLate gives some consecutive windows the tallies that their manifests should have.
func (db *DB) countLate(ctx context.Context, billed []core.Billed, windows []Window) error {
	for i := range windows {
		core.CountLate(billed, windows[i].Start, windows[i].late)
	}
	if len(windows) == 0 || windows[len(windows)-1].IsComplete() {
		return nil
	}
	for w, err := range db.windowsToProof(ctx, windows[len(windows)-1].End, "late <> ''") {
		if err != nil {
			return err
		}
		core.CountLate(billed, w.Start, w.late)
	}
	return nil
}

// IsComplete reports whether the window was closed with all the events up to its end.
func (w *Window) IsComplete() bool { return w.CompleteThrough >= w.End }

// lateThrough returns cell.Bills.LateThrough, given the rest of the record. It speaks for any database at the cutoff, so it vouches only for
// the windows that this one has closed in that way since its last change. It is Unset if the cell has been recovered before.
func (db *DB) lateThrough(ctx context.Context, pin Pin, slot int, r *Record) (event.Time, error) {
	if r.Level < cell.FourthLevel {
		return event.Unset, nil
	}
	var recoveries int
	if err := db.sql.QueryRowContext(ctx, "SELECT count(*) FROM cell_recoveries WHERE slot = $1", int64(slot)).Scan(&recoveries); err != nil || recoveries > 0 {
		return event.Unset, err
	}
	change := pin.CloseAt.Last(r.Closed.Through - 1)
	if !change.Cutoff || r.IncompleteFrom != event.Unset {
		return r.Closed.Through + 1, nil
	}
	through := max(change.From, r.From)
	for w, err := range db.windowsWhere(ctx, through, event.Unset, " AND late <> ''") {
		if err != nil {
			return event.Unset, err
		}
		if w.late[slot].Earlier(w.Start).Events > 0 {
			through = w.End
		}
	}
	return through, nil
}

// RecordOf is that of core.Config.
func (db *DB) RecordOf(ctx context.Context, slot int, closedThrough event.Time) (core.Record, error) {
	named, err := readNames(ctx, db.sql, slot, event.Unset)
	if named.To < closedThrough {
		named.From = closedThrough
	}
	return core.Record{From: named.From, Names: named.Names}, err
}

// noteUnproven sets the Last of a range's doubts. A loss or a drop may then have been declared only after the windows that it touches
// had closed, so it also notes the later windows that list one of those.
func (db *DB) noteUnproven(ctx context.Context, d *Doubts, from, to event.Time, note func(Window)) error {
	last, err := db.LastWindow(ctx, to)
	if err != nil || last.IsComplete() || last.Start < from {
		return err
	}
	d.Last = &last
	for w, err := range db.windowsToProof(ctx, last.End, "(losses LIKE '[{%' OR drops LIKE '[{%')") {
		if err != nil {
			return err
		}
		w.Losses = slices.DeleteFunc(w.Losses, func(l Loss) bool { return l.From >= last.End || slices.Contains(d.Losses, l) })
		w.Drops = slices.DeleteFunc(w.Drops, func(drop Drop) bool { return drop.From >= last.End })
		note(w)
	}
	return nil
}
