package shipper

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// A copy lands an event at its true time. The original hears that it has landed, and keeps the wrong stamp.
func TestP7WithoutTheBillsAStampThatACopyShiftedIsNotBilledAgain(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor := w.store.survivor()
	name := m.saveBlind(time.Minute)
	// The store learns the event's name, and the welcome is lost.
	m.session = w.store.core.Open(m.s.Connect(m.now()).Hello.Hello, "h", func(*wire.Down) {}, w.store.clock())
	w.store.hurry(4 * time.Millisecond)
	m.hangUp()
	w.add(m.fs.Copy())
	w.run(3 * time.Second)
	m.cut = false
	w.run(5 * time.Second)
	m.goAway()
	w.copies[1].goAway()
	w.store.recover(survivor)
	if _, billed := w.store.billed[name]; !billed {
		t.Fatal("it was not billed")
	}
	w.elapsed, m.cut = w.elapsed+2*time.Minute, false
	w.settleRecovery(false) // the store fails the test if it lands in an open window
	m.wantProblem("--billed h/1/")
}
