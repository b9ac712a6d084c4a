package shipper

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// The driver here wakes only when Next has asked it to, or when BoundIsHeld after a sync of the holds.
func TestAWindowsEndIsPromisedOnTheBeatAfterItsLastHoldEnds(t *testing.T) {
	const step = 5 * time.Millisecond
	for lead := 50 * time.Millisecond; lead < 700*time.Millisecond; lead += 130 * time.Millisecond {
		for lag := time.Duration(0); lag < 900*time.Millisecond; lag += 110 * time.Millisecond {
			w, m := newWorld(t, 1)
			m.pace = 900 * time.Millisecond
			w.run(time.Second)
			m.s.hosts = 15_000
			end := m.now().Wall.Window(time.Second).Add(2 * time.Second)
			var hold journal.Hold
			released := false
			for wake := w.elapsed; ; w.elapsed += step {
				m.do(m.j.NextMark(m.now()))
				switch now := m.now().Wall; {
				case hold.Token == "" && now >= end.Add(-lead):
					var err error
					hold, err = m.j.HoldFor(new(journal.Call), "", time.Minute, m.now())
					m.check(err)
					m.do(m.j.NextHoldSync())
				case !released && now >= end.Add(lag):
					m.j.Release(hold.Token)
					m.do(m.j.NextHoldSync())
					if released = true; m.s.BoundIsHeld() {
						wake = w.elapsed
					}
				}
				if w.elapsed < wake {
					continue
				}
				m.store.commit()
				m.receive()
				up, wait := m.send()
				if wake = w.elapsed + wait; event.Time(up.GetBatch().GetBound()) >= end {
					break
				}
			}
			grace, _ := m.j.Tolerances()
			due := lag
			if lag <= grace+step {
				due = grace + Crowd(15_000)/8
			}
			if took := m.now().Wall.Sub(end); took < lag || took > due+LiveEvery+2*step {
				t.Errorf("a hold from %v before the end to %v after it: the bound went after %v", lead, lag, took)
			}
		}
	}
}

func TestEventsThatCouldNotGoAtAWindowsEndDoNotWaitForThePace(t *testing.T) {
	const step = 5 * time.Millisecond
	for ahead := 2 * time.Second; ahead < 11*time.Second; ahead += time.Second { // which shifts the turns against the end
		w, m := newWorld(t, 1)
		m.pace = 900 * time.Millisecond
		w.run(time.Second)
		end := m.now().Wall.Window(time.Second).Add(ahead)
		var promised event.Time
		runUntil := func(until event.Time) {
			for ; m.now().Wall < until; w.elapsed += step {
				m.do(m.j.NextMark(m.now()))
				m.store.commit()
				m.receive()
				up, _ := m.send()
				promised = max(promised, event.Time(up.GetBatch().GetBound()))
			}
		}
		runUntil(end.Add(-step))
		m.s.live += maxLiveBytes // which keeps an event back, as the lack of a grant does
		m.save(1)
		runUntil(end.Add(300 * time.Millisecond))
		if promised >= end {
			t.Fatal("the bound passed an event that was not sent")
		}
		m.s.live -= maxLiveBytes
		if runUntil(m.now().Wall.Add(LiveEvery + step)); promised < end {
			t.Errorf("%v on, the event still waits", ahead)
		}
	}
}
