package host

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The daemon is away for a whole boot, in which the sandbox wakes. The next boot's tracker wakes it by itself, and only then hears of that.
func TestALateTakeIsRenewedUpToTheOutageThatATrackersWakeFollows(t *testing.T) {
	for _, c := range []struct {
		ran, slept time.Duration
		stops      bool
	}{{10 * time.Second, 0, true}, {10 * time.Second, 0, false}, {5 * time.Second, 10 * time.Second, true}, {time.Second, 0, true}} {
		w, l := overtakenWorld(t)
		late := []Change{w.happen(l, Hibernate, 0)}
		w.tracker = nil
		w.powerCycle(time.Minute)
		late = append(late, w.happen(l, Wake, 5))
		w.pass(c.ran)
		if l.account(w.now); c.stops {
			late = append(late, w.happen(l, Hibernate, 0))
		}
		w.pass(c.slept)
		w.powerCycle(time.Minute)
		l.since = w.now
		w.startWith(3 * time.Second)
		w.pass(2 * time.Second)
		for _, c := range late {
			w.record(c)
		}
		if err := w.end(l); err != nil {
			t.Errorf("%v: %.900v", c, err)
		}
	}
}

func TestAStopByAFastClockJustBeforeAQuickRebootIsBilledToItsTrueTime(t *testing.T) {
	for _, c := range []struct{ inHistory, setRight bool }{{false, false}, {false, true}, {true, false}} {
		w, l := overtakenWorld(t)
		w.cutOff = true
		w.setClock(20 * time.Minute)
		w.pass(2 * time.Second)
		w.journal.NoteAlive(w.clocks())
		testkit.Check(t, w.journal.Close())
		w.now = w.now.Add(200 * time.Millisecond)
		stop := w.happen(l, Hibernate, 0)
		w.booted, w.now = w.now.Add(time.Second), w.now.Add(1100*time.Millisecond)
		w.open()
		if w.advance(0); c.inHistory {
			l.history = append(l.history, stop)
		}
		w.startWith(3 * time.Second)
		if w.pass(time.Second); c.setRight {
			w.setClock(0)
		}
		if w.pass(time.Second); !c.inHistory {
			w.record(stop)
		}
		w.pass(2 * time.Second)
		w.cutOff = false
		if err := w.end(l); err != nil {
			t.Errorf("%+v: %.900v", c, err)
		}
	}
}

func TestAStopThatOutlivedItsJournalIsBilledThoughAMeterOvertakesItAfterTheBoot(t *testing.T) {
	for _, inHistory := range []bool{false, true} {
		w, l := overtakenWorld(t)
		w.journal.NoteAlive(w.clocks())
		testkit.Check(t, w.journal.Close())
		w.now = w.now.Add(20 * time.Second)
		stop := w.happen(l, End, 0)
		w.booted, w.now = w.now.Add(time.Minute), w.now.Add(time.Minute+bootTime)
		w.open()
		w.advance(0)
		w.startWith(3 * time.Second)
		w.pass(time.Second)
		meter := w.happen(l, Meter, 0)
		w.record(meter)
		if w.pass(2 * time.Second); inHistory {
			l.history = append(l.history, meter, stop)
			w.startWith(3 * time.Second)
		} else {
			w.record(stop)
		}
		if err := w.end(l); err != nil {
			t.Errorf("in the history: %t: %.900v", inHistory, err)
		}
	}
}
