package shipper

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The clone has restarted, so nothing shows that its run went on elsewhere.
func TestP1ACloneThatHasRestartedOwesWhatTheExpiredLogCannotShow(t *testing.T) {
	for _, lost := range []bool{false, true} { // the original then lands its events under another epoch
		for _, count := range []int{1, 3, 5} { // fewer events than the original, as many, and more
			t.Run(fmt.Sprint(lost, count), func(t *testing.T) {
				w, m := newWorld(t, 1)
				clone := m.snapshot(1, 2)[0]
				m.save(3)
				own := clone.save(count)
				clone.reboot()
				clone.save(1)
				m.reboot()
				m.save(4)
				if lost {
					w.store.lose(1)
				}
				w.comeBack(m)
				w.store.log = nil
				w.comeBack(clone)
				w.wantAllLanded(own...)
				if !slices.ContainsFunc(w.store.holders(), func(h cell.Holder) bool { return h.Reason == cell.Damaged }) {
					t.Fatalf("%v have not landed, and the epochs are %s", own, w.store.states())
				}
			})
		}
	}
}

// The image has landed a part of the original's run, and the epoch's checksum has since moved on.
func TestP1AnOriginalThatReturnsAfterTheLogHasExpiredOwesNothing(t *testing.T) {
	for _, lost := range []bool{false, true} {
		for _, together := range []bool{false, true} { // the image's own events are in the same batch
			t.Run(fmt.Sprint(lost, together), func(t *testing.T) {
				w, m := newWorld(t, 1)
				m.save(2)
				w.run(time.Second)
				m.goAway()
				if lost {
					m.reboot() // so that the new epoch has the whole of a run, under other seqs
					w.store.lose(1)
				}
				m.save(3)
				image := w.add(m.fs.Clone())
				m.save(2)
				if !together {
					w.comeBack(image)
				}
				image.save(4)
				w.comeBack(image)
				w.store.restart()
				w.store.log = nil
				w.comeBack(image, m)
				w.wantNoLoss()
			})
		}
	}
}

// The image has landed a part of the run under other seqs. Damage keeps the original from working out that checksum.
func TestP1ADamagedOriginalThatReturnsAfterTheLogHasExpiredLandsTheRestOfItsRun(t *testing.T) {
	w, m := newWorld(t, 1)
	m.save(2)
	w.run(time.Second)
	m.goAway()
	m.reboot()
	w.store.lose(1)
	m.save(3)
	segments := slices.DeleteFunc(m.fs.Paths(), func(path string) bool { return !strings.HasSuffix(path, ".seg") })
	last := segments[len(segments)-1]
	m.save(1)
	end := len(testkit.Must(disk.ReadFile(m.fs, last)))
	image := w.add(m.fs.Clone())
	m.save(5)
	m.fs.FlipBitAt(last, int64(end-1))
	m.reboot()
	w.comeBack(image)
	w.store.log = nil
	w.comeBack(m)
	w.wantAllLanded()
}

// A later image has compared in time, and has landed the rest of the run under other names. The seed
// decides how long the parts of the run are, whether the log has expired, and whether the original is damaged.
func TestBug2361ADamagedCopyOfAForkedRunStalls(t *testing.T) {
	for seed := range uint64(24) {
		w, m := newTrackedWorld(t, seed)
		rng := testkit.Rand(seed)
		clone := m.snapshot(1, 1+rng.IntN(3))[0]
		w.store.lose(1)
		differing := 1 + rng.IntN(4)
		clone.save(differing)
		m.save(differing)
		end := len(testkit.Must(disk.ReadFile(m.fs, m.lastSegment())))
		rest := m.stamp(1+rng.IntN(5), func(e *event.Event) { e.Values = []event.Value{{Name: "bytes", Amount: 1}} })()
		m.reboot()
		image := w.add(m.fs.Clone())
		image.cut = true
		w.comeBack(clone, image)
		w.wantAllLanded()
		damaged := seed%4 > 0
		if damaged {
			m.fs.FlipBitAt(m.lastSegment(), int64(end-1))
		}
		m.reboot()
		if rng.IntN(2) == 0 {
			w.store.expire()
		}
		clear(w.store.landed) // or the store would end the test
		w.comeBack(m)
		if got, again := w.store.landed[rest[0]]; again {
			t.Fatalf("seed %d: %+v lands again", seed, got)
		}
		if w.run(10 * time.Second); damaged && !slices.ContainsFunc(w.store.holders(), func(h cell.Holder) bool { return h.Reason == cell.Damaged }) {
			t.Errorf("seed %d: no epoch stalls as damaged: %+v", seed, w.store.holders())
		}
	}
}
