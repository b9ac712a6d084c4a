package host

import (
	"testing"
	"time"
)

// absences has the daemon down for long, and trackers that meet trouble as they make up for that.
func (w *world) absences() {
	w.crowded = w.one(2)
	w.tell("crowded:", w.crowded)
	w.startDaemon()
	for range 6 {
		w.pass(w.upTo(6 * time.Second))
		w.settle()
		w.tell("the daemon dies")
		w.tracker, w.quiet = nil, w.one(2)
		w.pass(w.upTo(40 * time.Second))
		w.quiet = false
		switch w.random.IntN(3) {
		case 0: // it has yet to fill its table of sandboxes
			w.startDaemon()
			w.tell("Alive says no")
			w.renew(func(Name) bool { return false })
			w.send(w.random)
		case 1:
			w.appends = 2 + w.random.IntN(12)
			w.startDaemon()
			w.tell("it is killed as it catches up")
			w.appends = 0
			w.startDaemon()
		case 2:
			w.appends = 2 + w.random.IntN(30)
			w.reboot()
			w.tell("it is killed as it catches up")
			w.appends = 0
			w.startDaemon()
			w.absence(func() {})
		}
	}
}

func TestATrackerBillsItsAbsences(t *testing.T) { runSeeds(t, (*world).absences) }

// longOutage has a change of each sandbox grow too old for the journal while it waits in the tracker.
func (w *world) longOutage() {
	w.maxLate = 2 * time.Minute
	w.restartJournal()
	w.startWith(12 * time.Second)
	w.pass(w.upTo(20 * time.Second))
	w.settle()
	w.tell("the journal fails")
	w.failing, w.refusing, w.quiet = true, true, true
	for _, l := range w.lives {
		w.change(l, w.one(2) && l.size != 0)
		if l.sendAt = w.now; l.size != 0 { // the time up to the first renew that is not too old is lost
			l.unproven += (6 * time.Second).Microseconds()
			l.overpaid += (6 * time.Second).Microseconds()
		}
	}
	for end := w.now.Add(w.maxLate + time.Second); w.now < end; {
		w.pass(worldTick)
	}
	w.failing, w.refusing = false, false
	w.settle()
	w.pass(20 * time.Second)
}

func TestAChangeThatGrowsTooOldInTheQueueTakesEffect(t *testing.T) { runSeeds(t, (*world).longOutage) }

func TestASandboxIsRenewedThoughAThirdOfItsLeaseIsPastMaxLate(t *testing.T) {
	for _, lease := range []time.Duration{29 * time.Minute, 31 * time.Minute, 3 * time.Hour} {
		w, l := quietWorld(t)
		w.maxLate = 10 * time.Minute
		w.restartJournal()
		w.startWith(lease)
		w.change(l, false)
		wait := func(d time.Duration) {
			for end := w.now.Add(d); w.now < end; w.advance(time.Minute) {
				w.pass(worldTick)
			}
		}
		wait(2 * lease)
		w.tracker = nil
		wait(lease / 2)
		w.startWith(lease)
		wait(2 * lease)
		w.change(l, true)
		w.pass(6 * time.Second)
		if err := l.misbilled(w.events(l.Name)); err != nil {
			t.Errorf("with a lease of %v, %v", lease, err)
		}
	}
}
