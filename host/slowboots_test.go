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
func hearsAfterTwoSlowBoots(t *testing.T, script *transcript, step Step) (*world, *life) {
	w, l := overtakenWorld(t, script)
	w.journal.NoteAlive(w.clocks())
	testkit.Check(t, w.journal.Close())
	w.now = w.now.Add(8 * time.Second)
	late := Change{Name: l.Name, Step: step, At: w.wall().Std(), Size: Size{VCPUMilli: l.size}}
	l.account(w.now)
	w.now, w.cutOff, w.wrong, w.bootsWrong = w.now.Add(time.Minute), true, -time.Hour, -time.Hour
	w.booted = w.now.Add(-bootTime)
	w.open()
	w.advance(0)
	l.since = w.now
	w.startWith(3 * time.Second)
	if w.pass(betweenBoots); step.stops() {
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
	var script transcript
	for _, step := range []Step{End, Hibernate, Resize, Meter} {
		w, l := hearsAfterTwoSlowBoots(t, &script, step)
		wrong := w.end(l)
		events := w.events(l.Name)
		if slices.ContainsFunc(events, func(e naive.Event) bool { return e.Place() < events[0].Place() }) {
			t.Errorf("%s: an event is placed before the claim", step)
		}
		if off := time.Duration(billOf(events).running-l.ran.running) * time.Microsecond; off.Abs() > betweenBoots {
			t.Errorf("%s: %.300v", step, wrong)
		}
	}
	script.replayInPython(t)
}

func TestALateStopAfterTwoSlowBootsIsChargedToItsOwnTime(t *testing.T) {
	w, l := hearsAfterTwoSlowBoots(t, nil, End)
	testkit.KnownBug(t, 437, w.end(l))
}
