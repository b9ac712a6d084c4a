package witness

import (
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// Rows depend on how their windows close. So a database tells the cells of each change of --close-at before it reads from
// them again, and one that has gone back or been replaced takes those changes from the cells.

// isTwin reports whether another database gives its rows the same ids, as one that replaces it or bills beside it does.
func isTwin(a, b cell.Database) bool {
	return a.IDPrefix != "" && a.IDPrefix == b.IDPrefix && !isKin(a, b)
}

// RunningTwin returns the owner of a database that could give other rows under the same ids, if own changed its --close-at now.
func RunningTwin(own cell.Database, t cell.Testimony) (owner string) {
	if at := slices.IndexFunc(t.Databases, func(d cell.Database) bool { return d.Running && isTwin(d, own) }); at >= 0 {
		return t.Databases[at].Owner
	}
	return ""
}

// Unknown returns the changes of --close-at that a database has lost, or that its twin has made, and that bear on its open windows.
// The arguments are those of Compare.
func Unknown(own Own, t cell.Testimony, starting bool) (lost []cell.CloseAtChange) {
	isNewHere := !slices.ContainsFunc(t.Databases, func(d cell.Database) bool { return d.Owner == own.Owner })
	for _, d := range t.Databases {
		if d.Owner == own.Owner || isTwin(d, own.Database) || starting && isKin(d, own.Database) && (isNewHere || !d.Running) {
			lost = cell.MergeCloseAt(lost, d.CloseAt)
		}
	}
	return slices.DeleteFunc(lost, func(change cell.CloseAtChange) bool {
		return change.From < own.Frontier || slices.ContainsFunc(own.CloseAt, func(known cell.CloseAtChange) bool { return known.From == change.From })
	})
}

// CloseAt returns the changes of --close-at that a new database begins with. One that has another's ids must have its rows.
func (n *Newcomer) CloseAt(b Beginning) []cell.CloseAtChange {
	switch {
	case b.sharesIDs != nil:
		return b.sharesIDs.CloseAt
	case n.AtCutoff:
		return []cell.CloseAtChange{{From: event.Unset, Cutoff: true}}
	}
	return nil
}

// closesOtherwise is 1 if a database's latest --close-at is not the newcomer's, and otherwise 0.
func (n *Newcomer) closesOtherwise(d cell.Database) int {
	if atCutoff := len(d.CloseAt) > 0 && d.CloseAt[len(d.CloseAt)-1].Cutoff; atCutoff != n.AtCutoff {
		return 1
	}
	return 0
}
