package shipper

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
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

// A meter is billed, and its daemon gives it to another journal, which is back first. The store fails the test if it is billed again.
func TestP7ARetryWaitsForTheBilledEventsThatAnotherJournalHasYetToLandAgain(t *testing.T) {
	testkit.Slow(t)
	disks := map[string]func(*memdisk.FS) *memdisk.FS{
		"backup": (*memdisk.FS).Copy, "new": func(*memdisk.FS) *memdisk.FS { return memdisk.New(2) },
	}
	for name, other := range disks {
		for _, bills := range []bool{true, false} {
			withAndWithoutLocalIDs(t, fmt.Sprintf("%s, bills %t", name, bills), func(t *testing.T, w *world, m *machine) {
				disk, survivor, meter := other(m.fs), w.store.survivor(), m.meter("a")
				m.give(meter)
				w.run(3 * time.Second)
				m.goAway()
				w.store.recover(survivor)
				next := m.successor(disk)
				w.run(3 * time.Second)
				plain := next.save(1)[0]
				next.give(meter, next.meter("b"))
				w.settleRecovery(bills)
				if _, landed := w.store.landed[plain]; !landed || !strings.Contains(next.s.Status().Problem, "epoch 1 of h") {
					t.Errorf("the event with no id has landed: %t; %+v", landed, next.s.Status())
				}
				w.comeBack(m)
				if w.run(5 * time.Second); strings.Contains(m.s.Status().Problem, "--billed") {
					w.store.giveWord(1, 1)
					w.run(5 * time.Second)
				}
				w.wantAllLanded()
				if got, was := w.store.landed["a"], w.store.billed["a"]; got.Time != was.Time {
					t.Errorf("it was billed as %+v, and has landed as %+v", was, got)
				}
				w.wantCurrentWatermark()
			})
		}
	}
}

func TestP8TwoJournalsOfARecoveredCellDoNotWaitForEachOther(t *testing.T) {
	for _, secondReturns := range []bool{true, false} {
		w, m := newWorld(t, 1)
		other := m.successor(m.fs.Copy())
		w.run(3 * time.Second)
		survivor := w.store.survivor()
		w.run(3 * time.Second)
		m.goAway()
		other.goAway()
		w.store.recover(survivor)
		w.run(2 * time.Second)
		m.give(m.meter("a"))
		if m.cut = false; secondReturns {
			other.give(other.meter("b"))
			other.cut = false
		} else {
			w.run(15 * time.Second)
			w.store.lose(2)
		}
		w.settleRecovery(true)
		w.run(5 * time.Second)
		w.wantAllLanded()
		w.wantCurrentWatermark()
	}
}

// Damage pins a journal's bound, so each would be awaited for ever, and neither would come to its damage.
func TestP8TwoDamagedJournalsOfARecoveredCellDoNotWaitForEachOther(t *testing.T) {
	w, m := newWorld(t, 1)
	other := m.successor(m.fs.Copy())
	w.run(3 * time.Second)
	survivor := w.store.survivor()
	w.run(3 * time.Second)
	m.goAway()
	other.goAway()
	w.store.recover(survivor)
	w.run(2 * time.Second)
	var lost []string
	for i, c := range w.copies {
		c.give(c.meter(fmt.Sprint("meter ", i)))
		testkit.Check(t, c.j.CloseSegment())
		lost = append(lost, c.save(1)...)
		segment := c.lastSegment()
		testkit.Check(t, c.j.CloseSegment())
		c.save(1)
		c.fs.FlipBit(segment)
		c.cut = false
		c.reboot()
	}
	w.settleRecovery(false)
	w.run(5 * time.Second)
	w.wantAllLanded(lost...)
	if damaged := w.damagedEpochs(); len(damaged) != 2 {
		t.Errorf("the watermark is held by %+v", w.store.holders())
	}
}
