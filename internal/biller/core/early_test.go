package core_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func newEarlyTrial(t *testing.T, h billingtest.History, seed uint64) *trial {
	x := newTrial(t, h, seed)
	x.config.ByTenant = true
	x.land()
	return x
}

// A row is written once, whichever part has it, so the windows are right only if every part was.
func TestP10RowsClosedEarlyAreThoseOfTheWholeWindow(t *testing.T) {
	testkit.Slow(t)
	for kind, generate := range map[string]func(uint64) billingtest.History{
		"dense": billingtest.Generate, "lives": billingtest.GenerateLives, "busy": billingtest.GenerateBusy,
		"tracked": billingtest.GenerateTracked, "reboots": billingtest.GenerateReboots, "silent reboots": billingtest.GenerateSilentReboots,
		"lines": func(seed uint64) billingtest.History { return billingtest.Generate(seed).WithSets(seed) },
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			count, rows, early := testkit.Seeds(*seeds), 0, 0
			if kind == "busy" {
				count /= 15
			}
			chosen := map[string][]uint64{
				"dense": {1886},   // its parts' counts cancel, which was once taken for no change
				"lines": {900068}, // a renew with only meters comes before the hidden renew that confirms a stay
			}[kind]
			for seed := *firstSeed; seed < *firstSeed+uint64(count); seed++ {
				chosen = append(chosen, seed)
			}
			for _, seed := range chosen {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					x := newEarlyTrial(t, generate(seed).AmongTenants(1+seed%40), seed)
					x.faults = []float64{0, 0.02, 0.3}[x.r.IntN(3)]
					x.config.LongestSlice = x.Window / time.Duration(1+x.r.IntN(5))
					x.config.ShortestSlice = x.config.LongestSlice / []time.Duration{1, 12, 300}[seed%3]
					x.config.MaxDormant *= x.r.IntN(2)
					if x.r.IntN(8) == 0 {
						x.config.MaxBytes, x.config.Spread, x.config.Workers = 1<<10, spread.Tasks, 3
					}
					b := x.finish()
					x.check(t.Name())
					x.checkExplained(t.Name(), b)
					early += x.db.EarlyRows
					for _, w := range x.db.Windows {
						rows += len(w.Lines)
					}
				})
			}
			if t.Logf("%d of %d rows closed early", early, rows); early < rows/20 {
				t.Error("too few to show anything")
			}
		})
	}
}

// stall is two cells in which host "away" holds tenant "held" from the start, and "free" is on both.
type stall struct {
	*trial
	seqs    [2]event.Seq
	landed  [2]event.Tally
	indexes [2]uint64
}

func newStall(t *testing.T) *stall {
	s := &stall{trial: newEarlyTrial(t, billingtest.History{Cells: 2, Window: time.Minute}, 0)}
	s.cells = make([][]reader.Page, 2)
	return s
}

func minute(n int) event.Time { return billingtest.Start.Add(time.Duration(n) * time.Minute) }

// add lands a claim by each tenant in a minute, and moves the frontier past it.
func (s *stall) add(slot, n int, held map[string]event.Time, tenants ...string) *reader.Page {
	var builder event.Builder
	for _, tenant := range tenants {
		builder.Add(&event.Event{Type: event.Claim, Tenant: tenant, Sandbox: fmt.Sprint(slot, n), Time: minute(n)})
	}
	batch := reader.Batch{Producer: event.Producer{Host: "here", Epoch: 1}, FirstSeq: s.seqs[slot] + 1, Columns: &builder.Columns}
	for _, tally := range batch.Tallies(batch.DigestKey(), batch.FirstSeq, time.Hour) {
		s.landed[slot].Add(tally)
	}
	s.seqs[slot] += event.Seq(len(tenants))
	s.indexes[slot]++
	s.cells[slot] = append(s.cells[slot], reader.Page{
		Batches: []reader.Batch{batch}, Watermark: minute(0), Cursor: cell.Cursor{Cell: uint64(1 + slot), Life: s.life, Index: s.indexes[slot]},
		Early: &cell.Early{Frontier: minute(n + 1), HeldTenants: held, Tally: s.landed[slot]},
	})
	return &s.cells[slot][len(s.cells[slot])-1]
}

func (s *stall) wantClosed(want map[string]int) {
	s.Helper()
	s.finish()
	rows := map[string]int{}
	for _, part := range s.db.Parts {
		for _, line := range part.Lines {
			rows[line.Tenant]++
		}
	}
	for tenant, minutes := range want {
		if closed := max(s.db.Closed.Of(tenant), minute(0)); closed != minute(minutes) || rows[tenant] != minutes {
			s.Errorf("%s is closed through %v with %d rows, want %d minutes", tenant, closed, rows[tenant], minutes)
		}
	}
}

func TestP10ATenantClosesOnceItIsFinalInEveryCell(t *testing.T) {
	s := newStall(t)
	for n := range 5 {
		s.add(0, n, map[string]event.Time{"held": minute(0), "brief": minute(min(n, 1))}, "free", "held", "brief")
	}
	for n := range 4 {
		s.add(1, n, nil, "free")
	}
	s.wantClosed(map[string]int{"free": 4, "brief": 1, "held": 0})
	s.add(0, 5, map[string]event.Time{"held": minute(0)}, "free")
	s.add(1, 4, map[string]event.Time{"free": minute(4)}, "free")
	s.wantClosed(map[string]int{"free": 4, "brief": 5, "held": 0})
}

func TestP10NothingClosesEarlyOnPagesThatLackAnEvent(t *testing.T) {
	s := newStall(t)
	s.add(0, 0, nil, "free", "free").Batches = nil
	s.add(1, 0, nil, "free")
	if _, err := s.run(0); err == nil || !strings.Contains(err.Error(), "which has landed 2") || len(s.db.Parts) > 0 {
		t.Fatalf("%d parts: %v", len(s.db.Parts), err)
	}
}

// A recovered cell may seal a window with other events than its parts were billed for.
func TestP10AnEventBehindAClosedRowIsRecordedAsUnresolved(t *testing.T) {
	for seed := range uint64(4) {
		s := newStall(t)
		s.r = rand.New(rand.NewPCG(seed, 1))
		s.add(0, 0, nil, "free")
		s.add(1, 0, nil, "free")
		if b := s.finish(); seed%2 == 0 {
			testkit.Check(t, b.Save())
		}
		for slot, tenant := range []string{"free", "new"} {
			page := s.add(slot, 0, nil, tenant)
			page.Early, page.Watermark = nil, minute(1)
			page.Sealed = []cell.Manifest{{Start: minute(0), End: minute(1), Sealed: true, Tally: s.landed[slot]}}
		}
		s.finish()
		w := s.db.Windows[0]
		if len(w.Lines) != 1 || w.Lines[0].Events != 2 || len(w.Unresolved) != 1 || w.Unresolved[0].Reason != billing.Resealed {
			t.Errorf("seed %d: %+v", seed, w.Bill)
		}
	}
}

// The stall's slices go to scratch files, the sandboxes that end go to the archive, and none of it stays in memory.
func TestASixHourStallIsBilledWithinItsMemory(t *testing.T) {
	testkit.Slow(t)
	const windows, tenants, memory = 6 * 360, 20, 8 << 20
	s := newStall(t)
	s.Window, s.config.Window, s.config.MaxBytes, s.config.Names = 10*time.Second, 10*time.Second, memory, []string{"a"}
	b := testkit.Must(s.db.Start(s.config))
	defer b.Discard()
	page := reader.Page{Cursor: cell.Cursor{Cell: 1, Life: 1}}
	testkit.Check(t, b.Read(0, &page))
	var landed event.Tally
	for n := range windows {
		start := minute(0).Add(time.Duration(n) * s.Window)
		var builder event.Builder
		for tenant := range tenants {
			e := event.Event{Type: event.Claim, Tenant: fmt.Sprint("t", tenant), Sandbox: fmt.Sprint(n), Time: start}
			builder.Add(&e)
			e.Type, e.Time = event.Reap, start.Add(time.Second)
			builder.Add(&e)
		}
		batch := reader.Batch{Producer: event.Producer{Host: "here", Epoch: 1}, FirstSeq: event.Seq(landed.Events + 1), Columns: &builder.Columns}
		var own event.Tally
		for _, own = range batch.Tallies(batch.DigestKey(), batch.FirstSeq, s.Window) {
			landed.Add(own)
		}
		page.Sealed = append(page.Sealed, cell.Manifest{Start: start, End: start.Add(s.Window), Sealed: true, Tally: own})
		page.Cursor.Index++
		early := &cell.Early{Frontier: start.Add(s.Window), HeldTenants: map[string]event.Time{"t0": minute(0)}, Tally: landed}
		testkit.Check(t, b.Read(0, &reader.Page{Batches: []reader.Batch{batch}, Cursor: page.Cursor, Watermark: minute(0), Early: early}))
		if b.Fullness() > 1 || b.Book().Bytes() > memory/4 || s.db.EarlyRows != (n+1)*(tenants-1) {
			t.Fatalf("window %d: fullness %.2f, %d bytes of sandboxes, %d rows", n, b.Fullness(), b.Book().Bytes(), s.db.EarlyRows)
		}
	}
	page.Cursor.Index++
	page.Watermark = minute(360)
	testkit.Check(t, b.Read(0, &page))
	if len(s.db.Windows) != windows {
		t.Fatalf("%d windows closed", len(s.db.Windows))
	}
	for _, w := range s.db.Windows {
		wantSecondEach(t, w, tenants)
	}
}

func wantSecondEach(t *testing.T, w *core.Window, tenants int) {
	t.Helper()
	for _, line := range w.Lines {
		if len(w.Lines) != tenants || line.Events != 2 || line.Running.Big().Int64() != 1e6 || len(w.Unresolved) > 0 {
			t.Fatalf("window %v has %d rows, and %+v", w.Start, len(w.Lines), line)
		}
	}
}
