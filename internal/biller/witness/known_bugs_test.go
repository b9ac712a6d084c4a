package witness

import (
	"fmt"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug5207TheDatabasesOfTwoOldCellsHaveDifferentIDs(t *testing.T) {
	var prefixes []string
	for id := range uint64(2) {
		old := Heard{cell.Status{CellID: id}, cell.Testimony{Level: cell.HighestLevel, Unprefixed: true}}
		n := Newcomer{Cells: []Heard{old}, FreshPrefix: fmt.Sprint("fresh", id, "-")}
		prefixes = append(prefixes, testkit.Must(n.Begin()).IDPrefix)
	}
	var wrong error
	if prefixes[0] == prefixes[1] {
		wrong = fmt.Errorf("both have the prefix %q", prefixes[0])
	}
	testkit.KnownBug(t, 5207, wrong)
}
