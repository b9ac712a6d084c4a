package host

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The journal shows life after the changes, but does not have them, as when a power cut takes its last writes.
func TestAChangeByAFastClockJustBeforeTheLastSignOfLifeIsBilledFromItsTrueTime(t *testing.T) {
	for _, wakes := range []bool{false, true} {
		for _, bootsWrong := range []time.Duration{0, time.Hour} {
			w, l := overtakenWorld(t)
			w.setClock(time.Hour)
			w.quiet = true
			w.pass(5 * time.Second)
			w.tracker = nil
			l.history = append(l.history, w.happen(l, Hibernate, 0))
			if w.now = w.now.Add(100 * time.Millisecond); wakes {
				l.history = append(l.history, w.happen(l, Wake, 5))
			}
			w.now = w.now.Add(200 * time.Millisecond)
			l.account(w.now)
			w.journal.NoteAlive(w.clocks())
			testkit.Check(t, w.journal.Close())
			w.cutOff, w.wrong = true, bootsWrong
			w.booted, w.now = w.now.Add(time.Second), w.now.Add(1100*time.Millisecond)
			w.open()
			w.advance(0)
			l.since = w.now
			w.startWith(3 * time.Second)
			w.pass(2 * time.Second)
			w.cutOff = false
			if err := w.end(l); err != nil {
				t.Errorf("wakes: %t, boots %v ahead: %.1500v", wakes, bootsWrong, err)
			}
		}
	}
}
