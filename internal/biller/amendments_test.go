package biller

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/format/amendment"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

var amendSeeds = flag.Uint64("amend-seeds", 9, "how many histories get amendments")

// amending is a fakeCell's amendments. It shows each as late as a cell may: with the page that passes its due time.
type amending struct {
	amendments []*bills.Amendment // by Due
	shown      int                // under fakeCell.mu
}

func (c *fakeCell) showAmendments(page *reader.Page) {
	reach := max(page.Watermark, page.Cutoff)
	if page.Early != nil {
		reach = max(reach, page.Early.Frontier)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.shown < len(c.amendments) && c.amendments[c.shown].Due < reach {
		c.shown++
	}
	page.Amendments = c.shown
}

func (c *fakeCell) Amendments(_ context.Context, after int) (bills.AmendmentPage, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return bills.AmendmentPage{Amendments: c.amendments[after:c.shown], Total: c.shown, Life: c.life}, nil
}

func creditOf(id, tenant string, due, adjusted event.Time, tokens int64) *bills.Amendment {
	line := amendment.NewLine(nil)
	line.Values = map[string]*big.Int{"tokens": big.NewInt(-tokens)}
	return &bills.Amendment{ID: id, Tenant: tenant, Reason: "why", By: "who", Due: due, Changes: []bills.Change{{For: adjusted, Windows: 1, Lines: []bills.Line{line}}}}
}

// amendmentsFor makes up credits, voids and undos for the windows from start on, in the order in which they are due.
func amendmentsFor(h billingtest.History, start event.Time, r *rand.Rand) (all []*bills.Amendment) {
	tenants := []string{"idle"}
	for name := range h.Names() {
		tenants = append(tenants, name.Tenant)
	}
	tenants = slices.Compact(slices.Sorted(slices.Values(tenants)))
	for due := start.Add(h.Window); due < h.End; due = due.Add(time.Duration(r.Int64N(int64(h.Window)))) {
		closed := int(due.Sub(start) / h.Window)
		first := r.IntN(closed)
		a := creditOf(fmt.Sprint("a", len(all)), tenants[r.IntN(len(tenants))], due, start.Add(time.Duration(first)*h.Window), 1+r.Int64N(9))
		change := &a.Changes[0]
		change.Windows += r.IntN(closed - first)
		for _, dimensions := range []map[string]string{{"gpu_type": "h100"}, nil}[:r.IntN(3)] {
			line := amendment.NewLine(dimensions)
			for _, name := range []string{"running_us", "vcpu_milli_us", "memory_mib_us", "sizes_us.gpu", "values.bytes"} {
				testkit.OK(amendment.Set(&line.Amounts, name, new(big.Int).Lsh(big.NewInt(-r.Int64N(3)), r.UintN(100))))
			}
			change.Lines = append(change.Lines, line)
		}
		switch kind := r.IntN(4); {
		case kind == 0 && len(all) > 0:
			undone := all[r.IntN(len(all))]
			a.Undoes, a.Tenant = undone.ID, undone.Tenant
		case kind >= 2:
			to := change.For.Add(time.Duration(change.Windows) * h.Window)
			seen := to.Add(time.Duration(r.IntN(closed-first-change.Windows+1)) * h.Window)
			a.Void = &bills.Void{Sandbox: a.ID, From: change.For + 1, To: to, Seen: seen}
		}
		if amendment.Admit(a, all) == nil {
			testkit.OK(amendment.Check(a, h.Window))
			all = append(all, a)
		}
	}
	return all
}

// flatBills has each amount that is not 0, by all that says whose it is.
type flatBills map[string]*big.Int

func (f flatBills) add(place string, l billing.RowLine) {
	amounts := map[string]*big.Int{"running": l.RunningUS, "vcpu": l.VCPUMilliUS, "memory": l.MemoryMiBUS}
	for name, amount := range l.Values {
		amounts["meter "+name] = amount
	}
	for name, amount := range l.SizesUS {
		amounts["size "+name] = amount
	}
	for name, amount := range amounts {
		key := place + " " + name
		if f[key] == nil {
			f[key] = new(big.Int)
		}
		if f[key].Add(f[key], amount).Sign() == 0 {
			delete(f, key)
		}
	}
}

// addRow adds a row of the window at start, or with another adjusted window an adjustment in that row.
func (f flatBills) addRow(start, adjusted event.Time, r *billing.Row) {
	place, lines := fmt.Sprint(start, " for ", adjusted, " ", r.Tenant), r.Lines
	if f.add(place, r.Whole()); lines == nil {
		lines = []billing.RowLine{r.Whole()}
	}
	for _, l := range lines {
		f.add(fmt.Sprint(place, " ", l.Dimensions), l)
	}
}

// wantAmended returns the bills of a history from start on with some amendments, and the voids that those must list.
func wantAmended(h billingtest.History, start event.Time, all []*bills.Amendment) (want flatBills, listed []string) {
	want = flatBills{}
	late := map[event.Time][]billing.Row{}
	for at := start; at < h.End; at = at.Add(h.Window) {
		closed := h.Close(at)
		for _, r := range closed.Rows {
			want.addRow(at, at, &r)
		}
		for _, r := range closed.Adjustments {
			own := flatBills{}
			want.addRow(at, r.Start, &r)
			if own.addRow(at, r.Start, &r); len(own) > 0 {
				late[at] = append(late[at], r)
			}
		}
	}
	for _, a := range all {
		due, undone := a.Due.Window(h.Window), h.End
		for _, c := range a.Changes {
			for i := range c.Windows {
				for _, l := range c.Lines {
					line := billing.RowLine{Dimensions: l.Dimensions, RunningUS: l.RunningUS, VCPUMilliUS: l.VCPUMilliUS, MemoryMiBUS: l.MemoryMiBUS, Values: l.Values, SizesUS: l.SizesUS}
					row := billing.Row{Tenant: a.Tenant, RunningUS: l.RunningUS, VCPUMilliUS: l.VCPUMilliUS, MemoryMiBUS: l.MemoryMiBUS, Values: l.Values, SizesUS: l.SizesUS, Lines: []billing.RowLine{line}}
					want.addRow(due, due, &row)
					want.addRow(due, c.For.Add(time.Duration(i)*h.Window), &row)
				}
			}
		}
		if at := slices.IndexFunc(all, func(u *bills.Amendment) bool { return u.Undoes == a.ID }); at >= 0 {
			undone = all[at].Due.Window(h.Window)
		}
		if a.Void == nil {
			continue
		}
		for at, first := a.Void.Seen, event.MaxTime; at < undone; at = at.Add(h.Window) {
			for _, r := range late[at] {
				if r.Tenant == a.Tenant && a.Void.From < r.End && r.Start < a.Void.To {
					first = min(first, r.Start)
				}
			}
			if at >= due && first != event.MaxTime {
				listed, first = append(listed, fmt.Sprint(at, " ", first, " ", a.ID)), event.MaxTime
			}
		}
	}
	return want, slices.Sorted(slices.Values(listed))
}

// checkAmended compares a database with wantAmended, and returns how many voids it lists.
func checkAmended(t *testing.T, dsn string, h billingtest.History, start event.Time, all []*bills.Amendment) int {
	t.Helper()
	db, got := openDB(t, dsn), flatBills{}
	defer func() { _ = db.Close() }()
	lines := db.LineReader()
	for row, err := range db.Rows(t.Context(), 0, 0) {
		testkit.Check(t, err)
		readLines(t, lines, &row)
		got.addRow(row.Start, row.Start, &row)
	}
	counts := map[event.Time]int64{}
	for a, err := range db.Adjustments(t.Context(), "", 0, 0) {
		testkit.Check(t, err)
		readLines(t, lines, &a.Row)
		got.addRow(a.Start, a.For, &a.Row)
		counts[a.Start]++
	}
	for w, err := range db.Windows(t.Context(), 0, 0) {
		if err != nil || w.Adjustments != counts[w.Start] {
			t.Errorf("window %v counts %d of its %d adjustments: %v", w.Start, w.Adjustments, counts[w.Start], err)
		}
	}
	want, wantListed := wantAmended(h, start, all)
	for _, key := range slices.Concat(slices.Collect(maps.Keys(got)), slices.Collect(maps.Keys(want))) {
		if got[key] == nil || want[key] == nil || got[key].Cmp(want[key]) != 0 {
			t.Fatalf("%s is %v, want %v", key, got[key], want[key])
		}
	}
	var listed []string
	for _, u := range unresolvedIn(t, dsn) {
		if u.Reason == billing.Voided || u.Reason == billing.Missed {
			listed = append(listed, fmt.Sprint(u.Start, " ", u.For, " ", u.Detail))
		}
	}
	if slices.Sort(listed); !slices.Equal(listed, wantListed) {
		t.Errorf("it lists %q, want %q", listed, wantListed)
	}
	recorded := testkit.Must(db.Amendments(t.Context()))
	alike := func(a *bills.Amendment) bool {
		return string(amendment.Encode(a)) == string(amendment.Encode(amendment.Find(recorded, a.ID)))
	}
	if len(recorded) != len(all) || slices.ContainsFunc(all, func(a *bills.Amendment) bool { return !alike(a) }) {
		t.Errorf("it has recorded %d amendments of %d, or has changed some", len(recorded), len(all))
	}
	return len(listed)
}

// Two billers share each database, and restart every few windows or parts. They close at the watermark, by tenant or at the cutoff.
func TestP7AmendmentsAreBilledOnceInTheWindowsInWhichTheyAreDue(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		var parts atomic.Int32
		listed := 0
		for seed := range *amendSeeds {
			h, dsn, byTenant, atCutoff := billingtest.Generate(seed).AmongTenants(3).WithSets(seed), fresh(), seed%3 == 1, seed%3 == 2
			all, fleet := amendmentsFor(h, billingtest.Start, rand.New(rand.NewPCG(seed, 1))), newCutFleet(t, h, seed)
			bill := func(memory int64, end event.Time) {
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				config, cells := Config{DB: dsn, Memory: memory, ByTenant: byTenant, AtCutoff: atCutoff}, cellsOf(h, 1)
				if atCutoff {
					cells = fleet.cellsAt(end)
				}
				for _, c := range cells {
					if c.pace = 50 * time.Microsecond; byTenant {
						h.AddEarly(c.pages, rand.New(rand.NewPCG(seed, c.id)))
					}
				}
				config.OnClosedEarly = func(billing.Progress) {
					if parts.Add(1)%3 == 0 && end < h.End {
						stop()
					}
				}
				cells[0].amendments = all[:len(all)/2] // as in a cell that another has taken over from
				cells[len(cells)-1].amendments = all
				if err := billUntil(ctx, config, cells, end); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
			for end := billingtest.Start; end < h.End; {
				end = min(end.Add(4*h.Window), h.End)
				var billers sync.WaitGroup
				for _, memory := range []int64{1, DefaultMemory} {
					billers.Go(func() { bill(memory, end) })
				}
				if billers.Wait(); t.Failed() {
					return
				}
			}
			due := h
			if atCutoff {
				due = h.AsDue(fleet.cut, fleet.pin(dsn).CloseAt)
			}
			t.Run(fmt.Sprint(seed), func(t *testing.T) { listed += checkAmended(t, dsn, due, billingtest.Start, all) })
		}
		if listed == 0 {
			t.Error("no void was listed")
		}
	})
}

func hour(n int) event.Time { return billingtest.Start.Add(time.Duration(n) * time.Hour) }

// recovering is a cell that shows an amendment from its first page on, and has lost it in a recovery halfway.
type recovering struct {
	*fakeCell
	lost *bills.Amendment
}

func (c recovering) Amendments(context.Context, int) (bills.AmendmentPage, error) {
	return bills.AmendmentPage{Amendments: []*bills.Amendment{c.lost}, Total: 1, Life: c.life}, nil
}

func (c recovering) each(ctx context.Context, options reader.StreamOptions, visit func(*reader.Page) error) error {
	return c.fakeCell.each(ctx, options, func(page *reader.Page) error {
		if page.Watermark < hour(6) {
			page.Amendments = 1
		} else {
			page.Cursor.Life++
		}
		return visit(page)
	})
}

func TestAnAmendmentThatARecoveryLosesIsNotBilled(t *testing.T) {
	t.Parallel()
	h, config := steady(), tempDB(t)
	cells := cellsOf(h, 1)
	cells[0].shared = uint64(len(cells[0].pages))
	billSources(t, config, []source{recovering{cells[0], creditOf("lost", "acme", hour(10), hour(1), 5)}, cells[1]}, h.End)
	checkAmended(t, config.DB, h, billingtest.Start, nil)
}

func TestADatabaseThatBeginsLaterHasTheEarlierAmendmentsAndBillsNoneOfThem(t *testing.T) {
	t.Parallel()
	h, config := steady(), tempDB(t)
	cells, before, after := cellsOf(h, 1), creditOf("before", "acme", hour(2), hour(1), 5), creditOf("after", "acme", hour(7), hour(1), 3)
	cells[1].amendments, config.From = []*bills.Amendment{before, after}, hour(5)
	testkit.Check(t, billUntil(t.Context(), config, cells, h.End))
	db, tokens := openDB(t, config.DB), new(big.Int)
	for row, err := range db.Rows(t.Context(), 0, 0) {
		if testkit.Check(t, err); row.Values != nil {
			tokens.Add(tokens, row.Values["tokens"])
		}
	}
	pin := pinOf(t, config)
	taker, _ := pin.Amending()
	if recorded := testkit.Must(db.Amendments(t.Context())); len(recorded) != 2 || tokens.Int64() != -3 || taker.ID != cells[1].id {
		t.Errorf("it has %d amendments, which add %v tokens and go to cell %d", len(recorded), tokens, taker.ID)
	}
}

func TestAnAmendmentThatACellIsGivenBackAfterItsWindowHasClosedIsListedOnce(t *testing.T) {
	t.Parallel()
	h, config := steady(), tempDB(t)
	testkit.Check(t, billUntil(t.Context(), config, cut(cellsOf(h, 1), hour(7)), hour(4)))
	for _, end := range []int{9, 12} {
		cells := cut(cellsOf(h, 1), hour(end+1))
		cells[0].amendments = []*bills.Amendment{creditOf("given-back", "acme", hour(2), hour(1), 5)}
		testkit.Check(t, billUntil(t.Context(), config, cells, hour(end-1)))
	}
	want := billing.Unresolved{For: hour(2), Reason: billing.Missed, Tenant: "acme", Detail: "given-back"}
	if listed := unresolvedIn(t, config.DB); len(listed) != 1 || listed[0].Unresolved != want {
		t.Errorf("it lists %+v", listed)
	}
}

func TestACellIsDroppedOnlyOnceItsAmendmentsAreBilled(t *testing.T) {
	t.Parallel()
	h, config := withTenure(steady(), 0, hour(1)), tempDB(t)
	cells := cellsOf(h, 1)
	billUntilSaved(t, config, []*fakeCell{stalledAt(cells[0], hour(3)), stalledAt(cells[1], hour(3))}, hour(3))
	config.patience, config.Memory, config.Log = patience, DefaultMemory, slog.New(slog.DiscardHandler)
	b := &biller{Config: config, db: testkit.Must(billdb.Open(t.Context(), config.DB)), sources: sourcesOf(cells), window: h.Window}
	defer b.db.Close()
	b.pin = testkit.Must(b.db.Pinned(t.Context()))
	for _, due := range []event.Time{hour(3), hour(3) - 1} {
		cells[1].amending = amending{[]*bills.Amendment{creditOf("c", "acme", due, hour(0), 5)}, 1}
		if err := (&departure{biller: b, slot: 1}).try(t.Context()); (err == nil) != (due < hour(3)) {
			t.Fatalf("one that is due at %v gives %v", due, err)
		}
	}
}
