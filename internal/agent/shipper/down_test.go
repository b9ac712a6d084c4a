package shipper

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// newRunningWorld has a host at the highest level, whose sandbox "sb" has run for two seconds.
func newRunningWorld(t *testing.T) (*world, *machine) {
	w, m := newTrackedWorld(t, 1)
	w.wholeLives = true
	if err := m.j.RaiseLevel(cell.HighestLevel); err != nil {
		t.Fatal(err)
	}
	m.saveAbout(event.Claim, "sb", event.Unset)
	w.run(2 * time.Second)
	return w, m
}

func TestP9ADownOutlastsAShiftAndANewEpoch(t *testing.T) {
	for _, lost := range []bool{false, true} {
		w, m := newRunningWorld(t)
		down := w.store.now()
		m.goAway()
		w.elapsed += time.Minute
		m.skew = time.Hour
		m.reboot()
		if m.saveAbout(event.Renew, "sb", event.Unset); lost {
			w.store.lose(1)
		}
		w.comeBack(m)
		w.run(10 * time.Second)
		if got := w.store.landed["sb"]; got.Type != event.Renew || got.Down.Sub(down).Abs() > 2*time.Second || !got.Guessed || (got.epoch > 1) != lost {
			t.Errorf("lost=%t: the machine went down at %v, and the renew lands as %+v", lost, down, got)
		}
	}
}

func TestP9ARestoredJournalMarksADownThatItsOriginalOutlived(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		for _, image := range []bool{false, true} { // which does not know that it is a copy
			w, m := newRunningWorld(t)
			backup := m.fs.Clone()
			if image {
				backup = m.fs.Copy()
			}
			w.run(time.Minute)
			m.saveAbout(event.Claim, "later", event.Unset)
			w.run(time.Second)
			m.goAway()
			w.run(20 * time.Second)
			m.fs, m.bootedAt, m.cut = backup, w.elapsed+time.Hour-time.Second, cutOff
			m.reboot()
			w.run(3 * time.Second)
			m.saveAbout(event.Renew, "sb", event.Unset)
			m.cut = false
			w.run(10 * time.Second)
			if got := w.store.landed["sb"]; got.Type != event.Renew || got.Down == event.Unset || !got.Guessed {
				t.Errorf("cut off %t, image %t: the renew lands as %+v", cutOff, image, got)
			}
		}
	}
}
