package biller

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// billUntil runs a biller until the database is closed through end, by whomever.
func billUntil(ctx context.Context, config Config, cells []*fakeCell, end event.Time) error {
	db, err := billdb.Open(ctx, config.DB)
	if err != nil {
		return err
	}
	defer func() { _ = db.Close() }()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	watcher.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			if closed, _ := db.ClosedThrough(ctx); closed >= end {
				cancel()
			}
		}
	})
	sources := sourcesOf(cells)
	for _, name := range config.LostCells {
		if !slices.ContainsFunc(sources, func(s source) bool { return s.Cell() == name }) {
			sources, config.silence = append(sources, destroyed{name: name}), 100*time.Millisecond
		}
	}
	if err = run(ctx, config, sources); errors.Is(ctx.Err(), context.Canceled) {
		return nil
	}
	return err
}

func sourcesOf(cells []*fakeCell) (sources []source) {
	for _, c := range cells {
		sources = append(sources, c)
	}
	return sources
}

func openDB(t *testing.T, dsn string) *billdb.DB {
	db, err := billdb.OpenExisting(t.Context(), dsn)
	testkit.Check(t, err)
	t.Cleanup(func() { _ = db.Close() })
	return db
}

// checkBills wants each window from start on exactly once, with the naive biller's rows.
func checkBills(t *testing.T, dsn string, h billingtest.History, start event.Time) {
	t.Helper()
	db := openDB(t, dsn)
	defer func() { _ = db.Close() }()
	lines := db.LineReader()
	var got, want, gotAdjustments, wantAdjustments []billing.Row
	for w, err := range db.Windows(t.Context(), 0, 0) {
		if err != nil || w.Start != start {
			t.Fatalf("found window %v where %v belongs: %v", w.Start, start, err)
		}
		closed := h.Close(w.Start)
		want, wantAdjustments, start = append(want, closed.Rows...), append(wantAdjustments, closed.Adjustments...), w.End
		if w.Lapsed != closed.Lapsed || w.Ignored != closed.Ignored || w.Unsized != closed.Unsized {
			t.Errorf("window %v counts %+v, want %+v", w.Start, w.Counts, closed)
		}
	}
	for a, err := range db.Adjustments(t.Context(), "", 0, 0) {
		testkit.Check(t, err)
		readLines(t, lines, &a.Row)
		a.Start, a.End = a.For, a.For.Add(h.Window)
		gotAdjustments = append(gotAdjustments, a.Row)
	}
	if billingtest.Text(gotAdjustments) != billingtest.Text(wantAdjustments) {
		t.Errorf("adjustments\ngot\n%swant\n%s", billingtest.Text(gotAdjustments), billingtest.Text(wantAdjustments))
	}
	for row, err := range db.Rows(t.Context(), 0, 0) {
		testkit.Check(t, err)
		readLines(t, lines, &row)
		got = append(got, row)
	}
	if start != h.End || billingtest.Text(got) != billingtest.Text(want) {
		t.Fatalf("closed through %v of %v\ngot\n%swant\n%s", start, h.End, billingtest.Text(got), billingtest.Text(want))
	}
}

// cut leaves a cell with the pages before it seals end.
func cut(cells []*fakeCell, end event.Time) []*fakeCell {
	for _, c := range cells {
		for c.pages[len(c.pages)-1].Watermark >= end {
			c.pages = c.pages[:len(c.pages)-1]
		}
	}
	return cells
}

// A biller with one byte of memory spills whenever it can, and archives every dormant sandbox.
func TestP7BillsAreTheSameAcrossRestartsAndLittleMemory(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		for seed := range uint64(12) {
			h, config := billingtest.Generate(seed), Config{DB: fresh(), Memory: []int64{0, 1, 0, 1 << 10}[seed%4]}
			cells := cellsOf(h, 1)
			for _, c := range cells {
				c.pace = time.Duration(seed/2%2) * 50 * time.Microsecond
			}
			for end := billingtest.Start; end < h.End; {
				end = min(end.Add(3*h.Window), h.End)
				testkit.Check(t, billUntil(t.Context(), config, cells, end))
				slices.Reverse(cells)
			}
			checkBills(t, config.DB, h, billingtest.Start)
		}
	})
}

func TestP9TrackedBillsAreTheSameAcrossRestartsAndRivals(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		billed := 0
		for seed := range uint64(6) {
			h, dsn := billingtest.GenerateTracked(seed), fresh()
			if h.Window%time.Second != 0 { // a cell's windows are whole seconds
				continue
			}
			billed++
			var billers sync.WaitGroup
			for _, memory := range []int64{1, DefaultMemory} {
				billers.Go(func() {
					for end := billingtest.Start; end < h.End; {
						end = min(end.Add(3*h.Window), h.End)
						if err := billUntil(t.Context(), Config{DB: dsn, Memory: memory}, cellsOf(h, 1), end); err != nil {
							t.Error(err)
						}
					}
				})
			}
			billers.Wait()
			checkBills(t, dsn, h, firstWindowOf(h))
			var got, want []billing.Unresolved
			for _, u := range unresolvedIn(t, dsn) {
				got = append(got, u.Unresolved)
			}
			for start := billingtest.Start.Window(h.Window); start < h.End; start = start.Add(h.Window) {
				want = append(want, h.Close(start).Listed...)
			}
			if got, want := billingtest.InOrder(got), billingtest.InOrder(want); !slices.Equal(got, want) {
				t.Errorf("seed %d lists %+v, want %+v", seed, got, want)
			}
		}
		if billed < 3 {
			t.Errorf("only %d histories were billed", billed)
		}
	})
}

func TestP7BusyHostsAreBilledAlikeByRivalsThatRestart(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	for seed := range uint64(2) {
		h, config := billingtest.GenerateBusy(seed), tempDB(t)
		var billers sync.WaitGroup
		for _, memory := range []int64{1 << 20, DefaultMemory} {
			billers.Go(func() {
				for life, end := uint64(1), billingtest.Start; end < h.End; life++ {
					end = min(end.Add(8*h.Window), h.End)
					if err := billUntil(t.Context(), Config{DB: config.DB, Memory: memory}, cellsOf(h, life), end); err != nil {
						t.Error(err)
					}
				}
			})
		}
		billers.Wait()
		checkBills(t, config.DB, h, billingtest.Start)
	}
}

func TestP7RivalBillersCloseEachWindowOnce(t *testing.T) {
	t.Parallel()
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		h, closed := billingtest.Generate(3), sync.Map{}
		config := Config{DB: fresh(), OnClosed: func(start, _ event.Time) {
			if _, again := closed.Swap(start, true); again {
				t.Errorf("%v was closed twice", start)
			}
		}}
		var billers sync.WaitGroup
		for range 3 {
			billers.Go(func() {
				if err := billUntil(t.Context(), config, cellsOf(h, 1), h.End); err != nil {
					t.Error(err)
				}
			})
		}
		billers.Wait()
		checkBills(t, config.DB, h, billingtest.Start)
	})
}

const killedSeed, killedDB = 6, "TALLY_TEST_DB"

func TestMain(m *testing.M) {
	dsn := os.Getenv(killedDB)
	if dsn == "" {
		os.Exit(m.Run())
	}
	// The biller that the next test kills. It prints a line just before each close.
	h := billingtest.Generate(killedSeed)
	cells := cellsOf(h, 1)
	for _, c := range cells {
		c.pace = time.Millisecond
	}
	db, err := billdb.Open(context.Background(), dsn)
	if err == nil {
		closed, _ := db.ClosedThrough(context.Background())
		err = billUntil(context.Background(), Config{DB: dsn, OnWatermark: func(w event.Time) {
			if w >= max(closed, billingtest.Start).Add(h.Window) {
				fmt.Println("closing")
			}
		}}, cells, h.End)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func TestP7BillerKilledDuringACloseLosesAndDoublesNothing(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		dsn, r, kills := fresh(), rand.New(rand.NewPCG(1, 1)), 0
		// The kills come later and later in the close, so that a slow machine gets through too.
		for reach := time.Millisecond; ; reach += reach / 3 {
			child := exec.Command(os.Args[0])
			child.Env, child.Stderr = append(os.Environ(), killedDB+"="+dsn), os.Stderr
			out, err := child.StdoutPipe()
			testkit.Check(t, errors.Join(err, child.Start()))
			if bufio.NewScanner(out).Scan() {
				time.Sleep(time.Duration(r.Int64N(int64(reach))))
				_ = child.Process.Kill()
			}
			if err := child.Wait(); child.ProcessState.Exited() {
				testkit.Check(t, err)
				break
			}
			kills++
		}
		if checkBills(t, dsn, billingtest.Generate(killedSeed), billingtest.Start); kills == 0 {
			t.Error("the biller was never killed")
		}
	})
}

// halfway bills a history's first windows, and returns the end of the last.
func halfway(t *testing.T, h billingtest.History, config Config) event.Time {
	cells := cut(cellsOf(h, 1), h.End.Add(-h.Window))
	end := event.MaxTime
	for _, c := range cells {
		end = min(end, c.pages[len(c.pages)-1].Watermark.Window(h.Window))
	}
	if end == billingtest.Start {
		t.Fatal("the history seals no window early")
	}
	testkit.Check(t, billUntil(t.Context(), config, cells, end))
	return end
}

func twoCells() billingtest.History {
	for seed := uint64(0); ; seed++ {
		if h := billingtest.Generate(seed); h.Cells == 2 && len(h.Journals) == 2 {
			return h
		}
	}
}

func tempDB(t *testing.T) Config { return Config{DB: filepath.Join(t.TempDir(), "bills.db")} }

// billEachWindow commits the windows before end one by one.
func billEachWindow(t *testing.T, h billingtest.History, config Config, end event.Time) {
	for next := billingtest.Start.Add(h.Window); next <= end; next = next.Add(h.Window) {
		testkit.Check(t, billUntil(t.Context(), config, cut(cellsOf(h, 1), next.Add(h.Window)), next))
	}
}

// steady is twelve hours of one sandbox in each of two cells.
func steady() billingtest.History {
	h := billingtest.History{Cells: 2, Window: time.Hour, End: billingtest.Start.Add(12 * time.Hour)}
	for i := range h.Cells {
		j := billingtest.Journal{Cell: i, Producer: event.Producer{Host: "h", Epoch: 1}}
		for at := billingtest.Start; at < h.End; at = at.Add(time.Minute) {
			j.Events = append(j.Events, event.Event{Type: event.Renew, Tenant: "acme", Sandbox: "sb", Time: at})
		}
		h.Journals = append(h.Journals, j)
	}
	return h
}

func TestP7RecoveredCellIsBilledOnce(t *testing.T) {
	t.Parallel()
	h, config := twoCells(), tempDB(t)
	halfway(t, h, config)
	testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 2), h.End))
	checkBills(t, config.DB, h, billingtest.Start)
}

// The oldest event may be weeks of reading away.
func TestRecoveredCellIsNotReadFromItsOldestEvent(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h, config := steady(), tempDB(t)
	billEachWindow(t, h, config, billingtest.Start.Add(9*h.Window))
	cells := cellsOf(h, 1)
	c := cells[0]
	c.life, c.shared = 2, c.sealing(billingtest.Start.Add(7*h.Window))
	testkit.Check(t, billUntil(t.Context(), config, cells, h.End))
	checkBills(t, config.DB, h, billingtest.Start)
	if len(c.starts) < 2 || c.starts[len(c.starts)-1].Index < c.shared/2 {
		t.Errorf("with %d pages left of the old life, streams began at %+v", c.shared, c.starts)
	}
}

// A window that retention has dropped whole has no manifest in the stream, just like an empty one.
func TestP7WindowThatOneCellNoLongerRetainsIsNotBilledAsEmpty(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h := steady()
	for _, billed := range []time.Duration{0, 2 * h.Window} {
		config, cells := tempDB(t), cellsOf(h, 1)
		billEachWindow(t, h, config, billingtest.Start.Add(billed))
		cells[1].dropped = cells[1].sealing(billingtest.Start.Add(5 * h.Window))
		err := billUntil(t.Context(), config, cells, h.End)
		closed, _ := openDB(t, config.DB).ClosedThrough(t.Context())
		if err == nil || !strings.Contains(err.Error(), "no longer retains") || closed > billingtest.Start.Add(billed) {
			t.Errorf("closed through %v: %v", closed, err)
		}
	}
}

func minute(n int) event.Time { return billingtest.Start.Add(time.Duration(n) * time.Minute) }

// The wake gives no terms, so it is billed by those of the claim.
func TestReapedSandboxIsRememberedForYears(t *testing.T) {
	t.Parallel()
	const day = 24 * 60
	h := billingtest.History{Cells: 1, Window: 24 * time.Hour, End: minute(800 * day), Journals: []billingtest.Journal{{
		Producer: event.Producer{Host: "a", Epoch: 1}, Events: []event.Event{
			{Type: event.Claim, Tenant: "t", Sandbox: "s", Time: minute(1), Values: []event.Value{{Name: event.LeaseMS, Amount: 5000}, {Name: event.VCPUMilli, Amount: 3}}},
			{Type: event.Reap, Tenant: "t", Sandbox: "s", Time: minute(2)},
			{Type: event.Wake, Tenant: "t", Sandbox: "s", Time: minute(799 * day)},
		},
	}}}
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		config, early := Config{DB: fresh()}, h
		early.End, early.Journals = minute(700*day), []billingtest.Journal{{Producer: h.Journals[0].Producer, Events: h.Journals[0].Events[:2]}}
		testkit.Check(t, billUntil(t.Context(), config, cellsOf(early, 1), early.End))
		testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 2), h.End))
		if checkBills(t, config.DB, h, billingtest.Start); h.Bill(minute(799 * day))[0].VCPUMilliUS.Int64() != 3*5e6 {
			t.Errorf("the second life has %s", billingtest.Text(h.Bill(minute(799*day))))
		}
	})
}

// The retained windows may be whole, and still lack the claims that gave their sandboxes' sizes.
func TestNewDatabaseNeedsFromIfACellHasDroppedEvents(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h := steady()
	h.Cells, h.Journals = 1, h.Journals[:1]
	h.Journals[0].Events = h.Journals[0].Events[120:]
	c := cellsOf(h, 1)[0]
	c.pages = append([]reader.Page{{Watermark: minute(120)}}, c.pages...)
	for i := range c.pages {
		c.pages[i].Cursor = cell.Cursor{Cell: c.id, Life: 1, Index: uint64(1 + i)}
	}
	c.dropped = 1
	config := tempDB(t)
	if err := billUntil(t.Context(), config, []*fakeCell{c}, h.End); err == nil || !strings.Contains(err.Error(), "--from") {
		t.Fatal(err)
	}
	config.From = minute(120)
	testkit.Check(t, billUntil(t.Context(), config, []*fakeCell{c}, h.End))
	checkBills(t, config.DB, h, config.From)
}

func TestRestartResumesFromTheCursorThatItRegisters(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h, config := steady(), tempDB(t)
	billEachWindow(t, h, config, billingtest.Start.Add(3*h.Window))
	state := testkit.Must(openDB(t, config.DB).Load(t.Context())).Saved().Checkpoint
	cells := cellsOf(h, 1)
	testkit.Check(t, billUntil(t.Context(), config, cells, h.End))
	for _, c := range cells {
		if !slices.Contains(state.Cursors, c.starts[0]) || c.starts[0].IsZero() || len(c.registered) == 0 || c.registered[0].Index == 0 || c.registered[0].Compare(c.starts[0]) > 0 {
			t.Errorf("began at %+v and registered %+v; the database has %+v", c.starts[0], c.registered, state.Cursors)
		}
	}
}

// A full store frees nothing behind the registered cursor, and closes nothing until it has. The
// state here is so large that the next checkpoint would not otherwise be due for 20 windows.
func TestStalledBillerLetsRetentionPassEveryClosedWindow(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h := billingtest.History{Cells: 1, Window: time.Second, End: billingtest.Start.Add(5 * time.Second), Journals: make([]billingtest.Journal, 1)}
	h.Journals[0].Producer = event.Producer{Host: "h", Epoch: 1}
	for i := range 500 {
		name := noise(i, 8<<10)
		h.Journals[0].Events = append(h.Journals[0].Events, event.Event{Type: event.Claim, Tenant: "t", Sandbox: name, Time: billingtest.Start + event.Time(i)*10_000})
	}
	config, cells := tempDB(t), cellsOf(h, 1)
	cells[0].pace = time.Second / time.Duration(len(cells[0].pages))
	billUntilSaved(t, config, cells, h.End)
	checkBills(t, config.DB, h, billingtest.Start)
}

func TestOtherCellsOrWindowsAreRefused(t *testing.T) {
	t.Parallel()
	h, config := twoCells(), tempDB(t)
	halfway(t, h, config)
	cells := cellsOf(h, 1)
	for want, given := range map[string][]*fakeCell{
		"which no --store names": cells[:1],
		"does not bill cell":     {cells[0], cells[1], {id: 'x', window: h.Window}},
		"named twice":            {cells[0], cells[1], cells[0]},
		"must be the same":       {cells[0], {id: cells[1].id, window: time.Hour}},
		"has windows of":         {{id: cells[0].id, window: time.Hour}, {id: cells[1].id, window: time.Hour}},
	} {
		if err := billUntil(t.Context(), config, given, h.End); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestWindowThatDiffersFromItsManifestStaysOpen(t *testing.T) {
	t.Parallel()
	h := twoCells()
	for name, spoil := range map[string]func(c *fakeCell){
		"lost":     func(c *fakeCell) { c.pages[0].Batches = nil },
		"doubled":  func(c *fakeCell) { c.pages[0].Batches = slices.Repeat(c.pages[0].Batches, 2) },
		"renumber": func(c *fakeCell) { c.pages[0].Batches[0].FirstSeq++ },
	} {
		config, cells := tempDB(t), cellsOf(h, 1)
		spoil(cells[1])
		err := billUntil(t.Context(), config, cells, h.End)
		if closed, _ := openDB(t, config.DB).ClosedThrough(t.Context()); err == nil || !strings.Contains(err.Error(), "stays open") || closed != event.Unset {
			t.Errorf("%s: closed through %v: %v", name, closed, err)
		}
	}
}

func TestWindowsBeforeOneThatStaysOpenAreCommitted(t *testing.T) {
	t.Parallel()
	h, config := steady(), tempDB(t)
	cells := cellsOf(h, 1)
	spoiled := &cells[0].pages[cells[0].sealing(minute(9*60))-1].Sealed[0]
	spoiled.Events++
	err := billUntil(t.Context(), config, cells, h.End)
	if closed, _ := openDB(t, config.DB).ClosedThrough(t.Context()); err == nil || closed != spoiled.Start {
		t.Errorf("closed through %v, want %v: %v", closed, spoiled.Start, err)
	}
}

func TestClosedWindowThatARecoveredCellResealsDifferentlyIsReported(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	for name, spoil := range map[string]func([]event.Event) []event.Event{
		"another time": func(events []event.Event) []event.Event { events[3].Time++; return events },
		"emptied":      func(events []event.Event) []event.Event { events[3].Time = minute(9); return events },
	} {
		h, config, log := steady(), tempDB(t), &strings.Builder{}
		h.Window, h.End = time.Minute, minute(10)
		for i := range h.Journals {
			h.Journals[i].Events = h.Journals[i].Events[:10]
		}
		early := h
		early.End, early.Journals = minute(6), slices.Clone(h.Journals)
		for i := range early.Journals {
			early.Journals[i].Events = h.Journals[i].Events[:6]
		}
		billEachWindow(t, early, config, early.End)
		h.Journals[0].Events = spoil(h.Journals[0].Events)
		config.Log = slog.New(slog.NewTextHandler(log, nil))
		testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 2), h.End))
		h.End = minute(11)
		testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 3), h.End))
		if strings.Count(log.String(), "its bill stands") != 1 || !strings.Contains(log.String(), fmt.Sprint(`stands" window=`, minute(3))) {
			t.Errorf("%s: %s", name, log)
		}
		got := unresolvedIn(t, config.DB)
		if len(got) != 1 || got[0].Start != minute(6) || got[0].For != minute(3) || got[0].Reason != billing.Resealed || got[0].Cell != "d" {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func unresolvedIn(t *testing.T, dsn string) (all []billdb.Unresolved) {
	for u, err := range openDB(t, dsn).Unresolved(t.Context(), 0, 0) {
		testkit.Check(t, err)
		all = append(all, u)
	}
	return all
}

func TestReadingGoesOnWhileManyWindowsWaitForACommit(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h, config, read := steady(), tempDB(t), make(chan struct{})
	h.Window, h.End = time.Second, minute(40)
	for i := range h.Journals {
		h.Journals[i].Events = h.Journals[i].Events[:40]
	}
	cells := cellsOf(h, 1)
	for _, c := range cells { // more pages than can be queued
		last := c.pages[len(c.pages)-1]
		for range 4 * queuedPages {
			last = reader.Page{Cursor: last.Cursor, Watermark: last.Watermark + 1}
			c.pages = append(c.pages, last)
		}
	}
	config.OnWatermark = func(w event.Time) {
		if w == h.End+4*queuedPages {
			close(read)
		}
	}
	stuck := time.After(30 * time.Second)
	config.OnClosed = func(start, _ event.Time) {
		if start != billingtest.Start {
			return
		}
		select {
		case <-read:
		case <-stuck:
			t.Error("reading waits for the first commit")
		}
	}
	testkit.Check(t, billUntil(t.Context(), config, cells, h.End))
	checkBills(t, config.DB, h, billingtest.Start)
}

func TestFromLeavesOutEarlierWindows(t *testing.T) {
	t.Parallel()
	h, config := twoCells(), tempDB(t)
	config.From, config.Memory = billingtest.Start.Add(h.Window+time.Millisecond), 1
	testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 1), h.End))
	checkBills(t, config.DB, h, billingtest.Start.Add(2*h.Window))
}

func TestLossesAreRecordedWithTheirWindow(t *testing.T) {
	t.Parallel()
	h, config := twoCells(), tempDB(t)
	cells, loss := cellsOf(h, 1), cell.Loss{Producer: event.Producer{Host: "gone", Epoch: 1}, Reason: "fire"}
	page := &cells[0].pages[slices.IndexFunc(cells[0].pages, func(p reader.Page) bool { return len(p.Sealed) > 0 })]
	page.Sealed[0].Losses = []cell.Loss{loss}
	testkit.Check(t, billUntil(t.Context(), config, cells, h.End))
	for w, err := range openDB(t, config.DB).Windows(t.Context(), 0, 0) {
		if has := slices.Contains(w.Losses, billdb.Loss{Cell: "d", Loss: loss}); err != nil || has != (w.Start == page.Sealed[0].Start) {
			t.Errorf("window %v has losses %v: %v", w.Start, w.Losses, err)
		}
	}
}

func TestStalledWindowsHaveProvisionalBills(t *testing.T) {
	t.Parallel()
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		h, config := twoCells(), Config{DB: fresh()}
		cells := cellsOf(h, 1)
		for i := range cells[0].pages {
			cells[0].pages[i].Watermark, cells[0].pages[i].Sealed = billingtest.Start, nil
		}
		db, err := billdb.Open(t.Context(), config.DB)
		testkit.Check(t, err)
		defer func() { _ = db.Close() }()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var biller sync.WaitGroup
		defer biller.Wait()
		defer cancel()
		biller.Go(func() { _ = billUntil(ctx, config, cells, h.End) })
		second := billingtest.Start.Add(h.Window)
		want := billingtest.Text(h.Bill(second))
		for rows := []billing.Row{}; !strings.Contains(billingtest.Text(rows), want); time.Sleep(10 * time.Millisecond) {
			rows, err = db.Provisional(ctx)
			testkit.Check(t, err)
		}
		if closed, err := db.ClosedThrough(ctx); err != nil || closed != event.Unset {
			t.Errorf("closed through %v during a stall: %v", closed, err)
		}
	})
}

// noise returns a name that hardly compresses, and differs for each seed.
func noise(seed, letters int) string {
	random := testkit.Rand(uint64(seed))
	return strings.Map(func(rune) rune { return 'a' + random.Int32N(26) }, strings.Repeat(" ", letters))
}
