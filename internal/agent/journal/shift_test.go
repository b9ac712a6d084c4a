package journal

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// away is a rig that is cut off, and knows the true time.
type away struct {
	*rig
	truth    event.Time
	happened []event.Time
}

func newAway(t *testing.T, seed uint64) *away {
	r := newRig(t, seed)
	r.Disconnected()
	return &away{rig: r, truth: r.now.Wall}
}

func (a *away) wait(d time.Duration) {
	a.truth, a.now.Wall, a.now.Boot = a.truth.Add(d), a.now.Wall.Add(d), a.now.Boot+d
}

func (a *away) reboot(wrong time.Duration) {
	a.disk.Crash()
	a.wait(time.Minute)
	a.options.BootID, a.now = a.options.BootID+"+", clock.Now{Wall: a.truth.Add(wrong), Boot: time.Second}
	a.reopen()
}

// work saves a stamp, an event with the wall clock's time, and one with a hold, a second apart.
func (a *away) work() {
	hold, err := a.Hold(0, a.now)
	a.must(err)
	events := renews(3)
	events[0].Hold = hold.Token
	for i := range events {
		if i == 2 {
			events[i].Time = a.now.Wall
		}
		a.save(events[i])
		a.happened = append(a.happened, a.truth)
		a.wait(time.Second)
	}
	a.must(a.CloseSegment())
}

func (a *away) settle() error {
	return a.Settle(stamp.CellTime{Time: a.truth}, stamp.ShiftLimits{}, a.now)
}

func (a *away) wantTrueTimes() {
	a.t.Helper()
	a.must(a.settle())
	events, _ := a.shipped(0)
	var got []event.Time
	for _, e := range events {
		got = append(got, e.Time)
	}
	if !slices.Equal(got, a.happened) || a.Unsettled(a.now) {
		a.t.Fatalf("they land at\n%v, and happened at\n%v", got, a.happened)
	}
}

// Each step is within the skew that is allowed, and their sum is not.
func TestP9SmallStepsOfAnUncheckedClockDoNotAddUp(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(0)
	for _, wrong := range []time.Duration{16 * time.Second, 12 * time.Second, 8 * time.Second, 4 * time.Second} {
		a.now.Wall = a.truth.Add(wrong)
		a.work()
	}
	a.now.Wall = a.truth
	a.must(a.settle())
	events, _ := a.shipped(0)
	for i, happened := range a.happened {
		if off := events[i].Time.Sub(happened); off.Abs() > a.options.MaxSkew {
			t.Errorf("event %d lands %v from its true time", i, off)
		}
	}
}

func TestP9UncheckedStampsAreShiftedToTheirTrueTimes(t *testing.T) {
	stories := map[string]func(a *away, wrong time.Duration){
		"the clock stays wrong": func(*away, time.Duration) {},
		"it is set right":       func(a *away, _ time.Duration) { a.now.Wall = a.truth },
		"the agent restarts":    func(a *away, _ time.Duration) { a.disk.Kill(); a.reopen() },
		"it reboots as wrong":   (*away).reboot,
	}
	for name, then := range stories {
		for _, wrong := range []time.Duration{time.Hour, -time.Hour, 80_000 * time.Hour} {
			t.Run(fmt.Sprint(wrong, " ", name), func(t *testing.T) {
				a := newAway(t, 1)
				a.reboot(wrong)
				a.work()
				then(a, wrong)
				a.work()
				a.wantTrueTimes()
			})
		}
	}
}

// Nothing dates the second boot. The guess for it must not displace the first.
func TestP9ABootWithASlowClockIsPlacedAfterTheOneBeforeIt(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(0)
	a.work()
	right := len(a.happened)
	a.reboot(-time.Hour)
	a.work()
	a.reboot(0)
	a.must(a.settle())
	events, _ := a.shipped(0)
	for i, e := range events {
		if i < right && e.Time != a.happened[i] || i >= right && (e.Time < a.happened[right-1] || e.Time > a.truth) {
			t.Errorf("event %d happened at %v, and lands at %v", i, a.happened[i], e.Time)
		}
	}
}

// The next boot's error fits too, and would take the right stamps half a minute from their time.
func TestP9AnEarlierClockOfTheSameBootOutweighsTheErrorOfTheNext(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(0)
	a.work()
	a.now.Wall = a.truth.Add(time.Hour + 30*time.Second)
	a.work()
	a.reboot(time.Hour)
	a.work()
	a.wantTrueTimes()
}

// Every clock in reach is an hour ahead, and is then set right before anything has landed.
func TestP9StampsThatWereShiftedToAWrongTimeAreShiftedBack(t *testing.T) {
	for n := 0; ; n++ {
		a := newAway(t, uint64(n))
		a.reboot(-25 * time.Second)
		a.work()
		a.now.Wall = a.truth.Add(time.Hour)
		a.must(a.Settle(stamp.CellTime{Time: a.now.Wall, Doubt: clock.Agreed}, stamp.ShiftLimits{}, a.now))
		a.Disconnected()
		a.now.Wall = a.truth
		a.disk.DieAfter(n)
		whole := a.settle() == nil && !a.disk.Dead()
		a.disk.Kill()
		a.reopen()
		a.must(a.settle())
		events, _ := a.shipped(0)
		for i, e := range events {
			billed := e.Time
			if e.Moved() && !e.ClockFault {
				billed = min(e.Time, e.ReportedTime)
			}
			if off := billed.Sub(a.happened[i]); off.Abs() > time.Second {
				t.Fatalf("after %d disk operations, event %d is billed %v from its true time: %+v", n, i, off, e)
			}
		}
		if whole {
			return
		}
	}
}

// The caller's clock is right, and has reached the times that the journal's once gave.
func TestP9ALateEventIsNotTakenForAReadingOfAClockThatWasAhead(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(25 * time.Second)
	a.work()
	a.now.Wall = a.truth
	a.must(a.settle())
	a.wait(23 * time.Second)
	late := renews(1)
	late[0].Time = a.truth
	a.happened = append(a.happened, a.truth)
	a.wait(2 * a.options.MaxSkew)
	a.save(late...)
	a.wantTrueTimes()
}

func TestP1AnEventThatWasShiftedAndLiftedIsKnownAtItsRetry(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(time.Hour)
	try := func() []event.Event {
		return []event.Event{{ID: "once", Type: event.Renew, Tenant: "acme", Sandbox: "sb"}}
	}
	a.save(try()...)
	a.must(a.Settle(stamp.CellTime{Time: a.truth}, stamp.ShiftLimits{Least: a.truth.Add(time.Minute)}, a.now))
	a.disk.Kill()
	for _, path := range a.disk.Paths() {
		if strings.HasPrefix(path, "/j/ids-") { // their log is not synced
			a.must(a.disk.Remove(path))
		}
	}
	a.reopen()
	a.save(try()...)
	if events, _ := a.shipped(0); len(events) != 1 || len(events[0].Labels) != 1 {
		t.Errorf("they land as %+v", events)
	}
}

// The first events keep their stamps, as a copy has landed them. A recovered cell then lacks them.
func TestP9StampsThatWereLeftInTheFutureTakeNoShiftedOnesWithThem(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(time.Hour)
	a.work()
	landed, left := a.Saved(), len(a.happened)
	a.work()
	a.must(a.Settle(stamp.CellTime{Time: a.truth}, stamp.ShiftLimits{Landed: landed}, a.now))
	for range 2 {
		a.wait(time.Minute)
		a.must(a.settle())
	}
	events, _ := a.shipped(0)
	for i, e := range events {
		if e.Time > a.truth || i >= left && (e.Time != a.happened[i] || !e.ClockFault) {
			t.Errorf("event %d happened at %v, and lands as %+v", i, a.happened[i], e)
		}
	}
}

// The present clock is nearly a skew ahead, and the earlier boot's nearly two.
func TestP9AnEarlierBootIsJudgedByTheCellsTime(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(time.Minute + 2*a.options.MaxSkew - time.Second)
	a.work()
	a.reboot(a.options.MaxSkew - time.Millisecond)
	a.must(a.settle())
	if events, _ := a.shipped(0); events[2].Time > a.truth.Add(a.options.MaxSkew) {
		t.Errorf("at %v they are %+v", a.truth, events)
	}
}

// The present clock is within a skew of the cell's, and the earlier one within a skew of that.
func TestP9TwoSkewsOfOneBootDoNotAddUp(t *testing.T) {
	for _, step := range []time.Duration{4 * time.Second, -4 * time.Second} {
		a := newAway(t, 1)
		a.reboot(2 * step)
		a.work()
		a.now.Wall = a.truth.Add(step)
		a.must(a.settle())
		events, _ := a.shipped(0)
		if off := events[0].Time.Sub(a.happened[0]); off.Abs() > a.options.MaxSkew {
			t.Errorf("it lands %v from its true time", off)
		}
	}
}

// The boot's last clock could have been right, and the one before it is within a skew of that.
func TestP9TwoSkewsOfALostBootDoNotAddUp(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(time.Minute + 12*time.Second)
	a.work()
	a.now.Wall = a.now.Wall.Add(-a.options.MaxSkew + 100*time.Millisecond)
	a.save(renews(1)...)
	a.wait(4 * time.Second)
	a.reboot(0)
	a.must(a.settle())
	if events, _ := a.shipped(0); events[2].Time > a.truth.Add(a.options.MaxSkew) {
		t.Errorf("at %v they are %+v", a.truth, events)
	}
}

// Its own time has kept the bound down, so a floor that has risen since need not move it.
func TestP5AShiftLeavesAnEventWithAnEarlierHoldWhereItIs(t *testing.T) {
	a := newAway(t, 1)
	hold := a.hold(0)
	a.reboot(time.Hour)
	events := renews(1)
	events[0].Hold = hold.Token
	a.save(events...)
	a.happened = append(a.happened, hold.Time)
	a.disk.Kill()
	a.reopen()
	a.wantTrueTimes()
}

func TestP9ACellThatDoubtsItsClockDoesNotExcuseAPause(t *testing.T) {
	a := newAway(t, 1)
	a.must(a.settle())
	a.must(a.Settle(stamp.CellTime{Time: a.truth.Add(-time.Hour), Doubt: clock.Unknown}, stamp.ShiftLimits{}, a.now)) // no pause looks like that
	a.truth = a.truth.Add(9 * time.Second)
	if err := a.Settle(stamp.CellTime{Time: a.truth, Doubt: clock.Unknown}, stamp.ShiftLimits{}, a.now); !errors.Is(err, stamp.ErrTimeUnknown) {
		t.Fatal(err)
	}
	a.work()
	a.now.Wall = a.truth
	a.wantTrueTimes()
}

func TestP9APauseThatTheCellHasShownIsRememberedAcrossARestart(t *testing.T) {
	a := newAway(t, 1)
	a.truth = a.truth.Add(10 * time.Minute) // which neither of its clocks counts
	if err := a.settle(); !errors.Is(err, stamp.ErrTimeUnknown) {
		t.Fatal(err)
	}
	a.disk.Kill()
	a.reopen()
	a.work()
	a.now.Wall = a.truth
	a.wantTrueTimes()
}

func TestP9AShiftThatIsInterruptedIsMadeOnce(t *testing.T) {
	for n := 0; ; n++ {
		a := newAway(t, uint64(n))
		a.reboot(-time.Hour)
		a.work()
		a.work()
		a.disk.DieAfter(n)
		if a.settle() == nil && !a.disk.Dead() {
			return
		}
		a.disk.Kill()
		a.reopen()
		a.wantTrueTimes()
	}
}

func TestP9EventsAfterAPauseAreShiftedAndThoseOfAWrongStepAreNot(t *testing.T) {
	for _, paused := range []bool{true, false} {
		a := newAway(t, 1)
		a.work()
		if a.now.Wall = a.now.Wall.Add(10 * time.Minute); paused {
			a.truth = a.now.Wall
		}
		a.work()
		a.wantTrueTimes()
	}
}

func TestP9AHoldByAWrongClockIsUsedAtItsTrueTime(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, -time.Hour} {
		a := newAway(t, 1)
		a.reboot(wrong)
		hold, err := a.Hold(0, a.now)
		a.must(err)
		a.happened = append(a.happened, a.truth)
		for range 3 {
			a.wait(time.Second)
			a.must(a.settle())
			a.do(a.NextMark(a.now))
			a.Advance(a.now)
		}
		events := renews(1)
		events[0].Hold = hold.Token
		a.save(events...)
		a.wantTrueTimes()
	}
}

// The first release kept no spells.
func TestFutureStampsWithNoSpellKeepTheirDurations(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(time.Hour)
	a.work()
	a.disk.Kill()
	a.loseSpells()
	a.reopen()
	a.must(a.settle())
	if events, _ := a.shipped(0); events[2].Time > a.truth || events[2].Time.Sub(events[0].Time) != 2*time.Second {
		t.Fatalf("at %v they are %+v", a.truth, events)
	}
}

func TestP5ADisputedClockNeverRaisesTheFloor(t *testing.T) {
	for _, doubt := range []clock.Doubt{clock.Agreed, clock.Contested, clock.Unknown} {
		a := newAway(t, 1)
		a.reboot(0)
		floor, cell := a.floor, stamp.CellTime{Time: a.truth.Add(time.Hour), Doubt: doubt}
		err := a.Settle(cell, stamp.ShiftLimits{}, a.now)
		a.Observe(cell, a.now)
		a.do(a.NextMark(a.now))
		if a.Advance(a.now); !errors.Is(err, stamp.ErrTimeUnknown) || a.Ceiling() != floor {
			t.Errorf("doubt %d: the ceiling went from %v to %v: %v", doubt, floor, a.Ceiling(), err)
		}
	}
}

func TestSpellsOfVersion1AreRead(t *testing.T) {
	const frozen = `{"spells":[{"from":"2027-01-15T08:00:01.250001Z","boot_id":"boot+","offset":"1800003659000000","start":"1800003660000000","end":"0"}],` +
		`"last":"2027-01-15T08:00:01.250001Z"}`
	a := newAway(t, 1)
	a.reboot(time.Hour)
	a.work()
	a.disk.Kill()
	a.loseSpells()
	a.must(disk.Replace(a.disk, "/j/"+stamp.SpellsFile, frames.Wrap([]byte(frozen))))
	a.reopen()
	a.wantTrueTimes()
}

func TestP9AHoldJustAfterACrashKeepsItsTrueTime(t *testing.T) {
	r := newRig(t, 1)
	r.disk.Kill()
	r.reopen()
	hold, err := r.Hold(0, r.now)
	r.must(err)
	events := renews(1)
	events[0].Hold = hold.Token
	r.save(events...)
	if got, _ := r.shipped(0); got[0].Time != hold.Time || got[0].ReportedTime != r.now.Wall || got[0].ClockFault {
		t.Fatalf("a hold taken at %v gave %+v", r.now.Wall, got[0])
	}
}

func TestP9SoundStampsAreNotShiftedToAClockThatHasSteppedWithinTheSkew(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(-200 * time.Millisecond)
	a.work()
	for i := range a.happened {
		a.happened[i] = a.happened[i].Add(-200 * time.Millisecond)
	}
	a.now.Wall = a.truth.Add(a.options.MaxSkew - 100*time.Millisecond)
	a.wantTrueTimes()
}

// A tracker takes a renew back by giving its time again. The corrected clock is never quite where it was.
func TestP9ATimeByAClockThatSteppedWhileCutOffIsAlwaysPlacedAlike(t *testing.T) {
	for _, off := range []time.Duration{-3 * time.Microsecond, 3 * time.Microsecond, -400 * time.Millisecond} {
		a := newAway(t, 1)
		a.keepUp(time.Minute)
		a.Disconnected()
		a.wait(time.Second)
		a.now.Wall = a.truth.Add(15 * time.Minute)
		given := a.now.Wall
		say := func() {
			a.save(dated(about(event.Renew, "sb"), given))
			a.wait(2 * time.Second)
		}
		say()
		a.now.Wall = a.truth.Add(off)
		say()
		a.must(a.settle())
		say()
		events, _ := a.shipped(a.Saved().Seq - 3)
		for _, e := range events[1:] {
			if apart := billedAt(&e).Sub(billedAt(&events[0])); apart != 0 {
				t.Errorf("with a clock that is then off by %v, it is placed %v from where it first was", off, apart)
			}
		}
	}
}
