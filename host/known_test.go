package host

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// quietWorld has one sandbox, to which nothing happens unless the test says so.
func quietWorld(t *testing.T, script *transcript) (*world, *life) {
	l := &life{Name: Name{Tenant: "t", Sandbox: "a"}}
	w := &world{machine: newMachine(t, script), random: rand.New(rand.NewPCG(0, 1)), lives: []*life{l}}
	w.quiet = true
	w.startWith(3 * time.Second)
	return w, l
}

func (l *life) misbilled(events []naive.Event) error {
	if got := billOf(events); got.running != l.ran.running {
		return fmt.Errorf("%d µs are billed as %d", l.ran.running, got.running)
	}
	return nil
}

func TestAStartByAVerySlowClockThatTheJournalNeverSawIsBilledFromWhenItRan(t *testing.T) {
	w, l := quietWorld(t, nil)
	w.advance(4 * 24 * time.Hour)
	other := Name{Tenant: "t", Sandbox: "other"} // whose events show that the daemon was up a moment ago
	w.record(Change{Name: other, Step: Start, At: w.wall().Std(), Size: Size{VCPUMilli: 1}})
	w.pass(2 * time.Second)
	w.record(Change{Name: other, Step: End, At: w.wall().Std()})
	w.pass(time.Second)
	w.tracker, w.wrong = nil, -72*time.Hour
	w.change(l, false)
	w.wrong = 0
	w.pass(5 * time.Second)
	w.startWith(12 * time.Second)
	w.change(l, true)
	w.pass(6 * time.Second)
	var wrong error
	if got := billOf(w.events(l.Name)); got.running > l.ran.running+time.Minute.Microseconds() {
		wrong = l.misbilled(w.events(l.Name))
	}
	testkit.Check(t, wrong)
}

func TestAnImageThatIsCutOffTakesBackNothingThatItsOriginalLanded(t *testing.T) {
	untilTheImage := func() (*world, *life) {
		w, l := quietWorld(t, nil)
		w.change(l, false)
		w.pass(2500 * time.Millisecond)
		return w, l
	}
	original, l := untilTheImage()
	original.pass(10 * time.Second)
	original.change(l, true)
	original.pass(6 * time.Second)
	events := original.events(l.Name)
	testkit.Check(t, l.misbilled(events))

	image, forgotten := untilTheImage()
	shared := len(image.events(l.Name))
	image.cutOff, forgotten.history = true, nil
	image.powerCycle(time.Minute)
	image.startWith(3 * time.Second)
	image.cutOff = false
	image.advance(time.Second)
	for _, e := range image.events(l.Name)[shared:] {
		e.Epoch++
		events = append(events, e)
	}
	testkit.KnownBug(t, 161, l.misbilled(events))
}

func TestAnAbsenceIsBilledThoughAnUncheckedClockStepsBackInIt(t *testing.T) {
	run := func(step time.Duration) error {
		w, l := quietWorld(t, nil)
		w.cutOff = true
		w.powerCycle(10 * time.Minute)
		w.startWith(3 * time.Second)
		w.pass(time.Minute)
		w.change(l, false)
		w.pass(5 * time.Second)
		w.tracker = nil
		w.pass(30 * time.Second)
		w.wrong = step
		w.pass(5 * time.Second)
		w.startWith(3 * time.Second)
		w.pass(30 * time.Second)
		w.change(l, true)
		w.pass(6 * time.Second)
		w.cutOff = false
		w.pass(time.Second)
		return l.misbilled(w.events(l.Name))
	}
	testkit.Check(t, run(0))
	testkit.Check(t, run(-20*time.Second))
}

func TestADroppedSandboxIsWokenThoughATrackerDiedBetweenARebootsReapsAndWakes(t *testing.T) {
	run := func(appends int) error {
		w, l := quietWorld(t, nil)
		w.crowded = true
		w.change(l, false)
		w.pass(5 * time.Second)
		l.account(w.now)
		w.tracker = nil
		w.powerCycle(time.Minute)
		other := &life{Name: Name{Tenant: "t", Sandbox: "b"}}
		w.lives = append(w.lives, other)
		w.change(other, false)
		w.pass(30 * time.Second)
		l.since, w.appends = w.now, appends // it is charged from the daemon's return
		w.startWith(3 * time.Second)
		w.appends = 0
		w.startWith(3 * time.Second)
		w.pass(5 * time.Second)
		w.change(l, true)
		w.pass(6 * time.Second)
		if billOf(w.events(l.Name)).running > l.ran.running+(3*time.Second).Microseconds() {
			return l.misbilled(w.events(l.Name))
		}
		return nil
	}
	testkit.Check(t, run(0))
	var wrong error
	for appends := 2; appends < 30 && wrong == nil; appends++ {
		wrong = run(appends)
	}
	testkit.Check(t, wrong)
}
