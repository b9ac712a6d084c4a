package witness

import (
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
)

// Rows depend on how their windows close. So a database tells the cells of each change of --close-at before it reads from
// them again, and every other that has its ids takes those changes from the cells.

// sharesIDs reports whether two databases of one cell give their rows the same ids. They are one, or copies, or *twins*:
// one has replaced the other, follows it or bills beside it.
func sharesIDs(a, b cell.Database) bool { return a.IDPrefix == b.IDPrefix || isKin(a, b) }

// isElsewhere reports whether d is a twin of the database or a copy of it.
func (o *Own) isElsewhere(d cell.Database) bool {
	return sharesIDs(d, o.Database) && !SamePlace(d.Owner, o.Owner)
}

// IsShared reports whether another database could change how this one's windows close, once the cell has not heard this one for a while.
func IsShared(own Own, t cell.Testimony) bool {
	return slices.ContainsFunc(t.Databases, own.isElsewhere)
}

// MayChangeFrom returns the time before which windows have closed under the database's ids, as far as a cell knows.
// It fails if the database may not change its --close-at now.
func MayChangeFrom(own Own, t cell.Testimony) (from event.Time, err error) {
	if home, held := positionAt(t, own.Home); held && !SamePlace(own.Home, own.Owner) {
		return from, fmt.Errorf("this database was copied or moved, and the original has the same ids. To try the flag, start a new database with --second-db. "+
			"If the original is gone, remove it with `DELETE /v1/readers/%s`", home)
	}
	for _, d := range t.Databases {
		if d.Running && own.isElsewhere(d) {
			return from, fmt.Errorf("another database, the owner %s, bills it under the same ids; stop its biller until this one has made the change", d.Owner)
		}
		if sharesIDs(d, own.Database) && !own.isCopy(d, t) {
			from = max(from, d.Frontier)
		}
	}
	return from, nil
}

// Unknown returns the changes of --close-at that a database has lost, or that another with its ids has made, and that bear on its open windows.
// It fails if it has closed windows against the change of a twin that is running.
func Unknown(own Own, t cell.Testimony) (lost []cell.CloseAtChange, err error) {
	for _, d := range t.Databases {
		if !sharesIDs(d, own.Database) || own.isCopy(d, t) {
			continue
		}
		all := cell.MergeCloseAt(own.CloseAt, d.CloseAt)
		for _, change := range all {
			switch {
			case slices.Contains(own.CloseAt, change):
			case change.From >= own.Frontier:
				lost = cell.MergeCloseAt(lost, []cell.CloseAtChange{change})
			case d.Running && !isKin(d, own.Database) && d.IDPrefix != "" && fold.CloseAt(own.CloseAt).Last(change.From).Cutoff != change.Cutoff:
				return nil, fmt.Errorf("another database, the owner %s, has the same ids and closes the windows from %v in another way than this one has, "+
					"so their rows may differ: stop one of them for good, or replace this one with --new-db", d.Owner, change.From)
			}
		}
	}
	return lost, nil
}
