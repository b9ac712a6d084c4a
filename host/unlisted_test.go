package host

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestADroppedSandboxIsWokenThoughATrackerDiedBetweenARebootsReapsAndWakes(t *testing.T) {
	run := func(appends int) error {
		w, l := quietWorld(t)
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

// crowdedReboots has the runtime start sandboxes after a boot and before the daemon, whose tracker is killed as it catches up.
func (w *world) crowdedReboots() {
	w.crowded = true
	w.startDaemon()
	for range 4 {
		w.pass(w.upTo(6 * time.Second))
		w.settle()
		w.tell("the power is cut")
		var old []*life
		for _, l := range w.lives {
			if l.account(w.now); l.size != 0 {
				old = append(old, l)
			}
		}
		w.tracker, w.quiet = nil, true
		w.powerCycle(time.Minute)
		for _, l := range w.lives {
			if w.pass(w.upTo(10 * time.Second)); l.size == 0 {
				w.change(l, false)
			}
		}
		w.pass(2*time.Second + w.upTo(20*time.Second))
		for _, l := range old {
			l.since, l.idle = w.now, w.now.Add(1100*time.Millisecond)
		}
		for range 2 {
			w.appends = 2 + w.random.IntN(30)
			w.startDaemon()
			w.tell("it is killed as it catches up")
		}
		w.appends = 0
		w.startDaemon()
		w.quiet = false
		w.absence(func() {})
	}
}

func TestATrackerBillsACrowdThroughReboots(t *testing.T) {
	testkit.Slow(t)
	runSeeds(t, (*world).crowdedReboots)
}

// Nothing says when in the daemon's absence the sandbox started, so it is charged from the daemon's return.
func TestAStartByAVerySlowClockThatTheJournalNeverSawIsNotBilledBeforeItRan(t *testing.T) {
	for _, absence := range []time.Duration{time.Second, 10 * time.Hour, 25 * time.Hour} {
		for _, otherRuns := range []bool{false, true} {
			w, l := quietWorld(t)
			w.advance(4 * 24 * time.Hour)
			other := Name{Tenant: "t", Sandbox: "other"} // whose events show that the daemon was up
			w.record(Change{Name: other, Step: Start, At: w.wall().Std(), Size: Size{VCPUMilli: 1}})
			if w.pass(2 * time.Second); !otherRuns {
				w.record(Change{Name: other, Step: End, At: w.wall().Std()})
			}
			w.pass(worldTick)
			w.tracker = nil
			w.advance(absence)
			w.restartJournal()
			w.wrong = -72 * time.Hour
			w.change(l, false)
			w.wrong = 0
			w.pass(5 * time.Second)
			l.since = w.now
			w.startWith(12 * time.Second)
			w.pass(20 * time.Second)
			w.change(l, true)
			w.pass(6 * time.Second)
			if err := l.misbilled(w.events(l.Name)); err != nil {
				t.Errorf("absent for %v, and another runs: %t; %v", absence, otherRuns, err)
			}
		}
	}
}

// One's renews must not be taken to show that the other's start was misdated.
func TestSandboxesThatAreTooOldForANewJournalAreRenewedThoughATrackerIsKilled(t *testing.T) {
	for appends := 2; appends < 20; appends += 3 {
		w, l := quietWorld(t)
		w.tracker, w.maxLate = nil, 10*time.Minute
		w.restartJournal()
		w.lives = append(w.lives, &life{Name: Name{Tenant: "t", Sandbox: "b"}})
		w.change(l, false)
		w.change(w.lives[1], false)
		w.advance(time.Hour)
		w.appends = appends
		w.startWith(12 * time.Second)
		w.appends = 0
		w.startWith(12 * time.Second)
		for _, l := range w.lives {
			w.change(l, true)
			w.pass(6 * time.Second)
			if got := time.Duration(billOf(w.events(l.Name)).running) * time.Microsecond; got < w.maxLate-12*time.Second {
				t.Errorf("after %d appends, %s is billed %v", appends, l.Sandbox, got)
			}
		}
	}
}
