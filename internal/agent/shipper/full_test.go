package shipper

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// saveUntilFull returns when each event really happened. Only landing can then make room.
func (m *machine) saveUntilFull(segments int) map[string]event.Time {
	happened := map[string]event.Time{}
	for i := 1; i <= segments; i++ {
		m.fs.SetCapacity(m.fs.Used() + 32<<10)
		_ = m.j.CloseSegment() // which takes no room
		for names := m.save(1); len(names) > 0; names = m.save(1) {
			happened[names[0]] = m.store.now()
			m.elapsed += time.Millisecond
		}
	}
	m.fs.SetCapacity(m.fs.Used())
	return happened
}

func TestP1ABacklogThatFillsTheDiskLandsThoughItMustBeRewritten(t *testing.T) {
	testkit.Slow(t)
	testkit.Slow(t)
	needs := map[string]struct {
		skew   time.Duration
		grants bool
	}{"a fast clock": {skew: 10 * time.Second}, "a slow clock": {skew: -time.Hour}, "no grant": {grants: true}, "both": {10 * time.Second, true}}
	for name, need := range needs {
		for _, segments := range []int{1, 5} {
			for _, restarts := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, %d segments, restarts %t", name, segments, restarts), func(t *testing.T) {
					w, m := newWorld(t, 1)
					if need.grants {
						m.goByGrants()
						w.run(5 * time.Second)
					}
					m.goAway()
					w.run(5 * time.Second)
					m.skew = need.skew
					m.reboot()
					happened := m.saveUntilFull(segments)
					w.run(10 * time.Second)
					m.skew, m.cut = 0, false
					for step := range 60 {
						if w.run(250 * time.Millisecond); restarts && step%3 == 0 && step < 15 {
							m.fs.Kill()
							m.open()
						}
					}
					for name, at := range happened {
						got, landed := w.store.landed[name]
						if !got.ClockFault && got.Moved() {
							got.Time = got.ReportedTime
						}
						if !landed || got.Time.Sub(at).Abs() > 100*time.Millisecond {
							t.Fatalf("%s happened at %v, and landed as %+v: %+v", name, at, got, m.s.Status())
						}
					}
					if len(happened) < 100 || len(m.save(1)) == 0 {
						t.Fatalf("%d were saved, and the next gets %v", len(happened), m.j.Full())
					}
					w.run(time.Second)
					w.wantAllLanded()
					w.wantCurrentWatermark()
				})
			}
		}
	}
}

// Each start adds a run to the state, and a seal adds to it too.
func TestP1AJournalOnAFullDiskCanAlwaysBeOpenedAndSealed(t *testing.T) {
	testkit.Slow(t)
	w, m := newWorld(t, 1)
	m.goAway()
	m.saveUntilFull(1)
	for range 300 {
		m.reboot()
		m.fs.SetCapacity(m.fs.Used())
	}
	if err := m.j.Seal(); err != nil {
		t.Fatal(err)
	}
	m.cut = false
	w.run(3 * time.Second)
	w.wantAllLanded()
}

func TestP1ABacklogThatFillsTheDiskLandsUnderANewEpoch(t *testing.T) {
	testkit.Slow(t)
	w, m := newWorld(t, 1)
	m.goAway()
	m.saveUntilFull(1)
	w.store.lose(1)
	m.cut = false
	w.run(10 * time.Second)
	w.wantAllLanded()
	if len(m.save(1)) == 0 {
		t.Fatalf("landing has made no room: %v", m.j.Full())
	}
	w.run(time.Second)
	w.wantAllLanded()
	w.wantCurrentWatermark()
}
