package dst

import (
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	book "github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// loseBilledEvent has a renew billed, and then loses it with its disk and in a recovery. A copy of the journal,
// which was cut off, has saved a retry.
func loseBilledEvent() *world {
	w := newWorld(1, nil)
	w.plan = plan{replicas: 3, hosts: 1, appendEvery: forever, diskTime: ms, keep: forever, retain: forever, segmentBytes: 1 << 20, witness: true}
	w.found()
	w.runFor(2 * time.Second)
	original, survivor := w.hosts[0], w.replicas[0]
	backup := original.disk.Copy()
	survivor.isolateFor(8 * time.Second)
	w.runFor(2 * time.Second)

	f := original.newFact()
	f.event.ID, f.event.Values = "renew", []event.Value{{Name: event.LeaseMS, Amount: 1000}}
	happened := original.clock().Wall
	f.retryTime = &dating{stamp: original.circumstances(), happened: original.trueTime(), fromWall: true, shown: original.showing}
	original.process.after(0, func() { original.append(f) })
	w.runFor(3 * time.Second)

	original.id.copied = true
	original.destroy()
	restored := w.addHost(original.id, backup)
	restored.isolateFor(4 * time.Second)
	w.runFor(time.Second)
	restored.process.after(0, func() { restored.retryCutOff(f, happened) })
	w.runFor(time.Second)

	w.survivor = survivor
	w.recoverCell()
	w.bills = bills{}
	w.calm()
	w.runFor(2 * window)
	return w
}

// The shipped biller reads both lives, in which the test has given the renew a meter.
func TestP7ACopysRetryOfALostEventIsListedAndBillsNoTimeTwice(t *testing.T) {
	testkit.Slow(t)
	var w *world
	if failure := failureOf(func() { w = loseBilledEvent() }); failure != nil {
		t.Fatal(failure)
	}
	h := w.check.current
	if len(h.repeats) != 1 {
		t.Fatalf("%d retries of billed events have landed", len(h.repeats))
	}
	retry := h.repeats[0]
	meter := event.Value{Name: "tokens", Amount: 7}
	addMeter := func(e *event.Event) { e.Values = append(e.Values, meter) }
	h.earlier.rewrite(retry.fact, addMeter)
	h.rewrite(retry.fact, addMeter)
	listed, running := billBothLives(t, w)
	if len(listed) != 1 {
		t.Fatalf("the bills list %+v, want only the retry", listed)
	}
	if u := listed[0]; u.Sandbox != retry.fact.event.Sandbox || u.Start != retry.time.Window(window) || u.For != retry.billed().Window(window) {
		t.Errorf("the bills list %+v, and the retry is %v at %s", u, retry.fact, show(retry.time))
	}

	h.rewrite(retry.fact, func(e *event.Event) { e.Type, e.Values = event.Usage, []event.Value{meter} }) // which charges no time
	if _, once := billBothLives(t, w); running != once || once != time.Second.Microseconds() {
		t.Errorf("%d microseconds are billed with the repeated renew, and %d without it", running, once)
	}
}

// rewrite changes an event in the committed entries.
func (h *history) rewrite(f *fact, change func(*event.Event)) {
	for i, c := range h.entries {
		if len(c.rows) == 0 { // every other entry gets ordinary blocks, as a later one may need the definitions of one that changes
			continue
		}
		entry := c.expanded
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
