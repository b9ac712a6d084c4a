package biller

import (
	"context"
	"database/sql"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

var (
	keepSeeds = flag.Uint64("keep-seeds", 9, "how many histories lose their closed rows' events")
	keepFirst = flag.Uint64("keep-first", 0, "the first of their seeds")
)

// keptHistories yields those with their seeds.
func keptHistories(yield func(uint64, billingtest.History) bool) {
	kinds := []func(uint64) billingtest.History{billingtest.Generate, billingtest.GenerateLives, billingtest.GenerateTracked}
	for seed := *keepFirst; seed < *keepFirst+*keepSeeds; seed++ {
		h := withLargeState(kinds[seed%3](seed).AmongTenants(1 + seed%5).WithSets(seed))
		if h.Window%time.Second == 0 && h.End.Sub(billingtest.Start)/h.Window >= 3 && !yield(seed, h) {
			return
		}
	}
}

// billSources runs a biller until it has closed a window that ends at a time.
func billSources(t *testing.T, config Config, sources []source, end event.Time) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	config.OnClosed = func(_, closed event.Time) {
		if closed == end {
			stop()
		}
	}
	if err := run(ctx, config, sources); ctx.Err() == nil {
		t.Fatal(err)
	}
}

// withLargeState adds so much to a history's sandboxes that its book is saved only seconds apart.
func withLargeState(h billingtest.History) billingtest.History {
	wide, r := billingtest.Journal{Producer: event.Producer{Host: "wide", Epoch: 1}}, rand.New(rand.NewPCG(1, 1))
	for range 60 {
		name := strings.Map(func(rune) rune { return 'a' + r.Int32N(26) }, strings.Repeat(" ", 8<<10))
		lease := []event.Value{{Name: event.LeaseMS, Amount: 1e9}}
		wide.Events = append(wide.Events, event.Event{Type: event.Claim, Tenant: "wide", Sandbox: name, Time: billingtest.Start, Values: lease})
	}
	h.Journals = append(slices.Clone(h.Journals), wide)
	return h
}

// killedAtClose returns a SQLite database as a kill would leave it, right after the commit that closes it through a time.
func killedAtClose(t *testing.T, config Config, h billingtest.History, end event.Time) Config {
	killed, pool := config, testkit.Must(sql.Open("sqlite", config.DB))
	defer pool.Close()
	killed.DB = tempDB(t).DB
	config.OnClosed = func(_, closed event.Time) {
		if closed == end {
			if _, err := pool.Exec("VACUUM INTO $1", killed.DB); err != nil {
				t.Error(err)
			}
		}
	}
	cells := cellsOf(h, 1)
	for _, c := range cells {
		c.pages, c.pace = c.pages[:c.sealing(end)], 50*time.Microsecond
		c.pages[len(c.pages)-1].Watermark = end
	}
	testkit.Check(t, billUntil(t.Context(), config, cells, end))
	return killed
}

// lacking is a recovered cell whose stream has lost each producer's first batches, from before a time. No cell leaves a gap
// among a producer's events. A second reading still finds the renews that a late event needs, so that the bills can be compared exactly.
type lacking struct {
	*fakeCell
	before event.Time
}

func (c lacking) each(ctx context.Context, options reader.StreamOptions, visit func(*reader.Page) error) error {
	begun := map[event.Producer]bool{}
	isLost := func(b reader.Batch) bool {
		begun[b.Producer] = begun[b.Producer] || b.Len() > 0 && slices.Max(b.Times) >= c.before
		return b.Len() > 0 && !begun[b.Producer]
	}
	return c.fakeCell.each(ctx, options, func(page *reader.Page) error {
		if options.Follow {
			page.Batches = slices.DeleteFunc(slices.Clone(page.Batches), isLost)
			page.Sealed = slices.DeleteFunc(slices.Clone(page.Sealed), func(m cell.Manifest) bool { return m.End <= c.before })
		}
		return visit(page)
	})
}

// loseClosedWindows checks the bills of a history whose cells lose the closed windows. It reports whether a transcript had those.
func loseClosedWindows(t *testing.T, h billingtest.History, memory int64) (transcribed bool) {
	config, closed := tempDB(t), event.Unset
	config.Memory = memory
	for thirds := range event.Time(2) { // the second biller extends the first one's transcript
		closed = (billingtest.Start + (h.End-billingtest.Start)*(thirds+1)/3).Window(h.Window)
		config = killedAtClose(t, config, h, closed)
	}
	killed := testkit.Must(openDB(t, config.DB).Load(t.Context())).Saved()
	var recovered []source
	for _, c := range cellsOf(h, 2) {
		recovered = append(recovered, lacking{c, closed})
	}
	billSources(t, config, recovered, h.End)
	checkBills(t, config.DB, h, min(billingtest.Start, killed.FirstWindow))
	return killed.Checkpoint.Transcript != nil
}

func TestBug2031LaterBillsNeedNothingOfTheCellsClosedWindows(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	kept := map[bool]int{} // by whether a transcript did it
	for seed, h := range keptHistories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { kept[loseClosedWindows(t, h, []int64{0, 0, 0, 1}[seed%4])]++ })
	}
	if kept[true] == 0 || kept[false] == 0 {
		t.Errorf("%d kills left a transcript, and %d a saved book", kept[true], kept[false])
	}
}

// loadWithoutCells loads a database's last checkpoint, and returns that.
func loadWithoutCells(t *testing.T, dsn string) *core.Checkpoint {
	db := openDB(t, dsn)
	session := testkit.Must(db.Load(t.Context()))
	pin, b := session.Pin(), &biller{Config: Config{Memory: DefaultMemory, ScratchDir: t.TempDir()}}
	config := core.Config{
		Names: make([]string, len(pin.Cells)),
		Options: billing.Options{
			Window: pin.Window(), MaxBytes: b.bookBytes(), MaxDormant: b.maxDormant(), TrailBytes: b.trailBytes(), Scratch: b.scratch, Pages: db.Pages(t.Context()),
			Reread: func(_ int, since event.Time, filter billing.Filter, _ func(billing.Batch) bool) error {
				return fmt.Errorf("the transcript lacks the events of %+v from %v on", filter, since)
			},
		},
		Billed: func(from, to event.Time) ([]core.Billed, error) { return db.Billed(t.Context(), from, to) },
	}
	intake, _, err := core.New(config, session.Saved())
	testkit.Check(t, err)
	intake.Discard()
	return session.Last()
}

func TestBug2032AReapThatWasBilledOutlivesItsCell(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	for _, window := range []time.Duration{time.Minute, 2 * time.Minute} { // without an eve, and with one
		doomed := billingtest.Journal{Cell: 1, Producer: event.Producer{Host: "h", Epoch: 1}, Events: []event.Event{
			{Type: event.Claim, Tenant: "t", Sandbox: "s", Time: minute(0)},
			{Type: event.Reap, Tenant: "t", Sandbox: "s", Time: minute(6) - 1},
		}}
		h := withLargeState(billingtest.History{Cells: 2, Window: window, End: minute(10), Journals: []billingtest.Journal{doomed}})
		config, cells := tempDB(t), cellsOf(h, 1)
		billUntilSaved(t, config, []*fakeCell{stalledAt(cells[0], minute(2)), stalledAt(cells[1], minute(2))}, minute(2))
		config = killedAtClose(t, config, h, minute(6))
		config.LostCells = []string{second}
		testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 1)[:1], h.End))
		checkBills(t, config.DB, h, billingtest.Start)
	}
}

func TestBug2263ALateChangeAmongSavedRenewsOutlivesItsCell(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h := withLargeState(script("1/a 0 claim lease=30 size=1" + renews("1/a", 10, 360) + "; 1/a 355 renew lease=600; 1/a 45 renew size=8 at=358"))
	h = withTenure(h, 0, minute(6))
	config, cells := tempDB(t), cellsOf(h, 1)
	for _, c := range cells {
		c.pages = c.pages[:c.sealing(minute(5))]
		c.pages[len(c.pages)-1].Watermark = minute(5)
	}
	billUntilSaved(t, config, cells, minute(5))
	config = killedAtClose(t, config, h, minute(6))
	loadWithoutCells(t, config.DB)
	config.LostCells = []string{second}
	testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 1)[:1], h.End))
	checkBills(t, config.DB, h, billingtest.Start)
	if got := unresolvedIn(t, config.DB); len(got) > 0 {
		t.Errorf("unresolved: %+v", got)
	}
}

// down is a cell that has stopped answering.
type down struct{ source }

func (down) Watermark(context.Context) (cell.Watermark, error) {
	return cell.Watermark{}, cell.Errorf(cell.Unavailable, "no replica answers")
}

func TestBug2033NoCheckpointIsDroppedForRoomWhileACellIsDown(t *testing.T) {
	t.Parallel()
	full := &fakeCell{heldBy: []cell.Holder{{Reason: cell.Backlog, Cause: cell.CauseStoreFull}}}
	b := &biller{pin: billdb.Pin{Cells: make([]billdb.Cell, 2)}, sources: []source{full, new(fakeCell)}}
	if !b.mayNeedRoom(t.Context(), false) {
		t.Error("a full cell gets no room")
	}
	if b.sources[1] = (down{}); b.mayNeedRoom(t.Context(), true) {
		t.Error("the biller would read a cell again that is down")
	}
	if b.pin.Cells[1].Until = minute(1); b.mayNeedRoom(t.Context(), true) {
		t.Error("the biller would read a cell again that is lost")
	}
}

func TestAWindowThatFailsItsCheckKeepsNoEarlierOneOpen(t *testing.T) {
	t.Parallel()
	h, config := steady(), tempDB(t)
	cells := cellsOf(h, 1)
	for _, page := range cells[0].pages {
		for i := range page.Sealed {
			if page.Sealed[i].Start == minute(300) {
				page.Sealed[i].Events++
			}
		}
	}
	err := billUntil(t.Context(), config, cells, h.End)
	if closed := testkit.Must(openDB(t, config.DB).ClosedThrough(t.Context())); err == nil || closed != minute(300) {
		t.Errorf("it closed through %v, and gave %v", closed, err)
	}
}
