// Package witness compares a billing database with what a cell remembers of it. It does no I/O.
//
// A database cannot tell by itself that it was restored, or that it is new only because its name was mistyped. So a biller
// tells each cell its cell.Database after every close, and reads nothing from a cell until it has compared and told it.
// Every cell that has added to a closed window therefore knows all the cells of that window.
//
// What a cell keeps for one owner never goes back. A database that has gone back takes a new owner, and so does the slower
// of two copies that run at once. All of a database's owners have its ID.
package witness

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// Own is a database as it is now.
type Own struct {
	cell.Database
	Setbacks []bills.Setback
	Window   time.Duration
	Lost     []uint64 // those of Cells that were not dropped, but given up
	Home     string   // as in billdb.Pin
}

// isCopy reports whether d is of a copy of the database, and not of what the database itself once was in another place. The database
// has then never given up its position here, and has run beside the copy or since, unless an operator has removed the copy's position.
func (o *Own) isCopy(d cell.Database, t cell.Testimony) bool {
	if _, stayed := positionAt(t, o.Owner); !stayed || !isKin(d, o.Database) || SamePlace(d.Owner, o.Owner) || SamePlace(d.Owner, o.Home) {
		return false
	}
	_, held := positionAt(t, d.Owner)
	return d.Running || !held || slices.ContainsFunc(t.Databases, func(here cell.Database) bool { return SamePlace(here.Owner, o.Owner) && here.HeardAt > d.HeardAt })
}

// Home returns the database's home. It comes to be its own place once an operator has removed the position of the earlier one.
// A database of release 0.6.0 has none yet. It is a copy if it has no position, and has one in another place.
func Home(own Own, t cell.Testimony) string {
	_, stayed := positionAt(t, own.Owner)
	for _, d := range databasesOf(t) {
		_, held := positionAt(t, d.Owner)
		switch {
		case own.Home == "" && !stayed && held && isKin(d, own.Database):
			return d.Owner
		case SamePlace(d.Owner, own.Home) && !SamePlace(own.Home, own.Owner) && !held:
			return own.Owner
		}
	}
	return cmp.Or(own.Home, own.Owner)
}

// positionAt returns the name of a position that has the same place as an owner.
func positionAt(t cell.Testimony, owner string) (name string, held bool) {
	for _, r := range t.Readers {
		if owner != "" && SamePlace(r.Owner, owner) {
			return r.Name, true
		}
	}
	return "", false
}

// lacks reports whether another owner has closed windows that the database has not, and has yet to record that.
func (o *Own) lacks(d cell.Database) bool {
	return d.Frontier > o.Frontier && !slices.ContainsFunc(o.Setbacks, func(s bills.Setback) bool {
		return !s.Unproven && s.Through >= d.Frontier && max(s.HeardAt, s.NoticedAt) >= d.HeardAt
	})
}

// mayLack reports whether the database has neither closed the windows before a time, nor recorded that it may have.
func (o *Own) mayLack(through event.Time) bool {
	return through > o.Frontier && !slices.ContainsFunc(o.Setbacks, func(s bills.Setback) bool { return s.Through >= through })
}

// Verdict is what a database must commit before it goes on. The zero value is nothing.
type Verdict struct {
	Setback  *bills.Setback // without NoticedAt
	NewOwner bool
}

// ForgottenError says that a database has billed a cell which it now does not.
type ForgottenError struct {
	cell.BilledCell
	// Resumed says that the database has it as dropped. Release 0.5 could undo a drop.
	Resumed bool
	// Elsewhere names the position of the database in another place that has billed the cell, if it was such a one.
	Elsewhere string
}

func (e *ForgottenError) Error() string {
	if e.Resumed {
		return fmt.Sprintf("the database was restored from before cell %q was resumed: restore a later backup, or replace the database with --new-db", e.Name)
	}
	text := fmt.Sprintf("the database has billed cell %q (id %d) and no longer knows it, as after a restore: give its --store and --add-cell %[1]s, "+
		"or if it is gone for good, its --store and --lost-cell %[1]s", e.Name, e.ID)
	if e.Elsewhere != "" {
		text += fmt.Sprintf(". If only a copy of the database has billed it, remove that with `DELETE /v1/readers/%s`", e.Elsewhere)
	}
	return text
}

// Compare judges a database by one cell's testimony, which must have been taken before the database was read.
// A biller that is starting also goes by the database's other owners.
func Compare(own Own, t cell.Testimony, starting bool) (v Verdict, err error) {
	known := databasesOf(t)
	isNewHere := !slices.ContainsFunc(known, func(d cell.Database) bool { return d.Owner == own.Owner })
	setback := bills.Setback{From: own.ClosedThrough}
	var heardAt, closing event.Time
	for _, d := range known {
		var ahead bool
		switch {
		case d.Owner == own.Owner:
			heardAt, ahead = d.HeardAt, d.ClosedThrough > own.ClosedThrough || d.Frontier > own.Frontier
			v.NewOwner = ahead || hasDroppedMore(d, own.Database)
		case starting && isKin(d, own.Database) && (isNewHere || !d.Running): // or else it is a copy that runs beside this one
			ahead = own.lacks(d)
		default:
			continue
		}
		if forgotten := checkCells(own, d, ahead); forgotten != nil && !own.isCopy(d, t) {
			if _, stayed := positionAt(t, own.Owner); stayed && !SamePlace(d.Owner, own.Owner) && !SamePlace(d.Owner, own.Home) {
				forgotten.Elsewhere, _ = positionAt(t, d.Owner)
			}
			return Verdict{}, forgotten
		}
		if closing = max(closing, d.Closing); ahead {
			setback.Through, setback.HeardAt = max(setback.Through, d.Frontier), max(setback.HeardAt, d.HeardAt)
		}
	}
	published := max(t.Published.Window(own.Window), t.BilledThrough, closing)
	switch {
	case setback.Through != event.Unset:
		setback.Through = max(setback.Through, closing)
		v.Setback = &setback
	case starting && own.mayLack(published):
		v.Setback = &bills.Setback{From: own.ClosedThrough, Through: published, HeardAt: heardAt, Unproven: true}
	}
	return v, nil
}

// checkCells fails if a database does not bill a cell that it once said it did.
func checkCells(own Own, said cell.Database, ahead bool) *ForgottenError {
	for _, c := range said.Cells {
		slot := own.Slot(c.ID)
		if slot < 0 {
			return &ForgottenError{BilledCell: c}
		}
		if ahead && said.Owner == own.Owner && c.Until == event.Unset && own.Cells[slot].Until != event.Unset && !slices.Contains(own.Lost, c.ID) {
			return &ForgottenError{BilledCell: c, Resumed: true}
		}
	}
	return nil
}

// hasDroppedMore reports whether a database has lost the commit that dropped a cell.
func hasDroppedMore(said, own cell.Database) bool {
	return slices.ContainsFunc(own.Cells, func(c cell.BilledCell) bool {
		slot := said.Slot(c.ID)
		return c.Until == event.Unset && slot >= 0 && said.Cells[slot].Until != event.Unset
	})
}

// Forgotten returns the cell of some name that a database has billed.
func Forgotten(own cell.Database, t cell.Testimony, name string) (cell.BilledCell, bool) {
	for _, d := range t.Databases {
		if slot := slices.IndexFunc(d.Cells, func(c cell.BilledCell) bool { return c.Name == name }); slot >= 0 && isKin(d, own) {
			return d.Cells[slot], true
		}
	}
	return cell.BilledCell{}, false
}

// Knows reports whether a cell has the list of cells of the database with some ID.
func Knows(t cell.Testimony, id string) bool {
	return slices.ContainsFunc(t.Databases, func(d cell.Database) bool { return d.ID == id })
}

// databasesOf adds the databases of which a cell has only a position, as below cell.WitnessLevel. Those have no list of cells.
func databasesOf(t cell.Testimony) []cell.Database {
	known := slices.Clone(t.Databases)
	for _, r := range t.Readers {
		kept := slices.ContainsFunc(t.Databases, func(d cell.Database) bool { return d.Owner == r.Owner })
		if name, _ := cell.SplitOwner(r.Name); !kept && cell.IsDatabaseOwner(r.Owner) {
			known = append(known, cell.Database{
				Owner: r.Owner, ID: name, ClosedThrough: r.ClosedThrough, Frontier: r.ClosedThrough, HeardAt: r.SaidAt, Running: r.Running,
			})
		}
	}
	return known
}

// isKin reports whether two owners are of one database, or of its copies.
func isKin(a, b cell.Database) bool { return a.ID == b.ID || SamePlace(a.Owner, b.Owner) }

// SamePlace reports whether two owners differ only in what follows the dot. See billdb.DB.Owner.
func SamePlace(a, b string) bool {
	a, _, _ = strings.Cut(a, ".")
	b, _, _ = strings.Cut(b, ".")
	return a == b
}

// LeftBehind returns the owners whose positions a reader should remove: those that its database has had before it went back.
// A copy under the same names cannot be told from those, so it keeps its position only while it runs.
func LeftBehind(reader, owner string, t cell.Testimony) (owners []string) {
	for _, r := range t.Readers {
		if name, _ := cell.SplitOwner(r.Name); name == reader && r.Owner != owner && SamePlace(r.Owner, owner) && !r.Running {
			owners = append(owners, r.Owner)
		}
	}
	return owners
}
