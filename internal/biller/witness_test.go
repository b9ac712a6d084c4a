package biller

import (
	"context"
	"database/sql"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/witness"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// cellMemory is what a cell keeps of its billers, from one run to the next.
type cellMemory struct {
	mu sync.Mutex
	cell.Testimony
}

func (m *cellMemory) witness(request cell.WitnessRequest) cell.Testimony {
	m.mu.Lock()
	defer m.mu.Unlock()
	t, since := m.Testimony, event.TimeOf(time.Now().Add(-10*time.Second))
	t.Databases, t.Readers = slices.Clone(t.Databases), slices.Clone(t.Readers)
	for i := range t.Databases {
		t.Databases[i].Running = t.Databases[i].HeardAt > since
	}
	for i := range t.Readers {
		t.Readers[i].Running = t.Readers[i].SaidAt > since
	}
	if request.Database != nil && m.Level >= cell.WitnessLevel {
		merged := m.Merged(*request.Database)
		merged.HeardAt = event.TimeOf(time.Now())
		m.Databases = append(slices.DeleteFunc(m.Databases, func(d cell.Database) bool { return d.Owner == merged.Owner }), merged)
	}
	return t
}

// register removes the position if closed is nil.
func (m *cellMemory) register(name string, closed *event.Time) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.Readers = slices.DeleteFunc(m.Readers, func(r cell.ReaderStatus) bool { return r.Name == name })
	if _, owner := cell.SplitOwner(name); closed != nil {
		m.Readers = append(m.Readers, cell.ReaderStatus{Reader: cell.Reader{Name: name, Owner: owner}, ClosedThrough: *closed, SaidAt: event.TimeOf(time.Now())})
	}
}

// fleet is two cells that witness their billers.
type fleet struct {
	h        billingtest.History
	memories [2]cellMemory
}

func newFleet(h billingtest.History) *fleet {
	f := &fleet{h: h}
	f.memories[0].Level, f.memories[1].Level = cell.WitnessLevel, cell.WitnessLevel
	return f
}

// cells returns some of them, stalled at a time.
func (f *fleet) cells(at event.Time, slots ...int) (cells []*fakeCell) {
	for _, slot := range slots {
		c := stalledAt(cellsOf(f.h, 1)[slot], at)
		c.memory = &f.memories[slot]
		cells = append(cells, c)
	}
	return cells
}

// bill runs a biller until it has closed the windows before end, and told some cells so.
func (f *fleet) bill(t *testing.T, config Config, end event.Time, slots ...int) {
	t.Helper()
	billWhile(t, config, f.cells(end, slots...), func(db *billdb.DB) bool {
		pin, _ := db.Pinned(t.Context())
		owner, _ := db.Owner(t.Context(), pin)
		isTold := func(r cell.ReaderStatus) bool { return r.Owner == owner && r.ClosedThrough == end }
		return !slices.ContainsFunc(slots, func(slot int) bool {
			return !slices.ContainsFunc(f.memories[slot].witness(cell.WitnessRequest{}).Readers, isTold)
		})
	})
}

func copyDB(t *testing.T, from, to string) {
	db := testkit.Must(sql.Open("sqlite", from))
	defer db.Close()
	for _, file := range testkit.Must(filepath.Glob(to + "*")) {
		testkit.Check(t, os.Remove(file))
	}
	testkit.Must(db.Exec("VACUUM INTO $1", to))
}

// backUp returns a function that restores the database as it is now.
func backUp(t *testing.T, config Config) (restore func()) {
	backup := tempDB(t).DB
	copyDB(t, config.DB, backup)
	return func() { copyDB(t, backup, config.DB) }
}

func pinOf(t *testing.T, config Config) billdb.Pin {
	db := openDB(t, config.DB)
	defer db.Close()
	return testkit.Must(db.Pinned(t.Context()))
}

func closedOf(t *testing.T, config Config) event.Time {
	db := openDB(t, config.DB)
	defer db.Close()
	return testkit.Must(db.ClosedThrough(t.Context()))
}

func wantRefusal(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Fatalf("got %v, want %q", err, words)
	}
}

// runFor runs a biller for long enough to give up on a silent cell, and returns what stopped it sooner.
func runFor(t *testing.T, config Config, sources ...source) error {
	ctx, stop := context.WithTimeout(t.Context(), 4*cellPatience)
	defer stop()
	if err := run(ctx, config, sources); ctx.Err() == nil {
		return err
	}
	return nil
}

// Below the level of witnesses, the position shows it.
func TestARestoreIsCommittedAsASetbackAndLeavesNoPositionBehind(t *testing.T) {
	t.Parallel()
	for _, level := range []int{cell.WitnessLevel - 1, cell.WitnessLevel} {
		synctest.Test(t, func(t *testing.T) {
			f, config := newFleet(twoTenants(6, []int{0, 3}, []int{0, 4})), tempDB(t)
			f.memories[0].Level, f.memories[1].Level = level, level
			f.bill(t, config, minute(2), 0, 1)
			restore := backUp(t, config)
			f.bill(t, config, minute(5), 0, 1)
			before := pinOf(t, config)
			restore()
			testkit.Check(t, runFor(t, config, sourcesOf(f.cells(f.h.End, 0, 1))...))
			checkBills(t, config.DB, f.h, billingtest.Start)
			pin := pinOf(t, config)
			if len(before.Setbacks) != 0 || len(pin.Setbacks) != 1 || pin.Setbacks[0].From != minute(2) || pin.Setbacks[0].Through != minute(5) {
				t.Errorf("at level %d, the setbacks were %+v, and are %+v", level, before.Setbacks, pin.Setbacks)
			}
			if pin.IDPrefix != before.IDPrefix || (pin.IDPrefix == "") != (level < cell.WitnessLevel) || len(f.memories[0].Readers) != 1 {
				t.Errorf("at level %d, the prefix is %q, and the positions %+v", level, pin.IDPrefix, f.memories[0].Readers)
			}
		})
	}
}

// This covers bugs 2286, 2293 and 2294 too, in which the forgotten cell is silent at another's address.
func TestBug2281NoWindowClosesWithoutACellThatARestoreForgot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, config := newFleet(twoTenants(6, []int{0}, []int{3})), tempDB(t)
		f.bill(t, config, minute(2), 0)
		restore := backUp(t, config)
		adding, losing := config, config
		adding.AddCells, losing.LostCells = []string{second}, []string{second}
		f.bill(t, adding, minute(5), 0, 1)

		restore()
		wantRefusal(t, runFor(t, config, f.cells(f.h.End, 0)[0]), "--add-cell e")
		testkit.Check(t, runFor(t, config, f.cells(f.h.End, 0)[0], destroyed{name: second}))
		if closed := closedOf(t, config); closed != minute(2) {
			t.Fatalf("it closed through %v", closed)
		}
		f.bill(t, adding, f.h.End, 0, 1)
		checkBills(t, config.DB, f.h, billingtest.Start)

		restore()
		first := f.cells(f.h.End, 0)[0]
		first.clock = f.h.End
		testkit.Check(t, runFor(t, losing, first, destroyed{name: second}))
		db := openDB(t, config.DB)
		defer db.Close()
		if wantLossFrom(t, db, minute(2)); closedOf(t, config) != f.h.End {
			t.Error("the other cell is not billed")
		}
	})
}

func TestBug5208ACellIsAddedOnlyOnceTheOthersCanRememberIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, config := newFleet(twoTenants(6, []int{0}, []int{3})), tempDB(t)
		f.memories[0].Level = cell.SecondLevel
		f.bill(t, config, minute(2), 0)
		restore := backUp(t, config)
		adding := config
		adding.AddCells = []string{second}
		wantRefusal(t, runFor(t, adding, sourcesOf(f.cells(minute(5), 0, 1))...), "Run `cell upgrade`")
		if cells := pinOf(t, config).Cells; len(cells) != 1 {
			t.Fatalf("the cells are %+v", cells)
		}

		f.memories[0].Level = cell.WitnessLevel
		f.bill(t, adding, minute(5), 0, 1)
		restore()
		wantRefusal(t, runFor(t, config, f.cells(f.h.End, 0)[0]), "--add-cell e")
	})
}

// withSecondDropped returns a database that has dropped that cell by minute 2, and is closed through minute 3.
func withSecondDropped(t *testing.T, level int) (*fleet, Config) {
	f, config := newFleet(twoTenants(6, []int{0, 4}, []int{0})), tempDB(t)
	f.memories[0].Level, f.memories[1].Level = level, level
	billWhile(t, Config{DB: config.DB, DropCells: []string{second}}, f.cells(minute(2), 0, 1), hasDropped)
	f.bill(t, config, minute(3), 0)
	return f, config
}

func TestBug2286OnlyADroppedCellsOwnNameMayBeSilent(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		level        int
		silent, drop string
		goesOn       bool
	}{{3, second, "", true}, {3, "added", second, false}, {2, second, "", false}, {2, second, second, true}} {
		synctest.Test(t, func(t *testing.T) {
			f, config := withSecondDropped(t, c.level)
			config.DropCells = strings.Fields(c.drop)
			testkit.Check(t, runFor(t, config, f.cells(f.h.End, 0)[0], destroyed{name: c.silent}))
			if closed := closedOf(t, config); closed > minute(3) != c.goesOn {
				t.Errorf("with %+v, it closed through %v", c, closed)
			}
		})
	}
}

// Release 0.5 could resume a cell, and its backups can still be restored.
func TestBug2276ARestoreFromBeforeACellWasResumedIsRefused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, config := withSecondDropped(t, cell.WitnessLevel-1)
		cells := f.cells(f.h.End, 0, 1)
		cells[1].hosts = []cell.Host{{State: cell.StateLive}}
		wantRefusal(t, runFor(t, config, sourcesOf(cells)...), "has hosts again")

		m := &f.memories[0]
		m.Level = cell.WitnessLevel
		resumed := cell.Database{Owner: m.Readers[0].Owner, ID: pinOf(t, config).Reader, ClosedThrough: minute(5), Frontier: minute(5)}
		resumed.Cells = []cell.BilledCell{{ID: 100, Name: "d"}, {ID: 101, Name: second}}
		m.witness(cell.WitnessRequest{Database: &resumed})
		wantRefusal(t, runFor(t, config, cells[0], destroyed{name: second}), "was resumed")
		if closed := closedOf(t, config); closed != minute(3) {
			t.Errorf("it closed through %v", closed)
		}
	})
}

func TestBug2305IDsFollowTheCells(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(twoTenants(4, []int{0}, []int{0}))
		begin := func(intent witness.Intent, slots ...int) billdb.Pin {
			config := tempDB(t)
			config.Intent = intent
			f.bill(t, config, minute(2), slots...)
			return pinOf(t, config)
		}
		a, b := begin(witness.First, 0), begin(witness.First, 1)
		both := begin(witness.Second, 0, 1)
		if a.IDPrefix == "" || a.IDPrefix == b.IDPrefix || both.IDPrefix == a.IDPrefix || both.IDPrefix == b.IDPrefix {
			t.Errorf("the prefixes are %q, %q and %q", a.IDPrefix, b.IDPrefix, both.IDPrefix)
		}
		if again := begin(witness.Replace, 1); again.IDPrefix != b.IDPrefix || len(again.Setbacks) != 1 || again.Setbacks[0].Through != minute(2) {
			t.Errorf("the replacement of %+v has %+v", b, again)
		}
	})
}

func TestAReplacementListsTheCellsThatItLacks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := withSecondDropped(t, cell.WitnessLevel)
		config := tempDB(t)
		config.Intent = witness.Replace
		f.bill(t, config, f.h.End, 0)
		db := openDB(t, config.DB)
		defer db.Close()
		if doubts := testkit.Must(db.Doubts(t.Context(), "", minute(0), f.h.End)); len(doubts.Losses) != 1 || doubts.FirstWithLoss != minute(0) {
			t.Errorf("its doubts are %+v", doubts)
		}
	})
}

func TestBug2261TheSlowerOfTwoRunningCopiesTakesAPositionOfItsOwn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, config := newFleet(twoTenants(6, []int{0}, []int{0})), tempDB(t)
		f.bill(t, config, minute(2), 0)
		m := &f.memories[0]
		faster, position := m.Databases[0], m.Readers[0].Name
		faster.ClosedThrough, faster.Frontier = minute(4), minute(4)
		var copied sync.WaitGroup
		copied.Go(func() {
			for range 20 {
				time.Sleep(time.Second)
				m.witness(cell.WitnessRequest{Database: &faster})
				m.register(position, &faster.ClosedThrough)
			}
		})
		testkit.Check(t, runFor(t, config, f.cells(minute(2), 0)[0]))
		copied.Wait()
		isSlower := func(r cell.ReaderStatus) bool { return r.Name != position && r.ClosedThrough == minute(2) }
		if len(m.Readers) != 2 || !slices.ContainsFunc(m.Readers, isSlower) || len(pinOf(t, config).Setbacks) != 1 {
			t.Errorf("the positions are %+v, and the pin is %+v", m.Readers, pinOf(t, config))
		}
	})
}

func TestBug2432ADatabaseThatLacksWhatARecoveryWroteOffStops(t *testing.T) {
	t.Parallel()
	for _, wasBilled := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f, config := newFleet(twoTenants(6, []int{0, 3}, []int{0})), tempDB(t)
			f.bill(t, config, minute(2), 0)
			recovered := f.cells(f.h.End, 0)
			page := &recovered[0].pages[recovered[0].sealing(minute(4))-1]
			m := &page.Sealed[slices.IndexFunc(page.Sealed, func(m cell.Manifest) bool { return m.Start == minute(3) })]
			m.Resealed, m.Losses = true, make([]cell.Loss, 1)
			f.memories[0].BilledThrough, f.memories[0].BilledDigest = minute(4), new(m.Digest)
			if wasBilled {
				*f.memories[0].BilledDigest++
				wantRefusal(t, runFor(t, config, recovered[0]), "--accept-loss "+minute(4).String())
				if closed := closedOf(t, config); closed > minute(3) {
					t.Fatalf("it closed through %v", closed)
				}
				config.AcceptLoss = minute(4)
			}
			testkit.Check(t, runFor(t, config, recovered[0]))
			db := openDB(t, config.DB)
			defer db.Close()
			listed := false
			for u, err := range db.UnresolvedAbout(t.Context(), "a", minute(5), minute(6)) {
				testkit.Check(t, err)
				listed = listed || u.Detail == core.WrittenOff
			}
			if listed != wasBilled || closedOf(t, config) != f.h.End {
				t.Errorf("with events written off (%v), a later range lists them: %v", wasBilled, listed)
			}
		})
	}
}
