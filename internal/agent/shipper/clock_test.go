package shipper

import (
	"testing"
	"time"
)

// The events are shifted to their true times, and then moved up to the watermark.
func TestP9AHostThatWasDeclaredLostWithAWrongClockKeepsItsDurations(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, -time.Hour} {
		w, m := newWorld(t, 1)
		m.goAway()
		w.run(5 * time.Second)
		m.skew = wrong
		m.reboot()
		happened := w.store.now()
		claim := m.save(1)[0]
		w.run(4 * time.Second)
		reap := m.save(1)[0]
		w.store.lose(1)
		w.run(10 * time.Second)
		m.cut = false
		w.run(5 * time.Second)
		first, last := w.store.landed[claim], w.store.landed[reap]
		if first.ClockFault || last.ClockFault || first.ReportedTime.Sub(happened).Abs() > time.Second || last.ReportedTime.Sub(first.ReportedTime) < 4*time.Second {
			t.Errorf("with a clock %v off, 4 s from %v land as %+v and %+v", wrong, happened, first, last)
		}
	}
}
