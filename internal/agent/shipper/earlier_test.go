package shipper

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// The journal had retired an epoch and rejoined. The recovered cell lacks that epoch's events, and can
// no longer take them under its number.
func TestP1AnEarlierEpochThatCannotBeSentAgainLandsUnderANewOne(t *testing.T) {
	for _, billed := range []bool{false, true} {
		for _, why := range []string{"declared lost", "damaged"} {
			t.Run(fmt.Sprint(why, " billed=", billed), func(t *testing.T) {
				w, m := newWorld(t, 1)
				survivor := w.store.survivor()
				w.run(time.Second)
				gap, segment := m.save(1), m.lastSegment()
				names := m.save(3)
				w.store.fence(1)
				w.run(time.Second)
				m.opt.Rejoin = true
				m.reboot()
				w.run(3 * time.Second)
				m.opt.Rejoin = false
				m.save(2)
				m.goAway()
				w.store.recover(survivor)
				if !billed {
					clear(w.store.billed)
					clear(w.store.bills)
				}
				if why == "damaged" {
					m.fs.FlipBitAt(segment, 75)
				} else {
					w.store.lose(1)
					gap = nil
				}
				m.cut = false
				w.settleRecovery(true)
				w.wantAllLanded(gap...)
				for _, name := range names {
					got, saved := w.store.landed[name], w.saved[name]
					if billed && got.Time != saved.Time || !billed && got.Time < w.store.id.Published {
						t.Fatalf("it was saved as %+v, and landed as %+v", saved, got)
					}
				}
				if why == "damaged" {
					w.wantOneLoss()
				}
				w.run(time.Second)
				w.wantCurrentWatermark()
			})
		}
	}
}

// The copy's own epoch has only the events that its twin could not read, which came first.
func TestP2AnEarlierEpochIsNotCarriedInFrontOfOlderEvents(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor := w.store.survivor()
	m.goAway()
	_, flip := m.saveDamaged(2)
	m.save(3)
	intact := w.add(m.fs.Clone())
	intact.cut = true
	flip()
	w.comeBack(m)
	w.store.lose(1)
	w.comeBack(intact)
	m.goAway()
	w.store.recover(survivor)
	w.store.lose(1)
	w.settleRecovery(true)
	w.wantAllLanded()
	for name, a := range w.store.landed {
		for other, b := range w.store.landed {
			if a.epoch == b.epoch && a.seq < b.seq && w.saved[name].Seq > w.saved[other].Seq {
				t.Fatalf("%s landed as %+v, before %s", name, a, other)
			}
		}
	}
}

// A twin corrected the stamp and landed it, and the journal then left that epoch. The recovered cell lacks it.
func TestP5AnEarlierEpochDoesNotLandAFalseStamp(t *testing.T) {
	for _, lost := range []bool{false, true} {
		t.Run(fmt.Sprint("lost=", lost), func(t *testing.T) {
			w, m := newWorld(t, 1)
			survivor := w.store.survivor()
			name := m.saveBlind(9000 * time.Hour)
			twin := w.add(m.fs.Clone())
			w.run(2 * time.Second)
			w.comeBack(m)
			m.goAway()
			twin.goAway()
			w.store.recover(survivor)
			clear(w.store.billed)
			clear(w.store.bills)
			if lost {
				w.store.lose(1)
			}
			m.cut = false
			w.settleRecovery(true)
			m.save(1)
			w.run(3 * time.Second)
			if got := w.store.landed[name]; got.Time > w.store.now() {
				t.Fatalf("it landed as %+v", got)
			}
			w.wantAllLanded()
		})
	}
}

// The host was declared lost in error, and carried its unsent events into a second epoch. The survivor has none.
func TestP2AnEarlierEpochIsCarriedInFrontOfNewerEvents(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor := w.store.survivor()
	names := m.save(2)
	w.run(time.Second)
	m.goAway()
	names = append(names, m.save(2)...)
	w.store.lose(1)
	w.comeBack(m)
	m.goAway()
	w.store.recover(survivor)
	w.store.lose(1)
	w.store.giveBills()
	m.cut = false
	w.settleRecovery(false)
	w.wantAllLanded()
	for i := 1; i < len(names); i++ {
		if a, b := w.store.landed[names[i-1]], w.store.landed[names[i]]; a.epoch > b.epoch || a.epoch == b.epoch && a.seq > b.seq {
			t.Fatalf("%s landed as %+v, after %s as %+v", names[i-1], a, names[i], b)
		}
	}
}

// The second epoch carried only the events that could be read, so those that it left lie before and between them.
func TestP2AnEarlierEpochIsCarriedBetweenTheEventsOfALaterOne(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor := w.store.survivor()
	names := m.save(2)
	w.run(time.Second)
	m.goAway()
	var damage []int64
	for range 2 {
		names = append(names, m.save(2)...)
		damage = append(damage, m.j.Bytes()+75)
		names = append(names, m.save(2)...)
	}
	names = append(names, m.save(2)...)
	segment := m.lastSegment()
	intact, err := disk.ReadFile(m.fs, segment)
	m.check(err)
	for _, offset := range damage {
		m.fs.FlipBitAt(segment, offset)
	}
	w.store.lose(1)
	w.comeBack(m)
	if len(w.store.landed) != 8 {
		t.Fatalf("%v have landed", w.store.landed)
	}
	m.goAway()
	m.check(disk.Replace(m.fs, segment, intact))
	m.reboot()
	w.store.recover(survivor)
	w.store.lose(1)
	w.store.giveBills()
	m.cut = false
	w.settleRecovery(false)
	w.wantAllLanded()
	w.wantInOrder(names)
}

// The host has rejoined twice since it deleted the events that the recovered cell lacks.
func TestP1AnEpochWhoseSegmentsAreGoneStillOwesItsEvents(t *testing.T) {
	w, m := newWorld(t, 1)
	rejoin := func() {
		w.store.fence(m.j.State().Epoch)
		w.run(time.Second)
		m.opt.Rejoin = true
		m.reboot()
		w.run(time.Second)
		m.opt.Rejoin = false
	}
	w.store.fence(1)
	w.run(time.Second)
	survivor := w.store.survivor()
	rejoin()
	gone, segment := m.save(3), m.lastSegment()
	rejoin()
	m.save(1)
	w.elapsed += 3 * time.Hour
	if w.run(time.Minute); slices.Contains(m.fs.Paths(), segment) {
		t.Fatal("the segment is kept")
	}
	rejoin()
	m.goAway()
	w.store.recover(survivor)
	clear(w.store.billed)
	clear(w.store.bills)
	m.cut = false
	w.settleRecovery(true)
	if !slices.ContainsFunc(w.store.holders(), func(h cell.Holder) bool { return h.Epoch == 2 && h.Reason == cell.Damaged }) {
		t.Fatalf("%v are gone, and the watermark is held by %+v", gone, w.store.holders())
	}
}
