package witness

import (
	"fmt"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
)

// A cell below cell.WitnessLevel keeps no list of a database's cells, but it does keep its position's owner.
// So a database of several cells has their number in its owner there. That number never falls, since a dropped cell keeps its slot.

// Branch returns what follows the dot in a new owner of a database with so many cells, given some random text.
func Branch(cells int, random string) string {
	if cells < 2 {
		return random
	}
	return fmt.Sprintf("c%d-%s", cells, random)
}

// countIn returns how many cells an owner's database is known to have had.
func countIn(owner string) (cells int) {
	_, branch, _ := strings.Cut(owner, ".")
	if _, err := fmt.Sscanf(branch, "c%d-", &cells); err != nil {
		return 1
	}
	return cells
}

// isUncounted reports whether a cell has no way to know how many cells the database has.
func (o *Own) isUncounted(t cell.Testimony) bool {
	return cell.FirstLevel <= t.Level && t.Level < cell.WitnessLevel && countIn(o.Owner) < len(o.Cells)
}

// hasFewerCells reports whether an owner with no list of cells was the database itself, with more cells than it has now.
func (o *Own) hasFewerCells(d cell.Database, t cell.Testimony) bool {
	_, stayed := positionAt(t, o.Owner)
	wasItself := SamePlace(d.Owner, o.Owner) || SamePlace(d.Owner, o.Home) || !stayed && isKin(d, o.Database)
	return wasItself && len(d.Cells) == 0 && countIn(d.Owner) > max(len(o.Cells), 1)
}

// errUncounted is for a database that has fewer cells than one of its owners had.
func errUncounted(own Own, owner string, t cell.Testimony) error {
	var position string
	for _, r := range t.Readers {
		if r.Owner == owner {
			position = r.Name
		}
	}
	return fmt.Errorf("the database has billed %d cells and now knows %d, as after a restore: give each other cell's --store and --add-cell. "+
		"A cell below level 3 keeps no names. If those cells are gone for good, remove this record with `DELETE /v1/readers/%s`, and their usage is lost unlisted",
		countIn(owner), len(own.Cells), position)
}
