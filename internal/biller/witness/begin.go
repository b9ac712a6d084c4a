package witness

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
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
	// AcceptLoss is its --accept-loss.
	AcceptLoss event.Time
	// FreshPrefix is a random id prefix, in case it needs one.
	FreshPrefix string
	// SaidPrefix is its --id-prefix, or nil. It is that of the database which it replaces or follows.
	SaidPrefix *string
}

// Beginning is what a new database pins beside its cells.
type Beginning struct {
	IDPrefix string
	Setback  *bills.Setback // without NoticedAt
	// Gone are the cells of the database that it replaces, whose usage it will lack.
	Gone []cell.BilledCell
	// CloseAt is the changes of --close-at that it begins with.
	CloseAt []cell.CloseAtChange
}

// Begin refuses a new database that would bill another's windows again, unless that is meant.
//
// Ids follow the cells. A database of the same cells as another has the same rows, and so takes the same prefix.
// One of other cells, or a second one with another --close-at, gets a prefix of its own. One that replaces or follows another
// goes by that one's changes of --close-at, whatever its ids, since they say which late events that one has billed.
func (n *Newcomer) Begin() (Beginning, error) {
	others := n.others()
	if n.Intent == First {
		if err := n.checkFirst(others); err != nil {
			return Beginning{}, err
		}
	}
	switch {
	case len(others) == 0:
		return n.beginAlone()
	case n.Intent == Second:
		return n.beginBeside(joined(others)), nil
	}
	other, err := n.predecessor(joined(others))
	if err != nil {
		return Beginning{}, err
	}
	b, lacks := Beginning{IDPrefix: other.IDPrefix, CloseAt: other.CloseAt}, n.lacks(other)
	switch {
	case n.Intent == First && len(lacks) > 0 && other.ClosedThrough == event.Unset:
		return n.apart(n.freshPrefix()), nil
	case n.Intent == First && len(lacks) > 0:
		b.IDPrefix = n.freshPrefix()
	case len(lacks) > 0:
		return b, fmt.Errorf("the one that it replaces bills cell %q too: give that cell's --store, with --lost-cell %[1]s if it is destroyed. "+
			"To bill these cells apart, under other ids, start once with --second-db", lacks[0])
	case n.Intent == Replace:
		if other.Frontier != event.Unset {
			b.Setback = &bills.Setback{Through: other.Frontier, HeardAt: other.HeardAt}
		}
		b.Gone = slices.DeleteFunc(slices.Clone(other.Cells), func(c cell.BilledCell) bool { return n.has(c.ID) })
	}
	return b, n.checkCuts(n.mayHaveClosedAt(other))
}

// predecessor returns the database that the newcomer replaces or follows. It goes by --id-prefix, and otherwise by the cells, and never guesses.
func (n *Newcomer) predecessor(all []cell.Database) (cell.Database, error) {
	fits := slices.Clone(all)
	if n.SaidPrefix != nil {
		if fits = slices.DeleteFunc(fits, func(d cell.Database) bool { return d.IDPrefix != *n.SaidPrefix }); len(fits) == 0 {
			return cell.Database{}, fmt.Errorf("the cells know no database whose ids begin with %q, and know %s: give one of those as --id-prefix", *n.SaidPrefix, describe(all))
		}
	}
	endsElsewhere := func(d cell.Database) int {
		return rank(n.Intent == First && d.ClosedThrough != n.From)
	}
	byFit := func(a, b cell.Database) int {
		return cmp.Or(cmp.Compare(endsElsewhere(a), endsElsewhere(b)), cmp.Compare(len(n.lacks(a)), len(n.lacks(b))), cmp.Compare(n.adds(a), n.adds(b)))
	}
	best := slices.MinFunc(fits, func(a, b cell.Database) int { return cmp.Or(byFit(a, b), cmp.Compare(b.Frontier, a.Frontier)) })
	rivals := slices.DeleteFunc(slices.Clone(fits), func(d cell.Database) bool {
		return byFit(d, best) > 0 || d.Frontier == event.Unset || !shareCells(d, best)
	})
	if slices.ContainsFunc(rivals, func(d cell.Database) bool { return d.IDPrefix != best.IDPrefix }) {
		return best, fmt.Errorf("the cells know several that it could take over from, %s: give --id-prefix, with the id_prefix of a page of that one's bills", describe(rivals))
	}
	lastCut := func(d cell.Database) bool { return fold.CloseAt(d.CloseAt).Last(n.From - 1).Cutoff }
	for _, d := range all {
		if n.Intent == First && d.ClosedThrough == n.From && n.From != event.Unset && !shareCells(d, best) && lastCut(d) != lastCut(best) {
			return best, fmt.Errorf("it follows two whose last windows closed in different ways, %s, so late usage could be billed twice or never: "+
				"give both the same --close-at for a window first", describe([]cell.Database{best, d}))
		}
	}
	return best, nil
}

func describe(all []cell.Database) string {
	var texts []string
	for _, d := range all {
		texts = append(texts, fmt.Sprintf("%q (the owner %s, closed through %v)", d.IDPrefix, d.Owner, d.ClosedThrough))
	}
	return strings.Join(texts, " and ")
}

// rank orders what is false first.
func rank(later bool) int {
	if later {
		return 1
	}
	return 0
}

// shareCells reports whether two databases bill a cell in common. One with no list may bill any.
func shareCells(a, b cell.Database) bool {
	return len(a.Cells) == 0 || len(b.Cells) == 0 || slices.ContainsFunc(a.Cells, func(c cell.BilledCell) bool { return b.Slot(c.ID) >= 0 })
}

// beginBeside is Begin for a second database. It takes the ids of another only if it will have that one's rows.
func (n *Newcomer) beginBeside(all []cell.Database) Beginning {
	alike := slices.DeleteFunc(all, func(d cell.Database) bool {
		return len(n.lacks(d))+n.adds(d) > 0 || fold.CloseAt(d.CloseAt).Last(event.MaxTime).Cutoff != n.AtCutoff || n.checkCuts(d.CloseAt) != nil
	})
	if len(alike) == 0 {
		return n.apart(n.freshPrefix())
	}
	twin := slices.MaxFunc(alike, func(a, b cell.Database) int { return cmp.Compare(a.Frontier, b.Frontier) })
	return Beginning{IDPrefix: twin.IDPrefix, CloseAt: twin.CloseAt}
}

// apart returns the beginning of a database that owes nothing to another.
func (n *Newcomer) apart(prefix string) Beginning {
	if n.AtCutoff {
		return Beginning{IDPrefix: prefix, CloseAt: []cell.CloseAtChange{{From: event.Unset, Cutoff: true}}}
	}
	return Beginning{IDPrefix: prefix}
}

// beginAlone is Begin for cells that know of no database. A recovery may have forgotten the one that is being replaced.
func (n *Newcomer) beginAlone() (Beginning, error) {
	own, recovered := n.ownPrefix(), slices.IndexFunc(n.Cells, func(c Heard) bool { return max(c.Published, c.BilledThrough) != event.Unset })
	switch {
	case n.SaidPrefix != nil:
		b := n.apart(*n.SaidPrefix)
		return b, n.checkCuts(b.CloseAt)
	case n.Intent == Replace && own != "" && recovered >= 0:
		return Beginning{}, fmt.Errorf("cell %s was recovered, and does not know how the ids of the one that it replaces began: "+
			"give --id-prefix, with the id_prefix of a page of those bills, or with any if nobody has read them", n.Cells[recovered].Status.Cell)
	}
	return n.apart(own), nil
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
			return isKin(later, d) || d.IDPrefix == later.IDPrefix && (d.IDPrefix != "" || len(d.Cells)*len(later.Cells) > 0 && shareCells(d, later))
		})
		if at < 0 {
			all = append(all, d)
			continue
		}
		later := &all[at]
		later.Frontier, later.CloseAt = max(later.Frontier, d.Frontier), cell.MergeCloseAt(later.CloseAt, d.CloseAt)
		later.ClosedThrough = max(later.ClosedThrough, d.ClosedThrough)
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
