package shipper

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// Two boots begin with clocks that are unequally slow, and each is corrected. Only the second reaches the cell.
func TestP9ACallersRightTimeFromALostBootsCorrectedClockIsKept(t *testing.T) {
	w, m := newWorld(t, 1)
	m.save(1)
	w.run(3 * time.Second)
	m.goAway()
	w.run(time.Minute)
	m.skew = -time.Hour
	m.reboot()
	m.save(1)
	w.run(time.Second)
	m.skew = 0
	m.j.NoteAlive(m.now())
	w.run(time.Second)
	happened := m.now().Wall
	m.j.NoteAlive(m.now())
	m.close()
	w.run(time.Minute)
	m.skew = -time.Hour + 20*time.Second
	m.reboot()
	m.save(1)
	w.run(time.Second)
	m.skew = 0
	w.run(time.Second)
	name := m.stamp(1, func(e *event.Event) { e.Time = happened })()[0]
	w.comeBack(m)
	w.run(5 * time.Second)
	w.wantAllLanded()
	if e := w.store.landed[name]; e.Time != happened && (e.ClockFault || e.ReportedTime != happened) {
		t.Errorf("an event of %v is billed at %v", happened, e.Time)
	}
}
