package witness

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// recordOf returns what cell 1 knows of a database that has closed so far.
func recordOf(name, prefix string, closed event.Time, changes ...cell.CloseAtChange) cell.Database {
	return cell.Database{
		Owner: "db-" + name, ID: name, IDPrefix: prefix, Cells: []cell.BilledCell{{ID: 1}}, ClosedThrough: closed, Frontier: closed, HeardAt: closed, CloseAt: changes,
	}
}

func newcomerBeside(intent Intent, others ...cell.Database) *Newcomer {
	heard := Heard{cell.Status{CellID: 1, WindowSeconds: 1}, cell.Testimony{Level: cell.HighestLevel, Databases: others}}
	return &Newcomer{Intent: intent, Cells: []Heard{heard}, FreshPrefix: "fresh-"}
}

func TestBug5000ANewDatabaseDoesNotGuessWhoseIDsItTakes(t *testing.T) {
	t.Parallel()
	for _, intent := range []Intent{Replace, First} {
		n := newcomerBeside(intent, recordOf("first", "a-", 5), recordOf("trial", "b-", 5, cell.CloseAtChange{Cutoff: true}))
		n.From = 5
		if _, err := n.Begin(); err == nil || !strings.Contains(err.Error(), "give --id-prefix") {
			t.Errorf("with no --id-prefix: %v", err)
		}
		for prefix, changes := range map[string]int{"a-": 0, "b-": 1} {
			n.SaidPrefix = &prefix
			if b, err := n.Begin(); err != nil || b.IDPrefix != prefix || len(b.CloseAt) != changes {
				t.Errorf("with --id-prefix %s: %+v, %v", prefix, b, err)
			}
		}
	}
}

func TestBug5001DatabasesWithNoPrefixShareTheirChanges(t *testing.T) {
	t.Parallel()
	change := cell.CloseAtChange{From: 6, Cutoff: true}
	first, moved := recordOf("first", "", 5), recordOf("moved", "", 9, change)
	n := newcomerBeside(Replace, first, moved)
	if b, err := n.Begin(); err != nil || b.IDPrefix != "" || !slices.Equal(b.CloseAt, moved.CloseAt) || b.Setback.Through != 9 {
		t.Errorf("the replacement begins with %+v, %v", b, err)
	}
	if lost, err := Unknown(Own{Database: first}, n.Cells[0].Testimony); err != nil || !slices.Equal(lost, moved.CloseAt) {
		t.Errorf("the first learns of %+v, %v", lost, err)
	}
	moved.Cells = append(moved.Cells, cell.BilledCell{ID: 2})
	if _, err := newcomerBeside(Replace, first, moved).Begin(); err == nil {
		t.Error("a replacement leaves out a cell that was added after the move")
	}
}

func TestBug5002ADatabaseThatHasClosedAgainstItsRunningTwinStops(t *testing.T) {
	t.Parallel()
	twin := recordOf("twin", "a-", 9, cell.CloseAtChange{From: 6, Cutoff: true})
	for _, twin.Running = range []bool{true, false} {
		own := Own{Database: recordOf("own", "a-", 8)}
		if _, err := Unknown(own, cell.Testimony{Databases: []cell.Database{twin}}); (err != nil) != twin.Running {
			t.Errorf("beside a twin that is running (%v): %v", twin.Running, err)
		}
		if _, err := Unknown(Own{Database: twin}, cell.Testimony{Databases: []cell.Database{own.Database}}); err != nil {
			t.Errorf("the one that made the change gets %v", err)
		}
	}
}

func TestBug5003NoDatabaseFollowsTwoThatClosedInDifferentWays(t *testing.T) {
	t.Parallel()
	for _, alike := range []bool{true, false} {
		other := recordOf("other", "b-", 5, cell.CloseAtChange{Cutoff: true}, cell.CloseAtChange{From: 3, Cutoff: !alike})
		other.Cells = []cell.BilledCell{{ID: 2}}
		n := newcomerBeside(First, recordOf("first", "a-", 5))
		n.From, n.Cells = 5, append(n.Cells, Heard{cell.Status{CellID: 2, WindowSeconds: 1}, cell.Testimony{Databases: []cell.Database{other}}})
		if _, err := n.Begin(); (err == nil) != alike {
			t.Errorf("alike (%v): %v", alike, err)
		}
	}
}

func TestBug5560ACopyThatHasNoHomeYetTakesItsOriginals(t *testing.T) {
	t.Parallel()
	original, copied := recordOf("a", "a-", 5), recordOf("a", "a-", 5)
	copied.Owner = "db-elsewhere"
	at := cell.Testimony{Databases: []cell.Database{original}, Readers: []cell.ReaderStatus{{Reader: cell.Reader{Name: "tally", Owner: original.Owner}}}}
	for _, d := range []cell.Database{original, copied} {
		own := Own{Database: d}
		own.Home = Home(own, at)
		if _, err := MayChangeFrom(own, at); own.Home != original.Owner || (err == nil) != (d.Owner == original.Owner) {
			t.Errorf("%s has the home %s, and its change gets %v", d.Owner, own.Home, err)
		}
	}
}

func TestBug5561AfterARecoveryWithoutBillsTheNewFlagShowsHowTheOldDatabaseMayHaveClosed(t *testing.T) {
	t.Parallel()
	const second = event.Time(1e6)
	for _, c := range []struct {
		atCutoff, refused bool
		billed            event.Time
	}{{true, true, event.Unset}, {false, false, event.Unset}, {true, false, 9 * second}} {
		n := newcomerBeside(First, recordOf("old", "a-", 5*second))
		n.From, n.AtCutoff, n.Cells[0].Published, n.Cells[0].BilledThrough = 9*second, c.atCutoff, 10*second, c.billed
		if _, err := n.Begin(); (err != nil) != c.refused {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestBug5123AnotherDigestIsNoLossIfAllThatWasBilledHasLanded(t *testing.T) {
	t.Parallel()
	for _, landed := range []bool{true, false} {
		if LacksBilled(cell.Testimony{BilledThrough: 5, BilledDigest: new(event.Digest(1)), BilledLanded: landed}, cell.Manifest{End: 5}) == landed {
			t.Errorf("with all landed (%v), it lacks some: %v", landed, landed)
		}
	}
}

// Databases with the same ids change the setting, close windows, stop and are restored. The cell hears each one's words late and twice.
func TestSeededTwinsCloseEachWindowAlike(t *testing.T) {
	t.Parallel()
	takenBack := 0
	for seed := range uint64(500) {
		r, closedAs := testkit.Rand(seed), map[event.Time]bool{}
		var at cell.Testimony
		var said, backups []cell.Database
		tell := func(d cell.Database) {
			merged := at.Merged(d)
			at.Databases = append(slices.DeleteFunc(at.Databases, func(other cell.Database) bool { return other.Owner == d.Owner }), merged)
			said = append(said, d)
		}
		dbs := []cell.Database{recordOf("0", "a-", 1), recordOf("1", "a-", 1), recordOf("2", "a-", 1)}
		for step := range 80 {
			db := &dbs[r.IntN(len(dbs))]
			db.CloseAt = cell.MergeCloseAt(db.CloseAt, testkit.Must(Unknown(Own{Database: *db}, at)))
			switch last := fold.CloseAt(db.CloseAt).Last(event.MaxTime); r.IntN(6) {
			case 0, 1:
				from := max(db.Frontier, testkit.Must(MayChangeFrom(Own{Database: *db}, at))) + event.Time(r.IntN(2))
				change, takesBack := fold.CloseAt(db.CloseAt).Next(from, !last.Cutoff)
				takenBack += rank(takesBack)
				db.CloseAt = cell.MergeCloseAt(db.CloseAt, []cell.CloseAtChange{change})
				if now := fold.CloseAt(db.CloseAt); now.Last(from).Cutoff != change.Cutoff || now.Last(event.MaxTime).From > from {
					t.Fatalf("seed %d: %+v has no effect on %+v", seed, change, db.CloseAt)
				}
			case 2:
				backups = append(backups, *db)
			case 3:
				if len(backups) > 0 {
					*db = backups[r.IntN(len(backups))]
					db.Owner += fmt.Sprint(".", step)
				}
			default:
				cuts := fold.CloseAt(db.CloseAt).Last(db.Frontier).Cutoff
				if was, closed := closedAs[db.Frontier]; closed && was != cuts {
					t.Fatalf("seed %d: window %d closes in two ways, with %+v", seed, db.Frontier, at.Databases)
				}
				closedAs[db.Frontier] = cuts
				db.Frontier++
			}
			tell(*db)
			tell(said[r.IntN(len(said))])
		}
	}
	if takenBack < 500 {
		t.Errorf("only %d changes took back another", takenBack)
	}
}
