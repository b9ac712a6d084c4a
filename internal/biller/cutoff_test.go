package biller

import (
	"database/sql"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/witness"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func witnessing() *cellMemory { return &cellMemory{Testimony: cell.Testimony{Level: cell.CutoffLevel}} }

// cutFleet is the cells of a history whose hosts come and go.
type cutFleet struct {
	*testing.T
	h        billingtest.History
	cut      []*billingtest.CutCell
	memories []*cellMemory
	shared   []uint64
}

func newCutFleet(t *testing.T, h billingtest.History, seed uint64) *cutFleet {
	f := &cutFleet{T: t, h: h, shared: make([]uint64, h.Cells)}
	for slot := range h.Cells {
		f.cut, f.memories = append(f.cut, h.NewCutCell(slot, uint64(100+slot), seed)), append(f.memories, witnessing())
	}
	return f
}

// cellsAt returns the cells as they are once their cutoffs have reached a time.
func (f *cutFleet) cellsAt(t event.Time) (cells []*fakeCell) {
	for slot, c := range f.cut {
		served := &fakeCell{id: uint64(100 + slot), life: c.Life, shared: f.shared[slot], window: f.h.Window, memory: f.memories[slot]}
		for _, page := range c.Pages {
			if served.pages, served.watermark, served.cutoff = append(served.pages, page), page.Watermark, page.Cutoff; page.Cutoff >= t && t < f.h.End {
				break
			}
		}
		cells = append(cells, served)
	}
	return cells
}

// bill runs a biller until it has closed the windows before end, which the cells have only just cut.
func (f *cutFleet) bill(config Config, end event.Time) {
	if err := billUntil(f.Context(), config, f.cellsAt(end), end); err != nil {
		f.Error(err)
	}
}

func (f *cutFleet) pin(dsn string) billdb.Pin { return pinOf(f.T, Config{DB: dsn}) }

func (f *cutFleet) windows(dsn string) (all []billdb.Window) {
	db := openDB(f.T, dsn)
	defer func() { _ = db.Close() }()
	for w, err := range db.Windows(f.Context(), event.Unset, event.Unset) {
		testkit.Check(f, err)
		all = append(all, w)
	}
	return all
}

// check wants the bills of the events at their due times, with no dispute, and counts the windows that passed a host.
func (f *cutFleet) check(dsn string) (passing int) {
	f.Helper()
	windows := f.windows(dsn)
	checkBills(f.T, dsn, f.h.AsDue(f.cut, f.pin(dsn).CloseAt), windows[0].Start)
	for _, u := range unresolvedIn(f.T, dsn) {
		if u.Reason == billing.Resealed {
			f.Errorf("%+v", u)
		}
	}
	for _, w := range windows {
		if len(w.Passed) > 0 {
			passing++
		}
	}
	if last := windows[len(windows)-1]; !last.IsComplete() {
		f.Errorf("the last window is %+v", last)
	}
	return passing
}

// firstUnproven returns the last cell's first cut that has had a host passed for more than a window, or the zero value.
func (f *cutFleet) firstUnproven() cell.Cut {
	for _, page := range f.cut[len(f.cut)-1].Pages {
		for _, cut := range page.Cuts {
			if cut.CompleteThrough < cut.Start && cut.CompleteThrough >= billingtest.Start.Add(f.h.Window) && page.Cutoff < f.h.End.Add(-2*f.h.Window) {
				return cut
			}
		}
	}
	return cell.Cut{}
}

// stalledFleet returns the first fleet of so many cells that has a host away for more than a window.
func stalledFleet(t *testing.T, cells int) (*cutFleet, cell.Cut) {
	for seed := uint64(0); ; seed++ {
		if h := billingtest.Generate(seed); h.Cells == cells {
			if f := newCutFleet(t, h, seed); f.firstUnproven().End != event.Unset {
				return f, f.firstUnproven()
			}
		}
	}
}

func TestP7BillsAtTheCutoffAreTheSameAcrossRestartsRivalsAndRecoveries(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		passing := 0
		for seed := range uint64(6) {
			f, config := newCutFleet(t, billingtest.Generate(seed), seed), Config{DB: fresh(), AtCutoff: true, Memory: []int64{0, 1}[seed/2%2]}
			for end := billingtest.Start; end < f.h.End; {
				end = min(end.Add(3*f.h.Window), f.h.End)
				var billers sync.WaitGroup
				for range 1 + seed%2 {
					billers.Go(func() { f.bill(config, end) })
				}
				billers.Wait()
				if windows := f.windows(config.DB); seed%3 > 0 && windows[len(windows)-1].End < f.h.End {
					f.recover(0, len(f.cellsAt(end)[0].pages)/2, windows[len(windows)-1].End, config.DB)
				}
			}
			passing += f.check(config.DB)
		}
		if passing < 10 {
			t.Errorf("only %d windows passed a host", passing)
		}
	})
}

// A large state is seldom saved, so a kill leaves a transcript, from which the late events must come out at their due times again.
func TestP7ABillerThatIsKilledUnderTheCutoffResumesFromItsTranscript(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	transcribed := 0
	for seed := range uint64(8) {
		f, config, killed := newCutFleet(t, withLargeState(billingtest.Generate(seed)), seed), tempDB(t), tempDB(t)
		end := f.h.End.Add(-2 * f.h.Window)
		config.AtCutoff, killed.AtCutoff = true, true
		pool := testkit.Must(sql.Open("sqlite", config.DB))
		config.OnClosed = func(_, closed event.Time) {
			if closed != end {
				return
			}
			if _, err := pool.Exec("VACUUM INTO $1", killed.DB); err != nil {
				t.Error(err)
			}
		}
		f.bill(config, end)
		testkit.Check(t, pool.Close())
		saved := testkit.Must(openDB(t, killed.DB).Load(t.Context())).Saved()
		if saved.Checkpoint.Transcript != nil {
			transcribed++
		}
		if seed%2 == 1 && saved.ClosedThrough < f.h.End {
			f.recover(0, 0, saved.ClosedThrough, killed.DB)
		}
		f.bill(killed, f.h.End)
		f.check(killed.DB)
	}
	if transcribed == 0 {
		t.Error("no kill left a transcript")
	}
}

func (f *cutFleet) recover(slot, pages int, closed event.Time, dsn string) {
	c := f.cut[slot]
	if c.Life > 1 {
		pages = min(pages, int(f.shared[slot])) // as a fakeCell has only one such count
	}
	c.Recover(pages, closed, f.pin(dsn).CloseAt)
	f.shared[slot], f.memories[slot].Published = uint64(pages), c.Published
}

func TestARecoveryWhoseWatermarkIsBeforeTheClosedWindowsStopsTheBiller(t *testing.T) {
	t.Parallel()
	f, cut := stalledFleet(t, 1)
	config := Config{DB: tempDB(t).DB, AtCutoff: true}
	f.bill(config, cut.End)
	windows := f.windows(config.DB)
	f.recover(0, 0, windows[len(windows)-1].End, config.DB)
	f.memories[0].Published = cut.CompleteThrough
	wantRefusal(t, billUntil(t.Context(), config, f.cellsAt(f.h.End), f.h.End), "may be billed twice or never")
	config.AcceptLoss = f.h.End
	f.bill(config, f.h.End)
	f.check(config.DB)
}

// billUntilPinHas runs a biller until its database has so many changes of --close-at, and has told them to the cells.
func (f *cutFleet) billUntilPinHas(changes int, config Config, cells []*fakeCell) {
	billWhile(f.T, config, cells, func(*billdb.DB) bool {
		told := func(d cell.Database) bool { return len(d.CloseAt) == changes }
		return !slices.ContainsFunc(f.memories, func(m *cellMemory) bool {
			return !slices.ContainsFunc(m.witness(cell.WitnessRequest{}).Databases, told)
		})
	})
}

// The flag ends a stall that has begun. A database that is restored from before that, or replaced, must not wait instead.
func TestP7ARestoredOrNewDatabaseClosesAsTheCellsRemember(t *testing.T) {
	t.Parallel()
	f, cut := stalledFleet(t, 1)
	dir, stalledAt := t.TempDir(), cut.CompleteThrough.Window(f.h.Window)
	config := Config{DB: filepath.Join(dir, "bills.db")}
	testkit.Check(t, billUntil(t.Context(), config, f.cellsAt(cut.End), stalledAt))
	restore := backUp(t, config)

	config.AtCutoff = true
	f.bill(config, cut.End)
	if changes := f.pin(config.DB).CloseAt; len(changes) != 1 || changes[0] != (cell.CloseAtChange{From: stalledAt, Cutoff: true}) {
		t.Fatalf("after a stall at %v, the changes are %+v", stalledAt, changes)
	}
	config.AtCutoff = false
	f.billUntilPinHas(2, config, f.cellsAt(cut.End))
	f.bill(config, f.h.End)
	passing, changes := f.check(config.DB), f.pin(config.DB).CloseAt

	restore()
	f.bill(config, f.h.End)
	replacement := Config{DB: filepath.Join(dir, "new.db"), Intent: witness.Replace}
	f.bill(replacement, f.h.End)
	for _, dsn := range []string{config.DB, replacement.DB} {
		if f.check(dsn) != passing || passing == 0 || !slices.Equal(f.pin(dsn).CloseAt, changes) {
			t.Errorf("%s has the changes %+v, and the first had %+v and passed hosts in %d windows", dsn, f.pin(dsn).CloseAt, changes, passing)
		}
	}

	second := Config{DB: filepath.Join(dir, "second.db"), Intent: witness.Second, AtCutoff: true}
	f.bill(second, f.h.End)
	if f.check(second.DB); f.pin(second.DB).IDPrefix == f.pin(config.DB).IDPrefix {
		t.Error("a second database has other rows under the same ids")
	}
}

func TestP7TwoDatabasesWithTheSameIDsChangeTheSettingTogether(t *testing.T) {
	t.Parallel()
	f, cut := stalledFleet(t, 1)
	first, second, stalledAt := tempDB(t), tempDB(t), cut.CompleteThrough.Window(f.h.Window)
	second.Intent = witness.Second
	testkit.Check(t, billUntil(t.Context(), first, f.cellsAt(cut.End), stalledAt))
	twin := startOnCells(t, second, f.cellsAt(cut.End), event.MaxTime)
	twin.await(t, stalledAt)
	twin.stop()
	setRunning := func(heardAt event.Time) {
		m := f.memories[0]
		m.mu.Lock()
		defer m.mu.Unlock()
		for i := range m.Databases {
			m.Databases[i].HeardAt = heardAt
		}
	}
	setRunning(event.MaxTime)
	first.AtCutoff, first.silence = true, time.Millisecond
	changer := startOnCells(t, first, f.cellsAt(cut.End), event.MaxTime)
	testkit.Eventually(t, "the warning", func() bool { return changer.hasLogged("under the same ids") })
	setRunning(event.Unset)
	changer.await(t, cut.End)
	changer.stop()

	second.AtCutoff = true
	for _, config := range []Config{second, first} {
		if f.bill(config, f.h.End); f.check(config.DB) == 0 || f.pin(config.DB).CloseAt[0].From != stalledAt {
			t.Errorf("after a stall at %v, the changes are %+v", stalledAt, f.pin(config.DB).CloseAt)
		}
	}
}

// The standby changes the setting only for windows that nobody can have closed, and the old leader does not change it back.
func TestP7AStandbyWithAnotherFlagFollowsTheRecord(t *testing.T) {
	t.Parallel()
	f, cut := stalledFleet(t, 1)
	config, cells := tempDB(t), f.cellsAt(f.h.End)
	stalled := f.cellsAt(cut.End)[0]
	cells[0].watermark, cells[0].cutoff = stalled.watermark, stalled.cutoff
	leader := startOnCells(t, Config{DB: config.DB, AtCutoff: true}, []*fakeCell{stalled}, event.MaxTime)
	leader.await(t, cut.End)
	standby := startOnCells(t, config, cells, stalled.watermark)
	standby.await(t, cut.End)
	leader.stop()
	testkit.Eventually(t, "the change", func() bool { return standby.hasLogged("windows close at the watermark") })
	standby.allow(event.MaxTime)
	standby.await(t, f.h.End)
	if changes := f.pin(config.DB).CloseAt; f.check(config.DB) == 0 || len(changes) != 2 || changes[1].From != stalled.cutoff.Window(f.h.Window) {
		t.Errorf("the cutoff was %v, and the changes are %+v", stalled.cutoff, changes)
	}
}

func TestP7CellsAreAddedAndDroppedUnderTheCutoff(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	for _, seed := range []int{2, 4, 5, 6} { // in these, the first cell alone closes a window, and the second has events
		h := twoCellHistories(seed + 1)[seed]
		middle := middleOf(h)
		f, config := newCutFleet(t, withTenure(h, middle, h.End.Add(-h.Window)), uint64(seed)), Config{DB: tempDB(t).DB, AtCutoff: true}
		first := f.cellsAt(middle)[0]
		first.pages = first.pages[:len(first.pages)-1]
		testkit.Check(t, billUntil(t.Context(), config, []*fakeCell{first}, first.pages[len(first.pages)-1].Cutoff.Window(h.Window)))
		cells := f.cellsAt(h.End)
		config.AddCells = []string{cells[1].Cell()}
		f.bill(config, middle.Add(h.Window))
		config.AddCells, config.DropCells = nil, config.AddCells
		billWhile(t, config, cells, func(db *billdb.DB) bool {
			return hasDropped(db) && testkit.Must(db.ClosedThrough(t.Context())) == h.End
		})
		f.check(config.DB)
	}
}

func TestALostCellsLossBeginsWhereTheBillsWereProven(t *testing.T) {
	t.Parallel()
	f, cut := stalledFleet(t, 2)
	config := Config{DB: tempDB(t).DB, AtCutoff: true}
	f.bill(config, cut.End)
	before := f.windows(config.DB)
	last, cells := before[len(before)-1], f.cellsAt(f.h.End)
	config.LostCells = []string{cells[1].Cell()}
	testkit.Check(t, billUntil(t.Context(), config, cells[:1], f.h.End))
	doubts := testkit.Must(openDB(t, config.DB).Doubts(t.Context(), "", last.Start, last.End))
	if last.IsComplete() || len(doubts.Losses) != 1 || doubts.Losses[0].From != last.CompleteThrough {
		t.Errorf("the window %+v has the losses %+v", last, doubts.Losses)
	}
	if after := f.windows(config.DB); !after[len(after)-1].IsComplete() {
		t.Errorf("the last window is %+v", after[len(after)-1])
	}
}

func TestTheCutoffIsRefusedForACellBelowItsLevel(t *testing.T) {
	t.Parallel()
	h := billingtest.Generate(1)
	wantRefusal(t, billUntil(t.Context(), Config{DB: tempDB(t).DB, AtCutoff: true}, cellsOf(h, 1), h.End), "needs level 3")
}
