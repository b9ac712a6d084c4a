package witness

import (
	"errors"
	"fmt"
	"testing"
	"time"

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

// Under release 0.6.0 the database had added a second cell, and closed through 9. The first cell has only its position.
func TestBug5208ACellBelowLevel3ShowsThatARestoreHasForgottenAnother(t *testing.T) {
	restored := Own{Database: cell.Database{Owner: "db-00000001", ID: "a", Cells: []cell.BilledCell{{ID: 1}}, ClosedThrough: 5, Frontier: 5}, Window: time.Microsecond}
	position := cell.ReaderStatus{Reader: cell.Reader{Name: "a", Owner: restored.Owner}, ClosedThrough: 9}
	var wrong error
	if _, err := Compare(restored, cell.Testimony{Level: cell.SecondLevel, Readers: []cell.ReaderStatus{position}}, true); err == nil {
		wrong = errors.New("it goes on without the second cell")
	}
	testkit.KnownBug(t, 5208, wrong)
}

// The database had closed through 6, and was restored to 5. The cell kept its leader, and its biller died before it told of that close.
func TestBug5066ARestoreOfACloseThatNoCellHeardOfIsASetback(t *testing.T) {
	restored := Own{Database: cell.Database{Owner: "db-00000001", ID: "a", Cells: []cell.BilledCell{{ID: 1}}, ClosedThrough: 5, Frontier: 5}, Window: time.Microsecond}
	var wrong error
	if testkit.Must(Compare(restored, cell.Testimony{Level: cell.HighestLevel, Databases: []cell.Database{restored.Database}}, true)).Setback == nil {
		wrong = errors.New("it closes the window again with no setback")
	}
	testkit.KnownBug(t, 5066, wrong)
}
