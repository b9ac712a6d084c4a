package witness

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// Intent is what an operator has said of a database, in case it is new.
type Intent int

// The intents.
const (
	First   Intent = iota // no other bills these windows
	Replace               // --new-db
	Second                // --second-db
)

// Heard is the testimony of one of a new database's cells.
type Heard struct {
	Status cell.Status
	cell.Testimony
}

// Newcomer is a database that has yet to pin its cells.
type Newcomer struct {
	Intent Intent
	From   event.Time // its --from
	Lost   []string   // its --lost-cell
	Cells  []Heard
	// AtCutoff is its --close-at.
	AtCutoff bool
	// FreshPrefix is a random id prefix, in case it needs one.
	FreshPrefix string
	// SaidPrefix is its --id-prefix, or nil. It is that of the database which it replaces.
	SaidPrefix *string
}

// Beginning is what a new database pins beside its cells.
type Beginning struct {
	IDPrefix string
	Setback  *bills.Setback // without NoticedAt
	// Gone are the cells of the database that it replaces, whose usage it will lack.
	Gone []cell.BilledCell

	sharesIDs *cell.Database // the other database whose rows it has, if any
}

// Begin refuses a new database that would bill another's windows again, unless that is meant.
//
// Ids follow the cells. A database of the same cells as another has the same rows, and so takes the same prefix.
// One of other cells, or a second one with another --close-at, gets a prefix of its own.
func (n *Newcomer) Begin() (Beginning, error) {
	others := n.others()
	if n.Intent == First {
		if err := n.checkFirst(others); err != nil {
			return Beginning{}, err
		}
	}
	if len(others) == 0 {
		return n.beginAlone()
	}
	other := slices.MinFunc(joined(others), func(a, b cell.Database) int {
		return cmp.Or(cmp.Compare(len(n.lacks(a)), len(n.lacks(b))), cmp.Compare(n.adds(a), n.adds(b)),
			cmp.Compare(n.closesOtherwise(a), n.closesOtherwise(b)), cmp.Compare(b.Frontier, a.Frontier))
	})
	b, lacks := Beginning{IDPrefix: other.IDPrefix, sharesIDs: &other}, n.lacks(other)
	switch {
	case n.Intent == Second && len(lacks)+n.adds(other)+n.closesOtherwise(other) > 0, n.Intent == First && len(lacks) > 0:
		return Beginning{IDPrefix: n.freshPrefix()}, nil
	case n.Intent != Replace:
		return b, nil
	case n.SaidPrefix != nil && *n.SaidPrefix != b.IDPrefix:
		return b, fmt.Errorf("the ids of the one that it replaces begin with %q: leave out --id-prefix", b.IDPrefix)
	case len(lacks) > 0:
		return b, fmt.Errorf("the one that it replaces bills cell %q too: give that cell's --store, with --lost-cell %[1]s if it is destroyed. "+
			"To bill these cells apart, under other ids, start once with --second-db", lacks[0])
	}
	if other.Frontier != event.Unset {
		b.Setback = &bills.Setback{Through: other.Frontier, HeardAt: other.HeardAt}
	}
	b.Gone = slices.DeleteFunc(slices.Clone(other.Cells), func(c cell.BilledCell) bool { return n.has(c.ID) })
	return b, nil
}

// beginAlone is Begin for cells that know of no database. A recovery may have forgotten the one that is being replaced.
func (n *Newcomer) beginAlone() (Beginning, error) {
	own, recovered := n.ownPrefix(), slices.IndexFunc(n.Cells, func(c Heard) bool { return max(c.Published, c.BilledThrough) != event.Unset })
	switch {
	case n.SaidPrefix != nil:
		return Beginning{IDPrefix: *n.SaidPrefix}, nil
	case n.Intent == Replace && own != "" && recovered >= 0:
		return Beginning{}, fmt.Errorf("cell %s was recovered, and does not know how the ids of the one that it replaces began: "+
			"give --id-prefix, with the id_prefix of a page of those bills, or with any if nobody has read them", n.Cells[recovered].Status.Cell)
	}
	return Beginning{IDPrefix: own}, nil
}

// others returns the databases that bill any of the cells, once for each cell that knows them.
func (n *Newcomer) others() (others []cell.Database) {
	for _, c := range n.Cells {
		known := databasesOf(c.Testimony)
		for _, d := range known {
			if !slices.ContainsFunc(known, func(kin cell.Database) bool { return isKin(kin, d) && hasLeft(c, kin) }) {
				others = append(others, d)
			}
		}
	}
	return others
}

// joined makes one database of each one's owners, and of those that have replaced it. The latest word on a cell holds.
func joined(owners []cell.Database) (all []cell.Database) {
	latestFirst := func(a, b cell.Database) int { return cmp.Compare(b.HeardAt, a.HeardAt) }
	for _, d := range slices.SortedStableFunc(slices.Values(owners), latestFirst) {
		at := slices.IndexFunc(all, func(later cell.Database) bool {
			return isKin(later, d) || d.IDPrefix != "" && d.IDPrefix == later.IDPrefix
		})
		if at < 0 {
			all = append(all, d)
			continue
		}
		later := &all[at]
		later.Frontier, later.CloseAt = max(later.Frontier, d.Frontier), cell.MergeCloseAt(later.CloseAt, d.CloseAt)
		later.IDPrefix = cmp.Or(later.IDPrefix, d.IDPrefix) // a mere position has none
		for _, c := range d.Cells {
			if later.Slot(c.ID) < 0 {
				later.Cells = append(slices.Clip(later.Cells), c)
			}
		}
	}
	return all
}

// hasLeft reports whether a database has dropped a cell. The cell is marked first, and may not have been told the rest.
func hasLeft(c Heard, d cell.Database) bool {
	slot := d.Slot(c.Status.CellID)
	return slot >= 0 && (d.Cells[slot].Until != event.Unset || c.Status.DroppedBy != "" && len(d.Cells) > 1)
}

// checkFirst refuses what a mistyped --db looks like.
func (n *Newcomer) checkFirst(others []cell.Database) error {
	const remedy = "check --db. To replace that database, start once with --new-db, which bills its windows again. To bill beside it, start once with --second-db"
	for _, c := range n.Cells {
		if c.Status.DroppedBy != "" || slices.ContainsFunc(c.Databases, func(d cell.Database) bool { return hasLeft(c, d) }) && len(others) == 0 {
			return fmt.Errorf("another has dropped cell %s, and still charges its leases. To bill the cell apart all the same, start once with --second-db", c.Status.Cell)
		}
		if c.BilledThrough > n.From { // its survivor may have known nothing of that database
			return fmt.Errorf("cell %s was recovered with another, which has billed it through %v: %s", c.Status.Cell, c.BilledThrough, remedy)
		}
	}
	mayHaveForgotten := slices.ContainsFunc(n.Cells, func(c Heard) bool { return c.Published > n.From })
	for _, d := range others {
		if d.ClosedThrough > n.From {
			return fmt.Errorf("another, the owner %s, has billed these cells through %v: %s", d.Owner, d.ClosedThrough, remedy)
		}
		if d.ClosedThrough == event.Unset && (d.Running || mayHaveForgotten) {
			return fmt.Errorf("another, the owner %s, bills these cells: %s", d.Owner, remedy)
		}
	}
	return nil
}

func (n *Newcomer) has(id uint64) bool {
	return slices.ContainsFunc(n.Cells, func(c Heard) bool { return c.Status.CellID == id })
}

// lacks names the cells that a database bills and the newcomer leaves out.
func (n *Newcomer) lacks(d cell.Database) (names []string) {
	for _, c := range d.Cells {
		if c.Until == event.Unset && !n.has(c.ID) && !slices.Contains(n.Lost, c.Name) {
			names = append(names, c.Name)
		}
	}
	return names
}

// adds counts the newcomer's cells that a database does not know. One with no list counts as knowing all.
func (n *Newcomer) adds(d cell.Database) (count int) {
	for _, c := range n.Cells {
		if len(d.Cells) > 0 && d.Slot(c.Status.CellID) < 0 {
			count++
		}
	}
	return count
}

// ownPrefix is that of a database whose cells no other bills. One that did may be gone without a trace.
func (n *Newcomer) ownPrefix() string {
	if slices.ContainsFunc(n.Cells, func(c Heard) bool { return c.Unprefixed && c.Status.DroppedBy == "" && len(c.Databases) == 0 }) {
		return ""
	}
	return n.freshPrefix()
}

// freshPrefix is empty unless the cells can keep it for a replacement.
func (n *Newcomer) freshPrefix() string {
	if slices.ContainsFunc(n.Cells, func(c Heard) bool { return c.Level < cell.WitnessLevel }) {
		return ""
	}
	return n.FreshPrefix
}
