package shipper

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

func TestALargeCellsPaceSlowsMessagesAndLosesNothing(t *testing.T) {
	const pace, span, step = 400 * time.Millisecond, 8 * time.Second, 10 * time.Millisecond
	w, m := newWorld(t, 1)
	usual := m.s.Silence()
	m.pace, m.s.closing.window = pace, 0
	messages := 0
	for end := w.elapsed + span; w.elapsed < end; w.elapsed += step {
		if w.elapsed < end-time.Second {
			m.save(1)
		}
		m.do(m.j.NextMark(m.now()))
		m.store.commit()
		m.receive()
		if up, _ := m.send(); up != nil {
			messages++
		}
	}
	if want := int(span / pace); messages < want-2 || messages > want+5 || m.s.Silence() < usual+pace {
		t.Errorf("%d messages, want about %d; silence %v", messages, want, m.s.Silence())
	}
	w.wantAllLanded()
	w.wantCurrentWatermark()
}

func TestAHostSendsOnTheBeat(t *testing.T) {
	const span = 3 * time.Second
	w, m := newWorld(t, 1)
	messages := 0
	for end := w.elapsed + span; w.elapsed < end; w.elapsed += time.Millisecond {
		m.store.commit()
		m.receive()
		m.save(1)
		if up, _ := m.send(); up != nil {
			messages++
		}
	}
	if want := int(span / LiveEvery); messages < want-2 || messages > want+2 {
		t.Errorf("%d messages, want about %d", messages, want)
	}
}

func TestTheBoundThatEndsAWindowDoesNotWaitForThePace(t *testing.T) {
	const step = 5 * time.Millisecond
	for _, pace := range []time.Duration{0, 900 * time.Millisecond} {
		w, m := newWorld(t, 1)
		m.pace = pace
		w.run(time.Second)
		var sent event.Time
		windows := 0
		for end, wake := w.elapsed+10*time.Second, w.elapsed; w.elapsed < end; w.elapsed += step {
			if m.do(m.j.NextMark(m.now())); w.elapsed < wake {
				continue
			}
			m.store.commit()
			m.receive()
			up, wait := m.send()
			if up.GetBatch() == nil {
				wake = w.elapsed + wait
				continue
			}
			bound := event.Time(up.Batch.Bound)
			if passed := bound.Window(time.Second); sent != event.Unset && sent < passed {
				if windows++; bound.Sub(passed) > pace/2+2*LiveEvery {
					t.Errorf("pace %v: the window's end was promised %v late", pace, bound.Sub(passed))
				}
			}
			sent = bound
		}
		if windows < 8 {
			t.Errorf("pace %v: %d windows ended", pace, windows)
		}
	}
}
