package shipper

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// The journal had read another's epoch before the recovery, and an image has since given those seqs to other events.
// The store fails the test if an event lands twice.
func TestP1ARecallReadsAgainTheSeqsThatARecoveredCellHasReused(t *testing.T) {
	withAndWithoutLocalIDs(t, "another's epoch", func(t *testing.T, w *world, m *machine) {
		m.goAway()
		reader := m.successor(memdisk.New(2))
		w.run(2 * time.Second)
		w.comeBack(m)
		survivor, stood, image := w.store.survivor(), w.store.watermark, m.successor(m.fs.Clone())
		image.cut = true
		forgotten := m.save(3)
		w.run(5 * time.Second)
		reader.hangUp()
		w.run(time.Second)
		m.goAway()
		reader.goAway()
		w.store.watermark = stood
		w.store.recover(survivor)
		w.run(2 * time.Second)
		meter := image.meter("a")
		image.give(meter)
		reader.give(meter)
		landInTurn(t, w, image, reader, forgotten)
	})
	withAndWithoutLocalIDs(t, "its own epoch", func(t *testing.T, w *world, m *machine) {
		survivor, stood, image := w.store.survivor(), w.store.watermark, m.successor(m.fs.Clone())
		image.cut = true
		m.save(3)
		w.run(3 * time.Second)
		m.goAway()
		w.store.watermark = stood
		w.store.recover(survivor)
		w.run(2 * time.Second)
		meter := image.meter("a")
		image.give(meter)
		m.give(meter)
		landInTurn(t, w, image, m, nil)
	})
}

func landInTurn(t *testing.T, w *world, first, second *machine, forgotten []string) {
	t.Helper()
	w.comeBack(first)
	w.settleRecovery(true)
	if at := w.store.landed["a"]; at.epoch != 1 || at.seq != 1 {
		t.Fatalf("the meter has landed as %+v, and not at a seq that was in use", at)
	}
	second.give(second.meter("b"))
	w.comeBack(second)
	w.run(5 * time.Second)
	w.wantAllLanded(forgotten...)
}
