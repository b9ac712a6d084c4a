package witness

import (
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// The last recovery has lost no cut, and the first has lost those from second 2 to second 5.
func TestBug5942ADatabaseThatIsBehindAnEarlierRecoverysLostCutsIsRefused(t *testing.T) {
	at := func(seconds int) event.Time { return event.Unset.Add(time.Duration(seconds) * time.Second) }
	known := cell.Database{ID: "a", ClosedThrough: at(9), CloseAt: []cell.CloseAtChange{{Cutoff: true}}}
	said := cell.Testimony{
		Databases: []cell.Database{known}, Published: at(9), BilledThrough: at(9), SurvivorCutoff: at(8), LateThrough: at(5),
		EarlierCuts: []cell.LostCuts{{From: at(2), To: at(5)}},
	}
	for closed, refused := range map[event.Time]bool{at(1): true, at(4): true, at(5): false} {
		own := Own{Database: known, Window: time.Second}
		own.ClosedThrough = closed
		if err := CheckCuts(own, said, event.Unset, event.Unset); (err != nil) != refused || refused && !strings.Contains(err.Error(), at(5).String()) {
			t.Errorf("a backup that is closed through %v gets %v", closed, err)
		}
		n := Newcomer{From: closed, Cells: []Heard{{Testimony: said}}}
		n.Cells[0].Status.WindowSeconds = 1
		if err := n.checkCuts(known.CloseAt); (err != nil) != refused {
			t.Errorf("a new database from %v gets %v", closed, err)
		}
	}
}
