package host

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// outlivedJournals has sandboxes that run on after their journal has stopped, until the machine goes down. The daemon hears of
// their changes from that time only after a tracker has taken them up.
func (w *world) outlivedJournals() { w.outliveJournals(func() {}) }

// outlivedJournalsAndReboots has the machine reboot again before the daemon hears of them.
func (w *world) outlivedJournalsAndReboots() {
	w.outliveJournals(func() {
		for range 1 + w.random.IntN(2) {
			if w.wrong != 0 { // the cell is needed to date a boot by a wrong clock
				w.cutOff, w.wrong = false, 0
			}
			w.pass(1100*time.Millisecond + w.upTo(3*time.Second))
			w.cutOff = w.one(2)
			w.tell("the next boot is cut off:", w.cutOff)
			w.cutPower(15*time.Second + w.upTo(time.Minute))
		}
	})
}

func (w *world) outliveJournals(meanwhile func()) {
	w.quiet, w.trusting = true, true
	for _, l := range w.lives {
		w.change(l, false)
		w.pass(1100*time.Millisecond + w.upTo(4*time.Second))
		w.journal.NoteAlive(w.clocks())
		testkit.Check(w.t, w.journal.Close())
		w.tell("the journal stops")
		down := w.now
		for range 1 + w.random.IntN(4) {
			w.now = w.now.Add(1100*time.Millisecond + w.upTo(15*time.Second))
			w.change(l, false)
		}
		unheard := l.unsent
		l.history, l.unsent = l.history[:len(l.history)-len(unheard)], nil
		l.outlive(down, w.now)
		w.now, w.cutOff = w.now.Add(30*time.Second+w.upTo(time.Minute)), w.one(2)
		if w.one(4) {
			w.wrong = time.Hour + w.upTo(time.Minute)
		}
		w.tell("the machine is back, off by", w.wrong, "and cut off:", w.cutOff)
		w.booted = w.now.Add(-bootTime)
		l.restore(w.now)
		w.open()
		w.advance(0)
		w.startDaemon()
		if w.pass(w.upTo(4 * time.Second)); w.one(2) {
			w.tell("the host is back")
			w.cutOff, w.wrong = false, 0
			w.pass(w.upTo(3 * time.Second))
		}
		meanwhile()
		for _, c := range unheard {
			if l.history = append(l.history, c); w.one(5) {
				w.startDaemon()
			} else {
				w.tell("it hears of a", c.Step)
				w.record(c)
			}
			if w.one(2) {
				w.pass(w.upTo(3 * time.Second))
			}
		}
		w.pass(3 * time.Second)
		w.cutOff, w.wrong = false, 0
		if w.pass(2 * time.Second); l.size != 0 {
			w.change(l, true)
		}
		w.pass(6 * time.Second)
	}
	w.quiet, w.trusting = false, false
}

func TestATrackerBillsLateChangesFromAfterItsJournalStopped(t *testing.T) {
	runSeeds(t, (*world).outlivedJournals)
}

func TestATrackerBillsSuchChangesThoughItHearsOfThemAfterMoreReboots(t *testing.T) {
	runSeeds(t, (*world).outlivedJournalsAndReboots)
}

func TestADaemonThatDiesWhileItSavesALateMeterBillsNoOutage(t *testing.T) {
	for appends := 1; appends < 8; appends++ {
		w, l := overtakenWorld(t)
		w.journal.NoteAlive(w.clocks())
		testkit.Check(t, w.journal.Close())
		l.account(w.now) // a meter is no evidence that the sandbox ran on
		w.now = w.now.Add(2500 * time.Millisecond)
		meter := w.metered(Change{Name: l.Name, Step: Meter, At: w.wall().Std()}, 1)
		l.ran.egress++
		w.now = w.now.Add(time.Minute)
		w.booted, l.since = w.now.Add(-bootTime), w.now
		w.open()
		w.advance(0)
		w.startWith(3 * time.Second)
		w.pass(2 * time.Second)
		l.history = append(l.history, meter)
		w.record(meter)
		w.appends = appends
		w.send(w.random)
		w.appends = 0
		w.startWith(3 * time.Second)
		if err := w.end(l); err != nil {
			t.Errorf("after %d appends: %v", appends-1, err)
		}
	}
}

func TestARunThatOutlivedItsJournalIsBilledThoughItsStopIsHeardOfAfterTwoReboots(t *testing.T) {
	misbilled := func(rebootsAgain bool) error {
		w, l := overtakenWorld(t)
		w.journal.NoteAlive(w.clocks())
		testkit.Check(t, w.journal.Close())
		w.now = w.now.Add(8 * time.Second)
		stop := w.unheard(l, 0)
		w.now = w.now.Add(time.Minute)
		w.booted = w.now.Add(-bootTime)
		w.open()
		w.advance(0)
		w.startWith(3 * time.Second)
		if w.pass(3 * time.Second); rebootsAgain {
			w.powerCycle(time.Minute)
			w.startWith(3 * time.Second)
			w.pass(time.Second)
		}
		w.record(stop)
		return w.end(l)
	}
	testkit.Check(t, misbilled(false))
	testkit.Check(t, misbilled(true))
}

func TestAChangeFromAfterItsJournalStoppedIsBilledThoughNoTrackerRanInTheNextBoot(t *testing.T) {
	for _, step := range []Step{End, Meter} {
		w, l := overtakenWorld(t)
		w.journal.NoteAlive(w.clocks())
		testkit.Check(t, w.journal.Close())
		down := w.now
		w.now = w.now.Add(8 * time.Second)
		l.history = append(l.history, Change{Name: l.Name, Step: step, At: w.wall().Std()})
		if l.account(w.now); step == End {
			l.size = 0
		}
		l.outlive(down, w.now)
		w.now = w.now.Add(time.Minute)
		w.booted = w.now.Add(-bootTime)
		w.open()
		w.advance(time.Second)
		w.powerCycle(time.Minute)
		l.since = w.now
		w.startWith(3 * time.Second)
		testkit.Check(t, w.end(l))
	}
}

// Nothing says that it ran in the boot between, and it did not.
func TestALateTakeFromBeforeTwoRebootsIsRenewedThroughNeitherOutage(t *testing.T) {
	for _, inHistory := range []bool{false, true} {
		w, l := quietWorld(t)
		take := w.unheard(l, 5*time.Second)
		l.account(w.now)
		w.powerCycle(time.Minute)
		w.advance(time.Second)
		w.powerCycle(time.Minute)
		if l.restore(w.now); inHistory {
			l.history = append(l.history, take)
		}
		if w.startWith(3 * time.Second); !inHistory {
			w.record(take)
		}
		testkit.Check(t, w.end(l))
	}
}
