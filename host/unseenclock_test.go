package host

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The tracker sees the wrong clock, and the journal does not. The start has no uptime, and is recorded 3 s late.
func TestBug745ALateChangeByAClockThatOnlyTheTrackerSawIsBilledFromItsTrueTime(t *testing.T) {
	for _, wrong := range []time.Duration{-time.Hour, -30 * time.Second, 30 * time.Second, time.Hour} {
		w, l := quietWorld(t)
		w.pass(time.Minute)
		w.failing, w.refusing, w.wrong = true, true, wrong
		w.pass(2 * time.Second)
		w.change(l, false)
		l.sendAt = w.now.Add(3 * time.Second)
		w.pass(5 * time.Second)
		w.failing, w.refusing, w.wrong = false, false, 0
		w.pass(5 * time.Second)
		w.change(l, true)
		w.pass(6 * time.Second)
		if err := l.misbilled(w.events(l.Name)); err != nil {
			t.Errorf("with a clock that is off by %v, %v", wrong, err)
		}
		if wrong == -30*time.Second && !isListed(w.events(l.Name)) {
			t.Error("the right clock showed the start's time too, and the start has no mark")
		}
	}
}

// A sandbox starts just before the clock steps forward. The journal may look at the clock in between, and the daemon may record
// the start before or after the step. Only the moment between the journal's two looks around the step may be free.
func TestBug746ASandboxThatStartsJustBeforeAStepForwardIsBilledAfterIt(t *testing.T) {
	for variant := range 16 {
		stamps, looks, trackerFirst, wasWrong := variant&1 != 0, variant&2 != 0, variant&4 != 0, variant&8 != 0
		for _, delay := range []time.Duration{-1, 0, 300 * time.Millisecond, 2 * time.Second} {
			t.Run(fmt.Sprint(stamps, looks, trackerFirst, wasWrong, delay), func(t *testing.T) {
				w, l := quietWorld(t)
				w.stamps = stamps
				w.startWith(15 * time.Second)
				if w.pass(10 * time.Second); wasWrong {
					w.wrong = -30 * time.Second
					w.pass(10 * time.Second)
				}
				w.now = w.now.Add(20 * time.Millisecond)
				w.change(l, false)
				if l.sendAt = w.now.Add(delay); delay < 0 { // the tracker has the start, and has yet to save it
					w.record(l.unsent[0])
					l.unsent = nil
				}
				if looks {
					w.advance(20 * time.Millisecond)
				}
				w.now, w.wrong = w.now.Add(20*time.Millisecond), w.wrong+30*time.Second
				if trackerFirst {
					w.observe()
				}
				w.pass(10 * time.Second)
				w.change(l, true)
				w.pass(6 * time.Second)
				events := w.events(l.Name)
				if off := time.Duration(billOf(events).running-l.ran.running) * time.Microsecond; off.Abs() > 2*worldTick {
					t.Errorf("the bill is off by %v\n%s", off, describe(events))
				}
			})
		}
	}
}

func TestBug746AChangeByAClockThatSteppedWhileTheDaemonWasDownIsBilledRightlyOrListed(t *testing.T) {
	testkit.Slow(t)
	runSeeds(t, func(w *world) {
		w.mayList = true
		w.stepsWhileDown()
	})
}

// The later of two readings contradicts the sandbox's next change by under a second.
func TestBug746TheOrderOfAHistoryRulesOutAReadingThatIsOnlyJustTooLate(t *testing.T) {
	runWorld(t, 547, (*world).stepsWhileDown)
}

func (w *world) stepsWhileDown() {
	w.smallSteps = true
	for range 3 {
		w.pass(w.upTo(40 * time.Second))
		w.settle()
		w.tracker, w.wrong = nil, w.wrongClock()
		w.tell("the daemon dies, and the clock is off by", w.wrong)
		w.pass(w.upTo(15 * time.Second))
		if w.one(2) {
			w.startDaemon()
		}
		w.tell("the clock is right")
		w.wrong = 0
		w.pass(w.upTo(40 * time.Second))
		w.startDaemon()
	}
}

func isListed(events []naive.Event) bool {
	return slices.ContainsFunc(events, func(e naive.Event) bool { return e.Guessed })
}
