package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// unheard makes a sandbox stop, or run again, and lets it be renewed for a while. It returns the change, which the daemon has yet to hear of.
func (w *world) unheard(l *life, d time.Duration) Change {
	w.change(l, l.size != 0)
	c := l.unsent[0]
	l.history, l.unsent = l.history[:len(l.history)-1], nil
	w.pass(d)
	return c
}

func overtakenWorld(t *testing.T) (*world, *life) {
	w, l := quietWorld(t)
	w.trusting = true
	w.change(l, false)
	w.pass(2500 * time.Millisecond)
	return w, l
}

// end stops a sandbox that runs, and compares its bill with what ran.
func (w *world) end(l *life) error {
	if w.quiet = true; l.size != 0 {
		w.pass(2 * time.Second)
		w.change(l, true)
	}
	w.trusting = false
	w.pass(6 * time.Second)
	if events := w.events(l.Name); billOf(events) != l.ran {
		return fmt.Errorf("%+v is billed as %+v: %s", l.ran, billOf(events), describe(events))
	}
	return nil
}

func TestATakeIsRepairedHoweverLongAfterItsStopItIsHeardOf(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w, l := overtakenWorld(t)
		stop, take := w.unheard(l, 4*time.Second), w.unheard(l, 4*time.Second)
		w.record(stop)
		if w.pass(time.Second); restarts {
			w.track(3*time.Second, nil)
		}
		w.pass(longWait + time.Second)
		w.record(take)
		testkit.Check(t, w.end(l))
	}
}

func TestALateTakeIsRepairedAfterARebootWhoseClockIsUnchecked(t *testing.T) {
	w, l := overtakenWorld(t)
	stop, take := w.unheard(l, 4*time.Second), w.unheard(l, 4*time.Second)
	w.record(stop)
	w.pass(time.Second)
	l.account(w.now)
	w.cutOff = true
	w.powerCycle(time.Minute)
	l.since, l.history = w.now, []Change{take}
	w.startWith(3 * time.Second)
	w.cutOff = false
	testkit.Check(t, w.end(l))
}

func TestWithOnlyAListALateStopIsMadeGoodThoughATrackerIsKilled(t *testing.T) {
	for appends := 2; appends < 10; appends++ {
		w, l := overtakenWorld(t)
		l.history = append(l.history, w.unheard(l, 6*time.Second), w.unheard(l, 4*time.Second))
		w.plain, w.appends = true, appends
		w.startWith(3 * time.Second)
		w.appends = 0
		w.startWith(3 * time.Second)
		if err := w.end(l); err != nil {
			t.Errorf("after %d appends, %v", appends-1, err)
		}
	}
}

func TestALateStopTakesBackRenewsFromBeforeAChangeOfLease(t *testing.T) {
	w, l := overtakenWorld(t)
	stop := w.unheard(l, 10*time.Second)
	w.startWith(4 * time.Second)
	w.pass(5 * time.Second)
	l.history = append(l.history, stop)
	w.startWith(4 * time.Second)
	testkit.Check(t, w.end(l))
}

func TestALateStopTakesBackTheRenewsOfASandboxThatTheListHasDropped(t *testing.T) {
	w, l := overtakenWorld(t)
	l.history = append(l.history, w.unheard(l, 10*time.Second))
	other := &life{Name: Name{Tenant: "t", Sandbox: "b"}}
	w.lives, w.crowded = append(w.lives, other), true
	w.change(other, false)
	w.pass(worldTick)
	w.startWith(3 * time.Second)
	testkit.Check(t, w.end(l))
}

func TestWithOnlyAListADroppedSandboxIsBilledThroughAnAbsenceAfterAReboot(t *testing.T) {
	w, l := absenceAfterAReboot(t, false)
	testkit.Check(t, w.end(l))
}

func TestADroppedSandboxThatLeftNoTraceIsBilledThroughAnAbsenceAfterAReboot(t *testing.T) {
	w, l := absenceAfterAReboot(t, true)
	testkit.Check(t, w.end(l))
}

func absenceAfterAReboot(t *testing.T, traceless bool) (*world, *life) {
	w, l := overtakenWorld(t)
	w.cutPower(time.Minute)
	w.pass(5 * time.Second)
	other := &life{Name: Name{Tenant: "t", Sandbox: "b"}}
	w.lives = append(w.lives, other)
	w.change(other, false)
	w.pass(worldTick)
	w.tracker, w.crowded, w.plain = nil, true, traceless
	w.pass(time.Minute)
	w.startWith(3 * time.Second)
	return w, l
}

func TestALateChangeByAWrongClockThatOnlyAnEarlierTrackerSawIsChargedFromItsOwnTime(t *testing.T) {
	for _, wrong := range []time.Duration{-72 * time.Hour, -time.Hour, time.Hour} {
		w, l := overtakenWorld(t)
		w.wrong = wrong
		w.pass(2 * time.Second)
		changes := []Change{w.unheard(l, 4*time.Second), w.unheard(l, 4*time.Second)}
		w.wrong = 0
		w.pass(3 * time.Second)
		w.startWith(3 * time.Second)
		for _, c := range changes {
			w.record(c)
		}
		if err := w.end(l); err != nil {
			t.Errorf("off by %v: %v", wrong, err)
		}
	}
}

func TestWithOnlyAListALateStopByAnEarlierWrongClockIsChargedToItsOwnTime(t *testing.T) {
	w, l := overtakenWorld(t)
	w.wrong = time.Hour
	w.pass(2 * time.Second)
	stop := w.unheard(l, 8*time.Second)
	w.wrong = 0
	w.pass(3 * time.Second)
	w.plain = true
	w.startWith(3 * time.Second)
	w.record(stop)
	testkit.Check(t, w.end(l))
}

// The cell's time takes a moment to arrive, so the corrected renews are out of step with the later ones.
func TestALateStopTakesBackRenewsFromBeforeACorrectionOfTheClock(t *testing.T) {
	bill := func(delay time.Duration) error {
		w, l := quietWorld(t)
		w.trusting, w.cutOff, w.bootsWrong = true, true, -time.Hour
		w.powerCycle(time.Minute)
		w.startWith(3 * time.Second)
		w.change(l, false)
		w.pass(2500 * time.Millisecond)
		stop := w.unheard(l, 5*time.Second)
		testkit.Check(t, w.journal.Settle(journal.CellTime{Time: w.now.Add(-delay)}, journal.ShiftLimits{}, w.clocks()))
		w.cutOff, w.wrong = false, 0
		w.pass(5 * time.Second)
		l.history = append(l.history, stop)
		w.startWith(3 * time.Second)
		return w.end(l)
	}
	testkit.Check(t, bill(0))
	testkit.Check(t, bill(137*time.Microsecond))
}

func TestALateStopTakesBackRenewsFromBeforeANoFromAlive(t *testing.T) {
	w, l := overtakenWorld(t)
	stop := w.unheard(l, 5*time.Second)
	w.trusting = false
	w.pass(1500 * time.Millisecond)
	w.trusting = true
	w.pass(5 * time.Second)
	l.history = append(l.history, stop)
	w.startWith(3 * time.Second)
	testkit.Check(t, w.end(l))
}

func TestALateChangeWaitsForAJournalThatFails(t *testing.T) {
	w, l := overtakenWorld(t)
	w.wrong = time.Hour
	w.pass(2 * time.Second)
	stop := w.unheard(l, 8*time.Second)
	w.wrong = 0
	w.pass(3 * time.Second)
	w.startWith(3 * time.Second)
	w.failing, w.refusing = true, true
	w.record(stop)
	w.pass(2 * time.Second)
	w.failing, w.refusing = false, false
	testkit.Check(t, w.end(l))
}

func TestALateStopTakesBackAWakeThatNoRenewHasFollowed(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w, l := overtakenWorld(t)
		stop := w.unheard(l, 0)
		if w.cutPower(time.Minute); restarts {
			w.startWith(3 * time.Second)
		}
		w.record(stop)
		w.pass(2 * time.Second)
		l.history = nil
		w.cutPower(time.Minute)
		testkit.Check(t, w.end(l))
	}
}

func TestALateTakeFromBeforeARebootIsNotRenewedThroughTheOutage(t *testing.T) {
	w, l := quietWorld(t)
	take := w.unheard(l, 5*time.Second)
	w.cutPower(time.Minute)
	w.record(take)
	testkit.Check(t, w.end(l))
}

func TestALateResizeIsRepairedAfterAChangeOfLeaseThoughATrackerIsKilled(t *testing.T) {
	for appends := 2; appends < 6; appends++ {
		w, l := overtakenWorld(t)
		l.account(w.now)
		l.size = 77
		resize := Change{Name: l.Name, Step: Resize, At: w.wall().Std(), Size: Size{VCPUMilli: l.size}}
		w.pass(10 * time.Second)
		w.startWith(4 * time.Second)
		w.pass(5 * time.Second)
		l.history, w.appends = append(l.history, resize), appends
		w.startWith(4 * time.Second)
		w.appends = 0
		w.startWith(4 * time.Second)
		if err := w.end(l); err != nil {
			t.Errorf("after %d appends, %.100v", appends-1, err)
		}
	}
}

func TestWithOnlyAListALateStopTakesBackRenewsFromBeforeAChangeOfLease(t *testing.T) {
	testkit.Check(t, lateStopAfterAChangeOfLease(t, false))
	testkit.Check(t, lateStopAfterAChangeOfLease(t, true))
}

func lateStopAfterAChangeOfLease(t *testing.T, plain bool) error {
	w, l := overtakenWorld(t)
	w.plain = plain
	stop := w.unheard(l, 10*time.Second)
	w.startWith(4 * time.Second)
	w.pass(5 * time.Second)
	l.history = append(l.history, stop)
	w.startWith(4 * time.Second)
	return w.end(l)
}

func TestALateResizeByAnEarlierWrongClockIsChargedFromItsOwnTime(t *testing.T) {
	for _, plain := range []bool{false, true} {
		w, l := lateResizeByAWrongClock(t, plain)
		testkit.Check(t, w.end(l))
	}
}

func lateResizeByAWrongClock(t *testing.T, plain bool) (*world, *life) {
	w, l := overtakenWorld(t)
	w.wrong = time.Hour
	w.pass(2 * time.Second)
	l.account(w.now)
	l.size = 77
	resize := Change{Name: l.Name, Step: Resize, At: w.wall().Std(), Size: Size{VCPUMilli: l.size}}
	w.pass(8 * time.Second)
	w.wrong = 0
	w.pass(3 * time.Second)
	w.plain = plain
	w.startWith(3 * time.Second)
	w.record(resize)
	return w, l
}
