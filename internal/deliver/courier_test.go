package deliver_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var (
	seeds     = flag.Uint64("seeds", 300, "how many seeds to try")
	firstSeed = flag.Uint64("first", 0, "the first seed")
	errFault  = errors.New("an injected fault")
)

// item is a row or, if row is nil, the closing of a window.
type item struct {
	window event.Time
	row    *bills.Row
}

// world is both the source and the receiver of one seed, and checks what the receiver is given.
type world struct {
	*testing.T
	random *rand.Rand
	faulty bool
	kill   context.CancelFunc // makes every later use of the state in this step fail

	stream      []item
	closed      int // how much of the stream the database has
	pageItems   int
	life        int // 1 once rows have changed
	changedFrom int // the first item that may differ between the lives

	idPrefix string
	setbacks []bills.Setback

	atomic    bool // rows, markers and the place take effect together
	refuses   map[string]bool
	pending   []bills.Row
	place     string
	charged   map[string]int64 // the first amount that came under each id
	completed map[event.Time]bool
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{T: t, random: rand.New(rand.NewPCG(seed, 0)), faulty: true, atomic: seed%2 == 0,
		refuses: map[string]bool{}, charged: map[string]int64{}, completed: map[event.Time]bool{}}
	w.pageItems = 1 + w.random.IntN(9)
	for start := event.Time(1e6); start <= 6e6; start += 1e6 {
		for _, tenant := range w.random.Perm(5)[:w.random.IntN(6)] {
			w.stream = append(w.stream, item{start, w.newRow(start, fmt.Sprint("t", tenant))})
		}
		w.stream = append(w.stream, item{window: start})
	}
	return w
}

func (w *world) newRow(start event.Time, tenant string) *bills.Row {
	amounts := bills.Amounts{RunningUS: big.NewInt(w.random.Int64()), VCPUMilliUS: new(big.Int), MemoryMiBUS: new(big.Int)}
	return &bills.Row{ID: bills.ID(start, tenant, 0), Start: start, End: start + 1e6, Tenant: tenant, Parts: 1, Amounts: amounts, Lines: []bills.Line{{Amounts: amounts}}}
}

func (w *world) oneIn(n int) bool { return w.faulty && w.random.IntN(n) == 0 }

// fault sometimes fails the call, and sometimes lets the call succeed but kills the courier.
func (w *world) fault() error {
	if w.oneIn(14) {
		w.kill()
	}
	if w.oneIn(14) {
		return errFault
	}
	return nil
}

func (w *world) Wait(_ context.Context, cursor bills.Cursor, limit int, _ time.Duration) (*bills.Page, error) {
	var life, from int
	if cursor != "" {
		testkit.Must(fmt.Sscan(string(cursor), &life, &from))
	}
	if life != w.life && from > w.changedFrom {
		return nil, bills.ErrDiverged
	}
	if from >= w.closed {
		return &bills.Page{Cursor: cursor, Behind: from > w.closed, IDPrefix: w.idPrefix, Setbacks: w.setbacks}, w.fault()
	}
	to := min(from+limit, from+w.pageItems, w.closed)
	page := &bills.Page{Cursor: bills.Cursor(fmt.Sprint(w.life, " ", to)), More: to < w.closed, IDPrefix: w.idPrefix, Setbacks: w.setbacks}
	for _, next := range w.stream[from:to] {
		if next.row != nil {
			page.Rows = append(page.Rows, *next.row)
		} else {
			page.Windows = append(page.Windows, bills.Window{Start: next.window, End: next.window + 1e6})
		}
	}
	return page, w.fault()
}

func (w *world) SendRows(_ context.Context, rows []bills.Row) (refusals []deliver.Refusal, err error) {
	for _, row := range rows {
		if w.refuses[row.Tenant] {
			refusals = append(refusals, deliver.Refusal{ID: row.ID, Code: "no", Detail: "unknown tenant"})
		} else {
			w.pending = append(w.pending, row)
		}
	}
	if !w.atomic {
		w.chargePending()
	}
	return refusals, w.fault()
}

func (w *world) chargePending() {
	for _, row := range w.pending {
		if _, repeated := w.charged[row.ID]; !repeated {
			w.charged[row.ID] = row.RunningUS.Int64()
		}
	}
	w.pending = nil
}

func (w *world) Commit(_ context.Context, markers []deliver.Marker, place string) error {
	if err := w.fault(); err != nil {
		return err
	}
	w.chargePending()
	w.place = place
	for _, marker := range markers {
		// After rows have changed, the courier may finish the page that it had begun before it halts.
		if lacks := w.lacking(marker.Start); lacks > marker.Refused && w.life == 0 {
			w.Fatalf("the marker of %v counts %d refused rows, and the receiver lacks %d", marker.Start, marker.Refused, lacks)
		}
		w.completed[marker.Start] = w.completed[marker.Start] || marker.Refused == 0
	}
	return w.fault()
}

func (*world) Close() error { return nil }

// lacking counts the rows of a window that the receiver has not charged as they now are.
func (w *world) lacking(window event.Time) (n int) {
	for _, next := range w.stream {
		if next.window == window && next.row != nil && w.charged[next.row.ID] != next.row.RunningUS.Int64() {
			n++
		}
	}
	return n
}

// keeper is a world whose receiver keeps the place.
type keeper struct{ *world }

func (k keeper) Resume(context.Context) (string, error) {
	k.pending = nil
	return k.place, k.fault()
}

func (w *world) newState() *state.Store {
	store := testkit.Must(state.InMemory(w.Context(), "test"))
	w.Cleanup(func() { testkit.Check(w, store.Close()) })
	return store
}

func (w *world) newCourier(store *state.Store) *deliver.Courier {
	courier := &deliver.Courier{Source: w, Receiver: w, State: store}
	if w.atomic {
		courier.Receiver = keeper{w}
	}
	return courier
}

// change moves the database and the receiver on between two steps.
func (w *world) change() {
	w.closed = min(w.closed+w.random.IntN(4), len(w.stream))
	if w.oneIn(3) {
		w.refuses[fmt.Sprint("t", w.random.IntN(5))] = w.oneIn(2)
	}
	if !w.oneIn(6) {
		return
	}
	w.closed = max(w.closed-w.random.IntN(8), 0) // a failover
	if w.life == 0 && w.oneIn(8) {
		w.life, w.changedFrom = 1, w.closed
		for i := w.closed; i < len(w.stream); i++ {
			if row := w.stream[i].row; row != nil {
				w.stream[i].row = w.newRow(row.Start, row.Tenant)
			}
		}
	}
}

// settle ends the faults, and steps until a whole round of refused rows is done.
func (w *world) settle(courier *deliver.Courier) error {
	w.faulty, w.closed = false, len(w.stream)
	courier.Reoffer()
	for range 10 * len(w.stream) {
		outcome, err := courier.Step(w.Context())
		if err != nil || outcome.CaughtUp && outcome.Through == 7e6 && !courier.Reoffering() {
			return err
		}
	}
	return errors.New("the delivery never finished")
}

func (w *world) checkAllDelivered(store *state.Store) {
	w.Helper()
	for _, next := range w.stream {
		if lacks := w.lacking(next.window); lacks > 0 || !w.completed[next.window] {
			w.Fatalf("the window at %v lacks %d rows; it has its final marker: %v", next.window, lacks, w.completed[next.window])
		}
	}
	if kept := testkit.Must(store.CountRefused(w.Context())); kept > 0 {
		w.Fatalf("%d rows are still listed as refused", kept)
	}
}

func (w *world) run() {
	store := w.newState()
	courier := w.newCourier(store)
	for range 40 {
		w.change()
		if w.oneIn(4) {
			courier.Reoffer()
		}
		var ctx context.Context
		ctx, w.kill = context.WithCancel(w.Context())
		_, _ = courier.Step(ctx) // an error that lasts shows below
		if ctx.Err() != nil && w.oneIn(2) {
			courier = w.newCourier(store)
		}
		w.kill()
	}
	for range 2 { // the first may only finish a page that had failed
		err := w.settle(courier)
		if _, halted := errors.AsType[*deliver.HaltError](err); halted && w.life > 0 && strings.Contains(err.Error(), "cursor_diverged") {
			return
		}
		testkit.Check(w, err)
	}
	for _, next := range w.stream {
		if row := next.row; row != nil && !w.refuses[row.Tenant] && w.charged[row.ID] != row.RunningUS.Int64() {
			w.Fatalf("the row of %s at %v is missing or wrong, though the receiver would take it", row.Tenant, row.Start)
		}
	}
	clear(w.refuses)
	testkit.Check(w, w.settle(courier))
	w.checkAllDelivered(store)
}

func TestEveryRowIsDeliveredBeforeItsFinalMarkerOrTheCourierHalts(t *testing.T) {
	for i := range testkit.Seeds(*seeds) {
		seed := *firstSeed + i
		if !t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { newWorld(t, seed).run() }) {
			return
		}
	}
}

func TestRefusedRowsAreNotForgottenWithTheirState(t *testing.T) {
	w := newWorld(t, 0)
	w.refuses["t1"] = true
	volatile := w.newCourier(w.newState())
	volatile.Volatile = true
	if err := w.settle(volatile); !strings.Contains(fmt.Sprint(err), "give --state") {
		t.Fatalf("with no state in which to keep a refused row: %v", err)
	}
	testkit.Check(t, w.settle(w.newCourier(w.newState())))
	other := w.newState()
	if err := w.settle(w.newCourier(other)); !strings.Contains(fmt.Sprint(err), "kept in another --state") {
		t.Fatalf("with the refused rows' state lost: %v", err)
	}
	clear(w.refuses)
	again := w.newCourier(other)
	again.StartOver = true
	testkit.Check(t, w.settle(again))
	w.checkAllDelivered(other)
}

func TestRefusedRowsAreNotForgottenWhenTheirStateIsRestored(t *testing.T) {
	w := newWorld(t, 0)
	w.refuses["t1"] = true
	dir := t.TempDir()
	store := testkit.Must(state.Open(t.Context(), dir, "test"))
	backup := testkit.Must(state.OpenCopy(t.Context(), dir, "test"))
	defer func() { testkit.Check(t, errors.Join(store.Close(), backup.Close())) }()
	testkit.Check(t, w.settle(w.newCourier(store)))
	if err := w.settle(w.newCourier(backup)); !strings.Contains(fmt.Sprint(err), "--start-over") {
		t.Fatalf("with a backup from before the refusals: %v", err)
	}
	clear(w.refuses)
	again := w.newCourier(backup)
	again.StartOver = true
	testkit.Check(t, w.settle(again))
	w.checkAllDelivered(backup)
}

// failingCommits is a receiver that takes rows, and then fails before they take effect.
type failingCommits struct{ keeper }

func (failingCommits) Commit(context.Context, []deliver.Marker, string) error { return errFault }

// emptyAfterOneRead is a database that fails over, and loses everything, just after the courier has checked it.
type emptyAfterOneRead struct{ *world }

func (e emptyAfterOneRead) Wait(ctx context.Context, cursor bills.Cursor, limit int, wait time.Duration) (*bills.Page, error) {
	defer func() { e.closed = 0 }()
	return e.world.Wait(ctx, cursor, limit, wait)
}

func TestNoFinalMarkerIsSentForAPageThatWasNeverCommitted(t *testing.T) {
	w := newWorld(t, 0)
	w.pageItems, w.refuses["t1"] = len(w.stream), true
	store := w.newState()
	courier := w.newCourier(store)
	courier.Receiver = failingCommits{keeper{w}}
	if err := w.settle(courier); !errors.Is(err, errFault) {
		t.Fatal(err)
	}
	clear(w.refuses)
	courier = w.newCourier(store)
	courier.Source = emptyAfterOneRead{w}
	for courier.Reoffer(); courier.Reoffering(); {
		testkit.Must(courier.Step(t.Context()))
	}
	if len(w.charged) == 0 || len(w.completed) > 0 {
		t.Errorf("%d kept rows were sent, and these markers: %v", len(w.charged), w.completed)
	}
}

func TestRowsThatWereNeverConfirmedAreWatchedUntilTheDeliveryHasPassedThem(t *testing.T) {
	w := newWorld(t, 1)
	w.pageItems = len(w.stream)
	store := w.newState()
	courier := w.newCourier(store)
	courier.Receiver = struct{ deliver.Receiver }{failingCommits{keeper{w}}} // which hides Resume
	if err := w.settle(courier); !errors.Is(err, errFault) {
		t.Fatal(err)
	}
	w.pageItems = 1 // as when a failover has regrouped the rows
	courier = w.newCourier(store)
	testkit.Must(courier.Step(t.Context()))
	w.life, w.changedFrom = 1, 2
	if err := w.settle(courier); !errors.Is(err, bills.ErrDiverged) {
		t.Errorf("rows that the receiver has have changed, and the courier gives %v", err)
	}
}
