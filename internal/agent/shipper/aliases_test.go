package shipper

import (
	"fmt"
	"maps"
	"testing"
	"time"
)

// Release 0.2 saved some events, and a backup has them under the wrong names. One journal lands the events in an epoch of its own,
// and the log expires before the other returns. Nothing can then show that the two hold the same events, so the second owes them.
func TestP1EventsOfAnEarlierReleaseWhoseTwinsHaveLeftTheLogLandOnce(t *testing.T) {
	for _, first := range []string{"backup", "original"} {
		withAndWithoutLocalIDs(t, fmt.Sprint("the ", first, " first"), func(t *testing.T, w *world, m *machine) {
			m.save(2)
			w.run(time.Second)
			early := m.fs.Copy()
			m.reboot()
			w.run(3 * time.Second)
			m.goAway()
			names := m.save(3)
			m.close()
			unname(m.fs)
			m.reboot()
			backup := m.successor(spanning(m.fs.Copy(), early, false))
			for i := 0; i < 1000 && backup.j.State().Epoch == 1; i++ {
				w.run(25 * time.Millisecond)
			}
			backup.goAway()
			earlier, later := backup, m
			if first == "original" {
				earlier, later = m, backup
			}
			w.comeBack(earlier)
			w.run(5 * time.Second)
			w.wantAllLanded()
			earlier.goAway()
			w.store.expire()
			landed := maps.Clone(w.store.landed)
			clear(w.store.landed)
			clear(w.store.billed)
			w.comeBack(later)
			w.run(10 * time.Second)
			for _, name := range names {
				if again, twice := w.store.landed[name]; twice {
					t.Fatalf("%d/%d lands again as %d/%d", landed[name].epoch, landed[name].seq, again.epoch, again.seq)
				}
			}
			if len(w.damagedEpochs()) == 0 {
				t.Errorf("no epoch owes the events: %+v", w.store.holders())
			}
		})
	}
}

// Two copies go on from the same event, so the cell takes the events of one for possible twins of the other's. Records of this release
// name their runs and cannot be misnamed. That stays true of events that a new epoch has carried, whose records name none.
func TestP1CarriedEventsLandThoughAnotherCopysHaveLeftTheLog(t *testing.T) {
	w, m := newWorld(t, 1)
	m.save(2)
	w.run(time.Second)
	m.goAway()
	slow := w.add(m.fs.Copy())
	slow.goAway()
	quick := w.add(m.fs.Copy())
	quick.goAway()
	m.close()
	w.run(3 * time.Second)
	names := slow.save(3)
	quick.save(3)
	slow.cut = false
	for i := 0; i < 1000 && slow.j.State().Epoch == 1; i++ {
		w.run(25 * time.Millisecond)
	}
	slow.goAway()
	if state := slow.j.State(); state.Carried != 3 {
		t.Fatalf("epoch %d has carried %d events", state.Epoch, state.Carried)
	}
	slow.reboot()
	w.comeBack(quick)
	w.run(5 * time.Second)
	quick.goAway()
	w.store.expire()
	w.comeBack(slow)
	w.run(10 * time.Second)
	for _, name := range names {
		if _, landed := w.store.landed[name]; !landed {
			t.Fatalf("%s has not landed: %+v", name, w.store.holders())
		}
	}
}
