package shipper

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

func TestALargeCellsPaceSlowsMessagesAndLosesNothing(t *testing.T) {
	const pace, span, step = 400 * time.Millisecond, 8 * time.Second, 10 * time.Millisecond
	w, m := newWorld(t, 1)
	usual := m.s.Silence()
	answer := func(down *wire.Down) {
		down.PaceMs = uint32(pace.Milliseconds())
		m.check(m.s.Receive(down, m.now()))
	}
	for _, down := range m.downs {
		answer(down)
	}
	m.downs = nil
	messages := 0
	for end := w.elapsed + span; w.elapsed < end; w.elapsed += step {
		if w.elapsed < end-time.Second {
			m.save(1)
		}
		m.do(m.j.NextMark(m.now()))
		up, _, err := m.s.Next(m.now())
		if m.check(err); up != nil {
			messages++
			answer(m.store.batch(m.epoch, up.Batch))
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
		for _, down := range m.downs {
			m.check(m.s.Receive(down, m.now()))
		}
		m.downs = nil
		m.save(1)
		up, _, err := m.s.Next(m.now())
		if m.check(err); up != nil {
			messages, m.downs = messages+1, []*wire.Down{m.store.batch(m.epoch, up.Batch)}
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
		for _, down := range m.downs {
			down.PaceMs = uint32(pace.Milliseconds())
			m.check(m.s.Receive(down, m.now()))
		}
		m.downs, m.s.closing.window = nil, time.Second
		var sent event.Time
		windows := 0
		for end, wake := w.elapsed+10*time.Second, w.elapsed; w.elapsed < end; w.elapsed += step {
			if m.do(m.j.NextMark(m.now())); w.elapsed < wake {
				continue
			}
			up, wait, err := m.s.Next(m.now())
			if m.check(err); up.GetBatch() == nil {
				wake = w.elapsed + wait
				continue
			}
			down := m.store.batch(m.epoch, up.Batch)
			down.PaceMs = uint32(pace.Milliseconds())
			m.check(m.s.Receive(down, m.now()))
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
