package host

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// lateAcrossReboots has a daemon that hears of a sandbox's changes only after the machine has rebooted, perhaps
// with a wrong clock or cut off, and after a tracker or two have taken the sandbox up as it was.
func (w *world) lateAcrossReboots() {
	w.quiet, w.trusting = true, true
	for _, l := range w.lives {
		if w.one(2) {
			w.change(l, false)
			w.pass(6 * time.Second)
		}
		var unheard []Change
		for range 1 + w.random.IntN(3) {
			w.pass(1100*time.Millisecond + w.upTo(4*time.Second))
			w.change(l, false)
			unheard = append(unheard, l.unsent...)
			l.history, l.unsent = l.history[:len(l.history)-len(l.unsent)], nil
		}
		w.pass(w.upTo(4 * time.Second))
		if w.cutOff = w.one(2); w.one(3) {
			w.bootsWrong = time.Hour + w.upTo(time.Minute)
		}
		w.tell("the next boot is off by", w.bootsWrong, "and cut off:", w.cutOff)
		w.cutPower(15*time.Second + w.upTo(time.Minute))
		if w.pass(w.upTo(4 * time.Second)); w.one(3) && l.size == 0 {
			w.startDaemon()
		}
		if w.one(2) {
			w.tell("the host is back")
			w.cutOff, w.wrong = false, 0
			w.pass(w.upTo(3 * time.Second))
		}
		l.history, l.unsent, l.sendAt = append(l.history, unheard...), unheard, w.now
		w.pass(3 * time.Second)
		w.cutOff, w.wrong, w.bootsWrong = false, 0, 0
		w.pass(2 * time.Second)
	}
	w.quiet, w.trusting = false, false
}

func TestATrackerBillsChangesThatItHearsOfAfterAReboot(t *testing.T) {
	runSeeds(t, (*world).lateAcrossReboots)
}

// The wall clock and the boot-time clock are never read at quite the same moment.
func TestALateStopTakesBackRenewsByAnUncheckedClockThatWavers(t *testing.T) {
	w, l := quietWorld(t)
	w.trusting, w.cutOff = true, true
	w.powerCycle(time.Minute)
	w.startWith(3 * time.Second)
	w.change(l, false)
	w.pass(2500 * time.Millisecond)
	stop := w.unheard(l, 8*time.Second)
	w.wrong = -7 * time.Microsecond
	w.startWith(3 * time.Second)
	w.record(stop)
	w.pass(time.Second)
	w.cutOff = false
	testkit.Check(t, w.end(l))
}

func TestAStopJustBeforeAPowerCutIsChargedToItsOwnTimeThoughItIsRecordedAfterwards(t *testing.T) {
	for variant := range 4 {
		cutOff, restarts := variant&1 != 0, variant&2 != 0
		w, l := overtakenWorld(t)
		w.journal.NoteAlive(w.clocks())
		testkit.Check(t, w.journal.Close())
		w.now = w.now.Add(700 * time.Millisecond) // of which the journal has no sign
		stop := w.unheard(l, 0)
		w.now, w.cutOff = w.now.Add(time.Minute), cutOff
		w.booted = w.now.Add(-bootTime)
		w.open()
		w.advance(0)
		w.startWith(3 * time.Second)
		if w.pass(4 * time.Second); restarts {
			l.history = append(l.history, stop)
			w.startWith(3 * time.Second)
		} else {
			w.record(stop)
		}
		w.pass(time.Second)
		w.cutOff = false
		if err := w.end(l); err != nil {
			t.Errorf("cut off: %t, restarts: %t; %v", cutOff, restarts, err)
		}
	}
}
