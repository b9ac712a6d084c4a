package dst

import (
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	book "github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// In this seed, a recovery and a damaged journal both lose a billed renew, and a copy of the journal lands a retry.
// The shipped biller reads both lives, in which the test has given the renew a meter.
func TestP7ACopysRetryOfALostEventIsListedAndBillsNoTimeTwice(t *testing.T) {
	testkit.Slow(t)
	w := worldWithDisposableHosts(34000170, nil)
	if failure := w.play().Failure; failure != nil {
		t.Fatal(failure)
	}
	h := w.check.current
	if len(h.repeats) == 0 {
		t.Fatal("the seed no longer lands such a retry")
	}
	retry := h.repeats[0]
	addMeter := func(e *event.Event) { e.Values = []event.Value{{Name: "tokens", Amount: 7}} }
	h.earlier.rewrite(retry.fact, addMeter)
	h.rewrite(retry.fact, addMeter)
	listed, running := billBothLives(t, w)
	if len(listed) != 1 {
		t.Fatalf("the bills list %+v, want only the retry", listed)
	}
	if u := listed[0]; u.Sandbox != retry.fact.event.Sandbox || u.Start != retry.time.Window(window) || u.For != retry.billed().Window(window) {
		t.Errorf("the bills list %+v, and the retry is %v at %s", u, retry.fact, show(retry.time))
	}

	h.rewrite(retry.fact, func(e *event.Event) { e.Type = event.Usage }) // which charges no time
	if _, once := billBothLives(t, w); running != once || once == 0 {
		t.Errorf("%d microseconds are billed with the repeated renew, and %d without it", running, once)
	}
}

// rewrite changes an event in the committed entries.
func (h *history) rewrite(f *fact, change func(*event.Event)) {
	for i, c := range h.entries {
		if !slices.ContainsFunc(c.rows, func(r row) bool { return r.fact == f }) {
			continue
		}
		entry := parse(c.data)
		for _, b := range entry.Batches {
			if b.Count == 0 {
				continue
			}
			var before event.Columns
			var after event.Builder
			must(block.Decode(b.Block, &before))
			for _, decoded := range before.All() {
				e := *decoded
				if h.check.factOf(&e) == f {
					change(&e)
				}
				after.Add(&e)
			}
			b.Block = block.Append(nil, &after.Columns)
		}
		h.entries[i].data = testkit.Must(proto.Marshal(entry))
	}
}

// billBothLives runs a biller up to the windows that were closed before the recovery, and then through the recovered life.
func billBothLives(t *testing.T, w *world) (maybeBilled []billdb.Unresolved, runningUS int64) {
	h := w.check.current
	closing := slices.IndexFunc(h.earlier.entries, func(c committed) bool { return c.watermark >= h.billedBefore() })
	w.billing = &billing{sightings: []sighting{
		{0, cell.Cursor{Life: h.earlier.id.Life, Index: uint64(closing) + 1}},
		{patience, cell.Cursor{Life: h.id.Life, Index: h.last() + 1}},
	}}
	synctest.Test(t, func(t *testing.T) {
		b := &billerRun{t: t, world: w, db: filepath.Join(t.TempDir(), "bills.db")}
		b.follow()
		db := testkit.Must(billdb.OpenExisting(t.Context(), b.db))
		defer db.Close()
		for u, err := range db.Unresolved(t.Context(), event.Unset, event.Unset) {
			testkit.Check(t, err)
			if u.Reason == book.MaybeBilled {
				maybeBilled = append(maybeBilled, u)
			}
		}
		for row, err := range db.Rows(t.Context(), event.Unset, event.Unset) {
			testkit.Check(t, err)
			runningUS += row.RunningUS.Int64()
		}
	})
	return maybeBilled, runningUS
}
