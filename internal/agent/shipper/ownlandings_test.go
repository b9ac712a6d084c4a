package shipper

import (
	"testing"
	"time"
)

// The journal is never told that its last events have landed, and finds its epoch gone when it returns.
func TestBug880AJournalThatReturnsUnderANewEpochMarksNoTimeAsGuessed(t *testing.T) {
	for _, how := range []string{"dropped", "declared lost", "dropped, and killed at the new epoch"} {
		t.Run(how, func(t *testing.T) {
			w, m := newTrackedWorld(t, 1)
			m.ackLanded, m.opt.FenceAfter = how != "declared lost", 5*time.Second
			m.reboot()
			w.run(2 * time.Second)
			epoch, unacknowledged := m.j.State().Epoch, m.save(3)
			for w.store.landed[unacknowledged[2]].Time == 0 {
				w.run(LiveEvery)
			}
			if m.j.Reached() == m.j.Saved().Seq {
				t.Fatal("the journal has heard that its events landed")
			}
			m.cut = true
			m.reboot()
			w.run(20 * time.Second)
			if !m.ackLanded {
				w.store.lose(epoch)
			}
			m.cut = false
			for end := w.elapsed + time.Minute; m.j.State().Epoch == epoch; w.run(LiveEvery) {
				if w.elapsed > end {
					t.Fatal("no new epoch has begun")
				}
			}
			if how == "dropped, and killed at the new epoch" {
				m.reboot()
			}
			w.run(2 * time.Second)
			late := m.saveAt(m.now().Wall.Add(-15 * time.Second))
			w.run(2 * time.Second)
			w.wantAllLanded()
			if w.store.landed[late].Guessed {
				t.Error("a late event is marked, on a host with one journal and a right clock")
			}
		})
	}
}

// A rack's hosts are cut off with a batch on its way, and are dropped. Each would read a day of the cell's log.
func TestBug4360ADroppedJournalReadsNoLogForItsOwnLastEvents(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		w, m := newTrackedWorld(t, 1)
		m.ackLanded, m.opt.FenceAfter = true, 5*time.Second
		m.reboot()
		w.run(2 * time.Second)
		epoch, unacknowledged := m.j.State().Epoch, m.save(3)
		for w.store.landed[unacknowledged[2]].Time == 0 {
			w.run(LiveEvery)
		}
		if m.j.Reached() == m.j.Saved().Seq {
			t.Fatal("the journal has heard that its events landed")
		}
		if m.cut = true; reboots {
			m.reboot()
		}
		w.run(20 * time.Second)
		m.cut = false
		m.save(2)
		w.run(10 * time.Second)
		w.wantAllLanded()
		if m.j.State().Epoch == epoch || w.store.readings > 0 {
			t.Errorf("with reboots %v, the journal is in epoch %d after %d, and read the log %d times", reboots, m.j.State().Epoch, epoch, w.store.readings)
		}
	}
}
