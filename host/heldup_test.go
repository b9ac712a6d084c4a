package host

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// happen returns a change of the present time, which the daemon has yet to hear of.
func (w *world) happen(l *life, step Step, size int64) Change {
	c := Change{Name: l.Name, Step: step, At: w.wall().Std(), Size: Size{VCPUMilli: size}}
	if l.account(w.now); step == Meter {
		c = w.metered(c, 1)
		l.ran.egress++
	} else {
		l.size = size
	}
	return c
}

func TestALateChangeMendsItsRenewsHoweverManyLateMetersGoBeforeIt(t *testing.T) {
	for step, size := range map[Step]int64{End: 0, Resize: 77} {
		for _, inHistory := range []bool{false, true} {
			w, l := overtakenWorld(t)
			var late []Change
			for range 300 {
				late = append(late, w.happen(l, Meter, 0))
				w.pass(worldTick)
			}
			late = append(late, w.happen(l, step, size))
			if w.pass(10 * time.Second); inHistory {
				l.history, late = append(l.history, late...), nil
				w.startWith(3 * time.Second)
			}
			for _, c := range late {
				w.record(c)
			}
			if err := w.end(l); err != nil {
				t.Errorf("%s, in the history: %t: %.100v", step, inHistory, err)
			}
		}
	}
}

func TestALateStopTakesBackTheRenewsThatFollowMetersWhichOvertookIt(t *testing.T) {
	for _, c := range []struct {
		meters int
		given  string
	}{{1, "recorded"}, {300, "recorded"}, {3, "last"}, {300, "last"}, {3, "in its place"}} {
		w, l := overtakenWorld(t)
		stop := w.happen(l, End, 0)
		w.pass(1500 * time.Millisecond)
		var meters []Change
		for range c.meters {
			meters = append(meters, w.happen(l, Meter, 0))
			w.record(meters[len(meters)-1])
			w.pass(worldTick)
		}
		switch w.pass(10 * time.Second); c.given {
		case "recorded":
			w.record(stop)
		case "last":
			l.history = append(append(l.history, meters...), stop)
			w.startWith(3 * time.Second)
		default:
			l.history = append(append(l.history, stop), meters...)
			w.startWith(3 * time.Second)
		}
		if err := w.end(l); err != nil {
			t.Errorf("%v: %.100v", c, err)
		}
	}
}

func TestAStopFromOverADayAgoTakesBackItsRenewsIfTheJournalTakesIt(t *testing.T) {
	w, l := quietWorld(t)
	w.maxLate, w.trusting = 72*time.Hour, true
	w.restartJournal()
	w.startWith(3 * time.Hour)
	w.record(w.happen(l, Start, 1))
	pass := func(hours int) {
		for range hours {
			w.advance(time.Hour - time.Minute)
			w.pass(worldTick)
		}
	}
	w.pass(worldTick)
	pass(3)
	stop := w.happen(l, End, 0)
	pass(30)
	w.record(stop)
	testkit.Check(t, w.end(l))
}

func TestALateResizeOfASandboxThatTheListHadDroppedIsRepaired(t *testing.T) {
	w, l := overtakenWorld(t)
	resize := w.happen(l, Resize, 77)
	w.pass(20 * time.Second)
	w.relisted = event.TimeOf(resize.At)
	w.record(resize)
	w.pass(worldTick)
	w.relisted = 0
	testkit.Check(t, w.end(l))
}

// The tracker wakes the sandbox at its own start, and only then hears that it had stopped, and woken since the boot.
func TestALateTakeFromBetweenABootAndItsTrackersWakeIsRenewedUpToThat(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w, l := overtakenWorld(t)
		late := []Change{w.happen(l, Hibernate, 0)}
		w.tracker = nil
		w.powerCycle(time.Minute)
		late = append(late, w.happen(l, Wake, 5))
		w.pass(20 * time.Second)
		w.startWith(3 * time.Second)
		if w.pass(2 * time.Second); restarts {
			l.history, late = append(l.history, late...), nil
			w.startWith(3 * time.Second)
		}
		for _, c := range late {
			w.record(c)
		}
		testkit.Check(t, w.end(l))
	}
}

func TestAStopJustBeforeAQuickRebootIsBilledThoughTheHostIsCutOff(t *testing.T) {
	for _, inHistory := range []bool{false, true} {
		w, l := overtakenWorld(t)
		w.journal.NoteAlive(w.clocks())
		testkit.Check(t, w.journal.Close())
		w.now = w.now.Add(20 * time.Second)
		stop := w.happen(l, End, 0)
		w.booted, w.now, w.cutOff = w.now.Add(2*time.Second), w.now.Add(3*time.Second), true
		w.open()
		if w.advance(0); inHistory {
			l.history = append(l.history, stop)
		}
		if w.startWith(3 * time.Second); !inHistory {
			w.record(stop)
		}
		w.pass(2 * time.Second)
		w.cutOff = false
		testkit.Check(t, w.end(l))
	}
}
