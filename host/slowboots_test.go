package host

import (
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// betweenBoots is how long a tracker runs in the first of two slow boots.
const betweenBoots = 4 * time.Second

// hearsAfterTwoSlowBoots has a sandbox change 8 s after its journal has stopped. The next two boots are slow and cut off,
// and only the second's tracker has the change, in its history.
func hearsAfterTwoSlowBoots(t *testing.T, step Step) (*world, *life) {
	w, l := overtakenWorld(t)
	w.journal.NoteAlive(w.clocks())
	testkit.Check(t, w.journal.Close())
	if step == Meter { // which is no evidence that the sandbox ran on
		l.account(w.now)
		l.since = w.now.Add(8 * time.Second)
	}
	w.now = w.now.Add(8 * time.Second)
	late := Change{Name: l.Name, Step: step, At: w.wall().Std(), Size: Size{VCPUMilli: l.size}}
	l.account(w.now)
	w.now, w.cutOff, w.wrong, w.bootsWrong = w.now.Add(time.Minute), true, -time.Hour, -time.Hour
	w.booted = w.now.Add(-bootTime)
	w.open()
	w.advance(0)
	l.since = w.now
	w.startWith(3 * time.Second)
	if w.pass(betweenBoots); step.Stops() {
		l.size = 0
	}
	l.account(w.now)
	w.powerCycle(time.Minute)
	l.history, l.since = append(l.history, late), w.now
	w.startWith(3 * time.Second)
	w.pass(2 * time.Second)
	w.cutOff, w.wrong = false, 0
	w.pass(2 * time.Second)
	return w, l
}

func TestALateChangeAfterTwoSlowBootsIsNotRenewedFromBeforeItsSandboxBegan(t *testing.T) {
	for _, step := range []Step{End, Hibernate, Resize, Meter} {
		w, l := hearsAfterTwoSlowBoots(t, step)
		wrong := w.end(l)
		events := w.events(l.Name)
		if slices.ContainsFunc(events, func(e naive.Event) bool { return e.Place() < events[0].Place() }) {
			t.Errorf("%s: an event is placed before the claim", step)
		}
		if off := time.Duration(billOf(events).running-l.ran.running) * time.Microsecond; off.Abs() > betweenBoots {
			t.Errorf("%s: %.300v", step, wrong)
		}
	}
}

func TestALateStopAfterTwoSlowBootsIsChargedToItsOwnTime(t *testing.T) {
	w, l := hearsAfterTwoSlowBoots(t, End)
	testkit.Check(t, w.end(l))
}
