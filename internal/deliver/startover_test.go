package deliver_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// copyOf returns a copy of a state as it is now.
func (w *world) copyOf(store *state.Store) []byte {
	path := filepath.Join(w.TempDir(), "copy")
	testkit.Must(store.DB().Exec("VACUUM INTO ?", "file:"+path+"?vfs=unix"))
	return testkit.Must(os.ReadFile(path))
}

// restored opens such a copy, or a new state if the copy is empty.
func (w *world) restored(content []byte) *state.Store {
	path := filepath.Join(w.TempDir(), "state")
	testkit.Check(w, os.WriteFile(path, content, 0o600))
	store := openState(w.T, path, "test")
	testkit.Must(store.DB().Exec("PRAGMA synchronous = off"))
	return store
}

func (w *world) startingOver(store *state.Store) *deliver.Courier {
	courier := w.newCourier(store)
	courier.StartOver = true
	return courier
}

func asksToStartOver(err error) bool {
	_, halted := errors.AsType[*deliver.HaltError](err)
	return halted && strings.Contains(err.Error(), "--start-over")
}

// attend is run, with a state that is sometimes lost or restored, and an operator who starts over when asked to.
func (w *world) attend(losesState bool) {
	store := w.newState()
	courier := w.newCourier(store)
	var backup []byte
	for range 40 {
		w.change()
		if w.oneIn(4) {
			courier.Reoffer()
		}
		var ctx context.Context
		ctx, w.kill = context.WithCancel(w.Context())
		switch _, err := courier.Step(ctx); {
		case asksToStartOver(err):
			courier = w.startingOver(store)
		case losesState && w.oneIn(12):
			backup = w.copyOf(store)
		case losesState && w.oneIn(12):
			store = w.restored(backup)
			courier = w.newCourier(store)
		case ctx.Err() != nil && w.oneIn(2):
			courier = w.newCourier(store)
		}
		w.kill()
	}
	finish := func() {
		for range 3 { // one may only finish a page that had failed, and one may halt
			if err := w.settle(courier); asksToStartOver(err) {
				courier = w.startingOver(store)
			} else {
				testkit.Check(w, err)
			}
		}
	}
	// Nothing shows a change if the bills went back together with all that knew the place.
	unknowable := losesState && !w.atomic && w.life > 0
	finish()
	w.checkDeliveredOrListed(store, unknowable)
	clear(w.refuses)
	finish()
	w.checkDeliveredOrListed(store, unknowable)
}

func (w *world) checkDeliveredOrListed(store *state.Store, unknowable bool) {
	findings := testkit.Must(store.Findings(w.Context()))
	for _, f := range findings {
		if w.life == 0 && f.Kind != state.NotCompared {
			w.Fatalf("no row has changed, and %+v is listed", f)
		}
	}
	for _, next := range w.stream {
		row := next.row
		if row == nil {
			if len(w.refuses) == 0 && !w.completed[next.window] {
				w.Fatalf("the window at %v has no final marker", next.window)
			}
			continue
		}
		charged, arrived := w.charged[row.ID]
		kept := len(testkit.Must(store.KeptAmong(w.Context(), []string{row.ID}))) > 0
		listed := slices.ContainsFunc(findings, func(f state.Finding) bool {
			return f.Key == row.ID || f.Kind == state.NotCompared && row.Start < f.Window
		})
		if !arrived && (!kept || !w.refuses[row.Tenant]) || arrived && charged != row.RunningUS.Int64() && !listed && !unknowable {
			w.Fatalf("the row of %s at %v is missing or wrong: arrived %v, kept %v; %+v is listed", row.Tenant, row.Start, arrived, kept, findings)
		}
	}
}

func TestEachRowArrivesOrIsListedThoughTheStateIsLostAndTheBillsChange(t *testing.T) {
	chosen := []uint64{92, 98, 254, 1396} // each has a rare order of events
	for i := range testkit.Seeds(*seeds / 4) {
		chosen = append(chosen, *firstSeed+i)
	}
	for _, seed := range chosen {
		if !t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { newWorld(t, seed).attend(seed%3 > 0) }) {
			return
		}
	}
}

// plainWorld has a row for each of two tenants in each of its six windows.
func plainWorld(t *testing.T, atomic bool) *world {
	w := newWorld(t, 0)
	w.atomic, w.stream = atomic, slices.DeleteFunc(w.stream, func(next item) bool { return next.row != nil })
	for i, end := range slices.Backward(slices.Clone(w.stream)) {
		w.stream = slices.Insert(w.stream, i, item{end.window, w.newRow(end.window, "t0")}, item{end.window, w.newRow(end.window, "t1")})
	}
	return w
}

func TestStartingOverKeepsRefusedRowsAndListsWhatHasChanged(t *testing.T) {
	for _, atomic := range []bool{false, true} {
		w := plainWorld(t, atomic)
		w.refuses["t1"] = true
		store := w.newState()
		testkit.Check(t, w.settle(w.newCourier(store)))
		old := w.stream
		// The new database begins at the second window, which has lost both rows. The third has changed one.
		w.stream = slices.Concat(old[5:6], []item{{old[6].window, w.newRow(old[6].window, "t0")}}, old[7:])
		w.life = 1
		clear(w.refuses)
		courier := w.startingOver(store)
		testkit.Check(t, w.settle(courier))
		if only := old[1].row; w.charged[only.ID] != only.RunningUS.Int64() || !w.completed[only.Start] {
			t.Error("the row that only the state had, or its final marker, was not sent")
		}
		var got []string
		for _, listed := range list(t, store) {
			got = append(got, listed.Code+" "+listed.ID)
		}
		slices.Sort(got)
		want := slices.Sorted(slices.Values([]string{"row_gone " + old[3].row.ID, "row_gone " + old[4].row.ID, "row_changed " + old[6].row.ID}))
		if _, sent := w.charged[old[4].row.ID]; sent || w.completed[old[4].window] || !slices.Equal(slices.Compact(got), want) {
			t.Errorf("%v is listed, want %v; the kept row that is gone was sent: %v", got, want, sent)
		}
		testkit.Must(state.Settle(t.Context(), store.DB(), []string{old[3].row.ID, old[4].row.ID, old[6].row.ID}))
		testkit.Check(t, w.settle(courier))
		if left := list(t, store); len(left) > 0 || !w.completed[old[4].window] {
			t.Errorf("after settling, %s is listed, and these windows are final: %v", left, w.completed)
		}
	}
}

func TestAFinalMarkerIsNotForgottenWhenTheStateIsRestoredToTheMiddleOfItsWindow(t *testing.T) {
	w := plainWorld(t, true)
	w.stream = w.stream[len(w.stream)-3:]
	w.faulty, w.closed, w.pageItems, w.refuses["t1"] = false, 2, 2, true
	store := w.newState()
	courier := w.newCourier(store)
	testkit.Must(courier.Step(t.Context()))
	backup := w.restored(w.copyOf(store))
	testkit.Check(t, w.settle(courier))
	clear(w.refuses)
	if err := w.settle(w.newCourier(backup)); !asksToStartOver(err) {
		t.Fatalf("the copy gives %v", err)
	}
	testkit.Check(t, w.settle(w.startingOver(backup)))
	w.checkAllDelivered(backup)
}

// slow is a receiver that cannot take more than two rows in time.
type slow struct{ keeper }

func (s slow) SendRows(ctx context.Context, rows []bills.Row) ([]deliver.Refusal, error) {
	if len(rows) > 2 {
		return nil, deliver.ErrTooSlow
	}
	return s.keeper.SendRows(ctx, rows)
}

func TestAPageThatTakesTooLongIsSentInSmallerOnes(t *testing.T) {
	w := plainWorld(t, true)
	w.pageItems = len(w.stream)
	store := w.newState()
	courier := w.newCourier(store)
	courier.Receiver = slow{keeper{w}}
	for range w.stream {
		if err := w.settle(courier); !errors.Is(err, deliver.ErrTooSlow) {
			testkit.Check(t, err)
		}
	}
	w.checkAllDelivered(store)
}

// namedTopic is a receiver whose topic has an id.
type namedTopic struct {
	keeper
	id string
}

func (n namedTopic) Destination() string { return n.id }

func TestATopicThatIsMadeAgainStopsDeliveryUntilItStartsOver(t *testing.T) {
	w := plainWorld(t, true)
	store := w.newState()
	deliverTo := func(id string, courier *deliver.Courier) error {
		courier.Receiver = namedTopic{keeper{w}, id}
		return w.settle(courier)
	}
	testkit.Check(t, deliverTo("old", w.newCourier(store)))
	clear(w.charged)
	if err := deliverTo("new", w.newCourier(store)); !asksToStartOver(err) {
		t.Fatalf("the new topic gives %v", err)
	}
	testkit.Check(t, deliverTo("new", w.startingOver(store)))
	testkit.Check(t, deliverTo("new", w.newCourier(store)))
	w.checkAllDelivered(store)
}

func TestAChangedRowIsListedThoughAWebhooksStateWentBackWithTheBills(t *testing.T) {
	w := plainWorld(t, false)
	testkit.Check(t, w.settle(w.newCourier(w.newState())))
	w.life, w.stream[0].row = 1, w.newRow(w.stream[0].window, "t0")
	w.setbacks = []bills.Setback{{Through: w.stream[len(w.stream)-1].window, NoticedAt: 1}}
	store := w.newState()
	testkit.Check(t, w.settle(w.newCourier(store)))
	listed := list(t, store)
	if w.lacking(w.stream[0].window) != 1 || len(listed) != 1 || listed[0].Code != state.NotCompared {
		t.Fatalf("%s is listed", listed)
	}
	testkit.Must(state.Settle(t.Context(), store.DB(), []string{listed[0].ID}))
	testkit.Check(t, w.settle(w.newCourier(store)))
	if listed := list(t, store); len(listed) > 0 {
		t.Errorf("%s is listed again", listed)
	}
}

func TestASetbackListsNothingIfThePlaceCannotHaveGoneBack(t *testing.T) {
	for _, keepsPlace := range []bool{false, true} {
		w := plainWorld(t, keepsPlace)
		store := w.newState()
		testkit.Check(t, w.settle(w.newCourier(store)))
		if w.setbacks = []bills.Setback{{From: w.stream[0].window, Through: w.stream[len(w.stream)-1].window, NoticedAt: 1}}; keepsPlace {
			w.setbacks[0].From, w.setbacks[0].Through = event.MaxTime, event.MaxTime
		}
		testkit.Check(t, w.settle(w.newCourier(store)))
		if listed := list(t, store); len(listed) > 0 {
			t.Errorf("%s is listed", listed)
		}
	}
}
