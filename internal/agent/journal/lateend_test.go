package journal

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// After a reboot, and before the time is known, a daemon saves a renew from before it, and then a stop with no time.
func stopsAfterALateRenew(t *testing.T, fast, afterMark time.Duration) (wrong error) {
	for _, byWall := range []bool{true, false} {
		for _, how := range []string{"one append", "two", "restart", "settled"} {
			a := newAway(t, 1)
			a.save(about(event.Claim, "sb"))
			a.keepUp(time.Minute)
			a.NoteAlive(a.now)
			a.must(a.Close())
			renewed := a.truth.Add(afterMark)
			want := max(a.truth, renewed)
			if a.reboot(fast); byWall {
				renewed = renewed.Add(fast)
			}
			events := []event.Event{dated(about(event.Renew, "sb"), renewed), about(event.Reap, "sb")}
			if how != "one append" {
				a.save(events[0])
				events = events[1:]
			}
			switch how {
			case "restart":
				a.must(a.sandboxes.Save(a.history.End()))
				a.must(a.Close())
				a.reopen()
			case "settled":
				a.must(a.settle())
			}
			a.save(events...)
			a.must(a.settle())
			stop, _ := a.shipped(a.Saved().Seq - 1)
			if off := billedAt(&stop[0]).Sub(want); off.Abs() > a.options.MaxSkew {
				wrong = errors.Join(wrong, fmt.Errorf("%s, by the wall clock %v: the stop is off by %v", how, byWall, off))
			}
		}
	}
	return wrong
}

func TestP9ALateRenewByAnUncheckedClockEndsNoSandboxAfterItsTime(t *testing.T) {
	const before, after = -10 * time.Second, 10 * time.Second
	for _, c := range [][2]time.Duration{{0, before}, {0, after}, {time.Hour, before}, {time.Hour, after}, {-time.Hour, before}} {
		if err := stopsAfterALateRenew(t, c[0], c[1]); err != nil {
			t.Errorf("a clock that is fast by %v, and a renew %v after the last sign of life:\n%v", c[0], c[1], err)
		}
	}
}

func TestP9ARenewFromAfterTheLastSignOfLifeDatesAStopAfterASlowBoot(t *testing.T) {
	testkit.Check(t, stopsAfterALateRenew(t, -time.Hour, 10*time.Second))
}

// The same boot is slow, but the sandbox has run in it, or its stop gives a time.
func TestP9ALateRenewDatesNoStopThatIsOfTheSlowBoot(t *testing.T) {
	for _, how := range []string{"a right time", "the wall clock's", "a stamp", "a dated stop"} {
		a := newAway(t, 1)
		a.save(about(event.Claim, "sb"))
		a.keepUp(time.Minute)
		a.NoteAlive(a.now)
		a.must(a.Close())
		renewed := a.truth.Add(10 * time.Second)
		a.reboot(-time.Hour)
		times := map[string]event.Time{"a right time": a.truth, "the wall clock's": a.now.Wall, "a stamp": event.Unset}
		if at, renews := times[how]; renews {
			a.save(dated(about(event.Renew, "sb"), at))
		}
		a.save(dated(about(event.Renew, "sb"), renewed))
		a.wait(20 * time.Second)
		stop := about(event.Reap, "sb")
		if how == "a dated stop" {
			stop.Time = a.now.Wall
		}
		a.save(stop)
		a.must(a.settle())
		a.wantLastBilledAt(a.truth)
	}
}

func TestP9ALateRenewDatesAStopAfterASlowBootThatNeverReachesTheCell(t *testing.T) {
	a := newAway(t, 1)
	a.save(about(event.Claim, "sb"))
	a.keepUp(time.Minute)
	a.NoteAlive(a.now)
	a.must(a.Close())
	renewed := a.truth.Add(10 * time.Second)
	a.reboot(-time.Hour)
	a.save(dated(about(event.Renew, "sb"), renewed.Add(-time.Hour)), about(event.Reap, "sb"))
	a.reboot(-time.Hour)
	a.must(a.settle())
	var wrong error
	if events, _ := a.shipped(a.Saved().Seq - 2); billedAt(&events[1]).Sub(billedAt(&events[0])).Abs() > a.options.MaxSkew {
		wrong = fmt.Errorf("the renew is billed at %v, and the stop at %v", billedAt(&events[0]), billedAt(&events[1]))
	}
	testkit.Check(t, wrong)
}

func TestP9ALateRenewDatesAStopAfterASlowBootsClockIsCorrected(t *testing.T) {
	misbilled := func(corrected bool) error {
		a := newAway(t, 1)
		a.save(about(event.Claim, "sb"))
		a.keepUp(time.Minute)
		a.NoteAlive(a.now)
		a.must(a.Close())
		renewed := a.truth.Add(10 * time.Second)
		a.reboot(-time.Hour)
		a.save(dated(about(event.Renew, "sb"), renewed))
		if corrected {
			a.now.Wall = a.truth
		}
		a.wait(2 * time.Second)
		a.save(about(event.Reap, "sb"))
		a.must(a.settle())
		return a.lastMisbilled(renewed)
	}
	testkit.Check(t, misbilled(false))
	testkit.Check(t, misbilled(true))
}

// outlive leaves a sandbox running for a while after the journal's last sign of life, and returns that time.
func (a *away) outlive(by time.Duration) event.Time {
	a.save(about(event.Claim, "sb"))
	a.keepUp(time.Minute)
	a.NoteAlive(a.now)
	a.must(a.Close())
	a.Disconnected()
	a.wait(by)
	return a.truth
}

// Anything may come between the boot, the late renew, the stop and the shift. Every clock is as slow, so that a lost boot's error is known.
func TestP9ALateRenewDatesAStopWhateverComesBetween(t *testing.T) {
	testkit.Slow(t)
	const slow = -time.Hour
	steps := map[string]func(*away){
		"nothing": func(*away) {},
		"restart": func(a *away) { a.must(a.Close()); a.reopen() },
		"reboot":  func(a *away) { a.must(a.Close()); a.reboot(slow) },
		"step":    func(a *away) { a.NoteAlive(a.now); a.now.Wall = a.truth; a.NoteAlive(a.now) },
		"settle":  func(a *away) { a.must(a.settle()) },
	}
	for _, byWall := range []bool{false, true} {
		for _, first := range []string{"nothing", "restart", "reboot"} {
			for second := range steps {
				for third := range steps {
					if second == "step" && third == "reboot" || byWall && first == "reboot" {
						continue // the guess of a lost boot's error, or of which clock gave a time, is another matter
					}
					t.Run(fmt.Sprint(byWall, " ", first, " ", second, " ", third), func(t *testing.T) {
						a := newAway(t, 1)
						renewed := a.outlive(10 * time.Second)
						a.reboot(slow)
						steps[first](a)
						renew := dated(about(event.Renew, "sb"), renewed)
						if byWall {
							renew.Time = renewed.Add(slow)
						}
						a.save(renew)
						a.wait(20 * time.Second)
						steps[second](a)
						a.wait(20 * time.Second)
						a.save(about(event.Reap, "sb"))
						steps[third](a)
						a.must(a.settle())
						a.wantLastBilledAt(renewed)
					})
				}
			}
		}
	}
}

// The sandbox is woken in the slow boot, or another stop has come first.
func TestP9ALateRenewDatesOnlyTheStopOfItsRun(t *testing.T) {
	a := newAway(t, 1)
	renewed := a.outlive(10 * time.Second)
	a.reboot(-time.Hour)
	a.save(dated(about(event.Renew, "sb"), renewed), about(event.Hibernate, "sb"), about(event.Wake, "sb"))
	woken := a.truth
	a.wait(20 * time.Second)
	a.save(about(event.Hibernate, "sb"))
	stopped := a.truth
	a.wait(20 * time.Second)
	a.save(about(event.Reap, "sb"))
	want := []event.Time{renewed, renewed, woken, stopped, a.truth}
	a.must(a.Close())
	a.reboot(-time.Hour)
	a.must(a.settle())
	events, _ := a.shipped(a.Saved().Seq - 5)
	for i := range want {
		if got := billedAt(&events[i]); got != want[i] {
			t.Errorf("the %v is billed %v from its true time", events[i].Type, got.Sub(want[i]))
		}
	}
}

// The stop comes between two steps of the shift, when the time is known and the list has yet to be corrected.
func TestP9ALateRenewDatesAStopDuringTheShift(t *testing.T) {
	testkit.Slow(t)
	a := newAway(t, 1)
	renewed := a.outlive(10 * time.Second)
	a.reboot(-time.Hour)
	a.save(dated(about(event.Renew, "sb"), renewed))
	for range shiftStep + 3 {
		a.save(renews(wal.SegmentEvents)...)
	}
	if err := a.settle(); !errors.Is(err, ErrShifting) {
		t.Fatalf("the first step gives %v", err)
	}
	a.save(about(event.Reap, "sb"))
	for errors.Is(a.settle(), ErrShifting) {
	}
	a.wantLastBilledAt(renewed)
}

// A copy has landed the renew, so this journal shifts only the stop.
func TestP9ALateRenewThatHasLandedDatesAStop(t *testing.T) {
	a := newAway(t, 1)
	renewed := a.outlive(10 * time.Second)
	a.reboot(-time.Hour)
	a.save(dated(about(event.Renew, "sb"), renewed))
	landed := a.Saved()
	a.must(a.CloseSegment())
	a.save(about(event.Reap, "sb"))
	a.must(a.Settle(stamp.CellTime{Time: a.truth}, stamp.ShiftLimits{Landed: landed}, a.now))
	a.wantLastBilledAt(renewed)
}

// An adopter with a right clock lands the journal of a boot whose own was corrected.
func TestP9ALateRenewDatesAStopThatAnAdopterLands(t *testing.T) {
	a := newAway(t, 1)
	renewed := a.outlive(10 * time.Second)
	a.reboot(-time.Hour)
	a.save(dated(about(event.Renew, "sb"), renewed))
	a.wait(20 * time.Second)
	a.now.Wall = a.truth
	a.save(about(event.Reap, "sb"))
	a.options.Host = ""
	a.reboot(0)
	a.must(a.settle())
	a.wantLastBilledAt(renewed)
}
