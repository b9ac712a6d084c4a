package journal

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// wantLastBilledAt checks the last saved event.
func (a *away) wantLastBilledAt(want event.Time) {
	a.t.Helper()
	events, _ := a.shipped(a.Saved().Seq - 1)
	e := events[0]
	if off := billedAt(&e).Sub(want); off.Abs() > a.options.MaxSkew {
		a.t.Errorf("it is billed %v from its true time: time %v, reported %v, clock_fault %v", off, e.Time, e.ReportedTime, e.ClockFault)
	}
}

// keepUp lets time pass with a right clock, and does the chores.
func (a *away) keepUp(d time.Duration) {
	for end := a.truth.Add(d); a.truth < end; {
		a.wait(min(time.Minute, end.Sub(a.truth)))
		a.pass(0)
		a.land()
		a.must(a.Trim(a.now))
	}
}

// The right clock has reached the times that the wrong one showed.
func TestP9AHoldHoursAfterACorrectionKeepsItsTime(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(8 * time.Hour) // a hardware clock in local time
	a.work()
	a.now.Wall = a.truth
	a.must(a.settle())
	a.keepUp(8*time.Hour - time.Minute)
	a.must(a.Close())
	a.reopen()
	a.keepUp(10 * time.Second)
	hold, err := a.Hold(0, a.now)
	a.must(err)
	a.keepUp(6 * time.Second)
	a.save(event.Event{Type: event.Claim, Tenant: "acme", Sandbox: "new", Hold: hold.Token})
	a.wantLastBilledAt(hold.Time)
}

func TestP9ALateEventHoursAfterACorrectionKeepsItsTime(t *testing.T) {
	a := newAway(t, 1)
	a.keepUp(2 * time.Hour)
	a.Disconnected()
	a.reboot(-time.Hour)
	happened := a.now.Wall // by a right clock, an hour ago
	a.work()
	a.now.Wall = a.truth
	a.must(a.settle())
	a.keepUp(3 * time.Hour)
	a.save(event.Event{Type: event.Reap, Tenant: "acme", Sandbox: "old", Time: happened})
	a.wantLastBilledAt(happened)
}

func TestP9AHoldTakenJustAfterACorrectionKeepsItsTime(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(time.Minute)
	a.work()
	a.now.Wall = a.truth
	a.must(a.settle())
	a.keepUp(50 * time.Second)
	hold, err := a.Hold(0, a.now)
	a.must(err)
	a.keepUp(6 * time.Second)
	a.save(event.Event{Type: event.Claim, Tenant: "acme", Sandbox: "new", Hold: hold.Token})
	a.wantLastBilledAt(hold.Time)
}

// The host is cut off, crashes, and is down for ten minutes. It boots with a slow clock, and its daemon sends again
// a reap from before the crash, with the right time.
func TestP9AnEventFromBeforeASlowBootKeepsItsTime(t *testing.T) {
	a := newAway(t, 1)
	a.wait(2 * time.Hour)
	happened := a.truth
	a.wait(10 * time.Minute)
	a.reboot(-time.Hour)
	a.save(event.Event{Type: event.Reap, Tenant: "acme", Sandbox: "old", Time: happened})
	a.must(a.settle())
	a.wantLastBilledAt(happened)
}

// The journal knows that the wall clock is an hour fast, and the caller's time is two minutes old.
func TestP9ALateEventByAWallClockKnownToBeWrongKeepsItsTime(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(fmt.Sprint(wrong), func(t *testing.T) {
			a := newAway(t, 1)
			a.now.Wall = a.truth.Add(wrong)
			a.must(a.settle())
			happened, read := a.truth, a.now.Wall
			a.wait(2 * time.Minute) // the agent is down
			a.must(a.settle())
			a.do(a.NextMark(a.now))
			a.Advance(a.now)
			a.save(event.Event{Type: event.Reap, Tenant: "acme", Sandbox: "sb", Time: read})
			a.wantLastBilledAt(happened)
		})
	}
}

// Shifted, and then moved up to a new epoch's start.
func TestP9AnEventWithNoRoomForItsFirstTimeIsBilledAtItsTrueTime(t *testing.T) {
	for _, labels := range []int{event.MaxLabels - 1, event.MaxLabels} {
		t.Run(fmt.Sprint(labels, " labels"), func(t *testing.T) {
			a := newAway(t, 1)
			a.reboot(time.Hour)
			e := event.Event{Type: event.Reap, Tenant: "acme", Sandbox: "sb"}
			for i := range labels {
				e.Labels = append(e.Labels, event.Label{Name: fmt.Sprintf("l%03d", i)})
			}
			a.save(e)
			happened := a.truth
			a.wait(20 * time.Minute)
			a.must(a.Settle(stamp.CellTime{Time: a.truth}, stamp.ShiftLimits{Least: a.truth.Add(-time.Minute)}, a.now))
			a.wantLastBilledAt(happened)
		})
	}
}

// A cut-off machine is paused for a minute, and its wall clock is set right as it resumes.
func TestP9ARightTimeAfterAPauseKeepsItsTime(t *testing.T) {
	a := newAway(t, 1)
	a.truth = a.truth.Add(time.Minute)
	a.now.Wall = a.truth
	happened := a.truth
	a.save(event.Event{Type: event.Reap, Tenant: "acme", Sandbox: "sb", Time: a.now.Wall})
	a.wait(10 * time.Minute)
	a.must(a.settle())
	a.wantLastBilledAt(happened)
}

// NTP sets the clock of a host that has booted cut off, between a hold or a reading and its event.
func TestP9ATimeFromAnEarlierSpellIsShiftedWithIt(t *testing.T) {
	for _, how := range []string{"hold", "time"} {
		t.Run(how, func(t *testing.T) {
			a := newAway(t, 1)
			a.reboot(-time.Hour)
			a.work()
			e, happened := event.Event{Type: event.Claim, Tenant: "acme", Sandbox: "sb", Time: a.now.Wall}, a.truth
			if how == "hold" {
				hold, err := a.Hold(0, a.now)
				a.must(err)
				e.Time, e.Hold = event.Unset, hold.Token
			}
			a.wait(time.Second)
			a.now.Wall = a.truth
			a.save(e)
			a.wait(time.Second)
			a.must(a.settle())
			a.wantLastBilledAt(happened)
		})
	}
}

// The same on a host that stays connected: its wall clock was known to be an hour slow, and is set right just before the append.
func TestP9ATimeReadJustBeforeTheWallClockIsSetRightKeepsItsTime(t *testing.T) {
	a := newAway(t, 1)
	a.now.Wall = a.truth.Add(-time.Hour)
	a.must(a.settle())
	read, happened := a.now.Wall, a.truth
	a.now.Wall = a.truth
	a.save(event.Event{Type: event.Claim, Tenant: "acme", Sandbox: "sb", Time: read})
	a.wantLastBilledAt(happened)
}

// Both were read a second before the machine was paused, and are appended once the pause is known.
func TestP9ATimeFromBeforeAPauseIsNotShiftedByIt(t *testing.T) {
	for _, settled := range []bool{false, true} {
		a := newAway(t, 1)
		a.keepUp(time.Minute)
		happened, hold := a.truth, a.hold(MaxHoldTTL)
		a.keepUp(time.Second)
		a.truth = a.truth.Add(10 * time.Minute)
		a.now.Wall = a.truth
		a.save(renews(1)...)
		if settled {
			a.must(a.settle())
		}
		for _, e := range []event.Event{dated(about(event.Reap, "a"), happened), held(about(event.Reap, "b"), hold)} {
			a.save(e)
			a.must(a.settle())
			a.wantLastBilledAt(happened)
		}
	}
}

// A time is read from a wrong clock, and the agent or its machine restarts before the event is appended.
func TestP9ATimeKeepsItsClockAcrossARestart(t *testing.T) {
	restarts := map[string]func(a *away, wrong time.Duration){
		"the agent":                 func(a *away, _ time.Duration) { a.disk.Kill(); a.now.Wall = a.truth; a.reopen() },
		"the machine, and as wrong": (*away).reboot,
	}
	for name, restart := range restarts {
		for _, wrong := range []time.Duration{time.Hour, -time.Hour} {
			for _, known := range []bool{false, true} {
				for _, settled := range []bool{false, true} {
					t.Run(fmt.Sprint(name, wrong, known, settled), func(t *testing.T) {
						a := newAway(t, 1)
						if a.reboot(wrong); known {
							a.must(a.settle())
						}
						a.work()
						happened, read, hold := a.truth, a.now.Wall, a.hold(MaxHoldTTL)
						a.do(a.NextMark(a.now))
						a.wait(2 * time.Second)
						if restart(a, wrong); settled {
							a.must(a.settle())
						}
						a.save(dated(about(event.Reap, "a"), read), held(about(event.Reap, "b"), hold))
						a.must(a.settle())
						events, _ := a.shipped(a.Saved().Seq - 2)
						for _, e := range events {
							if billedAt(&e) != happened {
								t.Errorf("it happened at %v, and lands as %+v", happened, e)
							}
						}
					})
				}
			}
		}
	}
}

func TestP1ALongBacklogIsShiftedInStepsWhileAppendsGoOn(t *testing.T) {
	testkit.Slow(t)
	a := newAway(t, 1)
	a.reboot(-time.Hour)
	began := a.truth
	for range shiftStep + 3 {
		a.save(renews(wal.SegmentEvents)...)
	}
	a.save(about(event.Claim, "listed"))
	steps := 1
	for ; errors.Is(a.settle(), ErrShifting); steps++ {
		if !a.Unsettled(a.now) || steps > 3*shiftStep {
			t.Fatalf("after step %d, it is unsettled: %t", steps, a.Unsettled(a.now))
		}
		a.save(renews(wal.SegmentEvents)...)
		if steps == 1 {
			a.disk.Kill()
			a.reopen()
		}
	}
	if steps < 3 || a.Unsettled(a.now) {
		t.Fatalf("it took %d steps, and is unsettled: %t", steps, a.Unsettled(a.now))
	}
	a.must(a.Walk(0, func(first event.Seq, _ int, c *event.Columns) error {
		if slices.Min(c.Times) != began || slices.Max(c.Times) != began {
			t.Fatalf("the events from %d happened at %v, and have times from %v to %v", first, began, slices.Min(c.Times), slices.Max(c.Times))
		}
		return nil
	}))
	for _, s := range a.Running().Sandboxes {
		if s.Time != began || s.Ended != event.Unset {
			t.Fatalf("at %v, the list has %+v", began, s)
		}
	}
}

// The hold's spell cannot be saved, and a spell of the next boot gets its name.
func TestP9AHoldOfALostSpellIsNotTakenForAnothers(t *testing.T) {
	a := newAway(t, 1)
	a.Release(a.hold(0).Token)
	a.do(a.NextHoldSync())
	a.disk.SetCapacity(a.disk.Used())
	a.reboot(time.Hour)
	hold := a.hold(MaxHoldTTL)
	a.disk.SetCapacity(1 << 30)
	a.reboot(-time.Minute)
	a.now.Wall = a.truth
	a.save(held(about(event.Claim, "sb"), hold))
	a.must(a.settle())
	if events, _ := a.shipped(0); events[0].Time > a.truth {
		t.Errorf("at %v, it lands at %v", a.truth, events[0].Time)
	}
}

// A new host's first clock is slow. It is set right while the agent is down, before the journal has learned the time.
func TestP9ATimeFromBeforeEnrolmentKeepsItsClock(t *testing.T) {
	for _, restarts := range []int{1, 2} {
		a := newAway(t, 1)
		a.must(a.Close())
		a.options.Dir, a.now.Wall = "/new", a.truth.Add(-time.Hour)
		a.reopen()
		happened, read := a.truth, a.now.Wall
		for range restarts {
			a.disk.Kill()
			a.wait(10 * time.Second)
			a.now.Wall = a.truth
			a.reopen()
		}
		a.must(a.Begin(7, 1, a.truth.Add(-2*time.Hour), a.now))
		a.must(a.settle())
		a.save(dated(about(event.Claim, "sb"), read))
		a.wantLastBilledAt(happened)
	}
}

// NTP steps the clock of a rebooted host by half a second, and nothing is saved by the new one until the time is known.
func TestP9ASmallStepOfAnUncheckedClockCorrectsNoLaterTime(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(-time.Second / 2)
	a.work()
	a.now.Wall = a.truth
	a.NoteAlive(a.now)
	a.wait(10 * time.Second)
	happened := a.truth
	a.wait(2 * time.Second)
	a.must(a.settle())
	if saved := a.save(dated(about(event.Reap, "sb"), happened))[0]; saved.Moved || saved.Time != happened {
		t.Errorf("it happened at %v, and is saved as %+v", happened, saved)
	}
}

// The last boot but one saves nothing. Its clock steps to a wrong time that could be right.
func TestP9ABootThatDatedNothingMovesNoEarlierOne(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(0)
	a.wait(time.Minute)
	a.work()
	a.reboot(time.Hour)
	a.now.Wall = a.happened[0].Add(-30 * time.Second)
	a.hold(0)
	a.reboot(0)
	a.wantTrueTimes()
}

// The host is back within a second of a crash, so its first stamps are truly below the floor.
func TestP9StampsBelowTheFloorAreShiftedNoFurtherThanTheirTrueTimes(t *testing.T) {
	a := newAway(t, 1)
	a.disk.Crash()
	a.options.BootID, a.now.Wall = "next", a.truth.Add(-time.Hour)
	a.reopen()
	a.work()
	a.must(a.settle())
	events, _ := a.shipped(0)
	for i, e := range events {
		if billedAt(&e) != a.happened[i] || e.Time < a.floor {
			t.Errorf("it happened at %v, and lands as %+v; the floor is %v", a.happened[i], e, a.floor)
		}
	}
}

// A time from before the reboot is right. Then the host and the cell agree on a wrong one, and are both corrected.
func TestP9ARightTimeIsNotShiftedWithThoseOfAMisledCell(t *testing.T) {
	a := newAway(t, 1)
	a.keepUp(time.Minute)
	happened := a.truth
	a.reboot(time.Hour)
	a.save(dated(about(event.Reap, "right"), happened))
	a.must(a.Settle(stamp.CellTime{Time: a.now.Wall}, stamp.ShiftLimits{}, a.now))
	a.wait(10 * time.Second)
	a.NoteAlive(a.now)
	read := a.now.Wall
	a.now.Wall = a.truth
	a.save(dated(about(event.Reap, "misled"), read))
	a.must(a.settle())
	if events, _ := a.shipped(0); billedAt(&events[0]) != happened {
		t.Errorf("the first happened at %v, and they land as %+v", happened, events)
	}
}

// The clock is slow by more than --max-late, and is set right between a reading and its append.
func TestP9ATimeOfAVerySlowClockIsNotTooLate(t *testing.T) {
	testkit.Slow(t)
	const slow = -72 * time.Hour
	for _, how := range []string{"connected", "rebooted", "rebooted and settled"} {
		for _, id := range []string{"", "id"} {
			t.Run(how+id, func(t *testing.T) {
				a := newAway(t, 1)
				a.save(event.Event{ID: "forgotten", Type: event.Renew, Tenant: "acme", Sandbox: "old"})
				a.keepUp(50 * time.Hour)
				if a.now.Wall = a.truth.Add(slow); how == "connected" {
					a.must(a.settle())
				} else {
					a.reboot(slow)
				}
				a.wait(2 * time.Second)
				happened, e := a.truth, dated(about(event.Reap, "sb"), a.now.Wall)
				a.wait(2 * time.Second)
				a.now.Wall = a.truth
				if a.wait(time.Second); how != "rebooted" {
					a.must(a.settle())
				}
				e.ID = id
				a.save(e)
				a.must(a.settle())
				a.wantLastBilledAt(happened)
				if _, err := a.try(dated(about(event.Reap, "b"), e.Time.Add(-time.Hour))); err == nil {
					t.Error("a time that the slow clock never showed is taken")
				}
			})
		}
	}
}

// Each copy puts the lost boot just before its own next one, before either has landed any. Then each lands a part.
func TestP9TwoCopiesThatSettleAtOnceDateALostBootAlike(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(time.Hour)
	a.work()
	copied := *a.rig
	copied.disk = a.disk.Clone()
	copied.options.FS = copied.disk
	b := &away{rig: &copied, truth: a.truth}
	var heard []stamp.Guess
	settle := func(c *away) {
		err := c.Settle(stamp.CellTime{Time: c.truth}, stamp.ShiftLimits{Guesses: heard, MustBeHeard: true}, c.now)
		if unheard, ok := errors.AsType[stamp.Unheard](err); ok {
			heard = append(heard, unheard...)
			err = c.Settle(stamp.CellTime{Time: c.truth}, stamp.ShiftLimits{Guesses: heard, MustBeHeard: true}, c.now)
		}
		c.must(err)
	}
	a.reboot(0)
	settle(a)
	b.wait(10 * time.Minute)
	b.reboot(0)
	first, _ := a.shipped(0)
	settle(b)
	rest, _ := b.shipped(1)
	var wrong error
	if got := billedAt(&rest[0]).Sub(billedAt(&first[0])); got != time.Second {
		wrong = fmt.Errorf("two events that were a second apart are billed %v apart", got)
	}
	testkit.Check(t, wrong)
}

// The machine is paused for an hour while it waits for its first epoch. The time is from a right clock, during the pause.
func TestP9AJournalWithNoEpochWatchesItsWallClock(t *testing.T) {
	a := newAway(t, 1)
	a.must(a.Close())
	a.options.Dir = "/new"
	a.reopen()
	happened := a.truth.Add(20 * time.Second)
	a.truth = a.truth.Add(time.Hour)
	for a.now.Wall = a.truth; a.truth < happened.Add(time.Hour); a.wait(time.Second) {
		a.do(a.NextMark(a.now))
	}
	a.must(a.Begin(7, 1, a.truth, a.now))
	a.must(a.settle())
	a.save(dated(about(event.Claim, "sb"), happened))
	a.wantLastBilledAt(happened)
}

// The host's time was checked, and after a reboot it agrees with a cell that is an hour slow.
func TestP9ACheckedTimeIsNotShiftedForASlowCell(t *testing.T) {
	a := newAway(t, 1)
	a.keepUp(time.Minute)
	a.wait(10 * time.Second)
	happened, hold := a.truth, a.hold(MaxHoldTTL)
	a.reboot(-time.Hour)
	a.save(held(about(event.Reap, "sb"), hold))
	a.must(a.Settle(stamp.CellTime{Time: a.now.Wall}, stamp.ShiftLimits{}, a.now))
	a.wantLastBilledAt(happened)
}

// A new host's clock is slow from the middle of its first boot. It enrols in its second, and its agent restarts.
func TestP9AClockFromABootBeforeEnrolmentIsNotTakenForRight(t *testing.T) {
	a := newAway(t, 1)
	a.must(a.Close())
	a.options.Dir = "/new"
	a.reopen()
	a.wait(time.Second)
	a.now.Wall = a.truth.Add(-time.Hour)
	a.NoteAlive(a.now)
	happened, read := a.truth, a.now.Wall
	a.disk.Crash()
	a.wait(time.Second)
	a.options.BootID, a.now.Boot = "second", 10*time.Second
	a.reopen()
	a.must(a.Begin(7, 1, a.truth, a.now))
	a.must(a.settle())
	a.must(a.Close())
	a.reopen()
	a.save(dated(about(event.Claim, "sb"), read))
	a.wantLastBilledAt(happened)
}

// The boot's first stamps are truly below the floor. Its clock is fast, then right, and then fast again.
func TestP9TwoSpellsOfALostBootKeepTheirDistanceAtTheFloor(t *testing.T) {
	a := newAway(t, 1)
	a.disk.Crash()
	a.options.BootID, a.now.Wall = "lost", a.truth.Add(time.Hour)
	a.reopen()
	for _, wrong := range []time.Duration{time.Hour, 0, time.Hour, 0} {
		a.now.Wall = a.truth.Add(wrong)
		a.work()
	}
	a.reboot(0)
	a.must(a.settle())
	events, _ := a.shipped(0)
	for i, e := range events {
		if billedAt(&e) != a.happened[i] {
			t.Errorf("it happened at %v, and lands as %+v", a.happened[i], e)
		}
	}
}

// The wall clock is wrong, and the cell's messages are held up for two seconds. Later its clock really falls behind.
func TestP9ALateReadingOfTheCellClockMovesNoKeptTime(t *testing.T) {
	a := newAway(t, 1)
	a.now.Wall = a.truth.Add(time.Hour)
	a.must(a.settle())
	a.wait(2 * time.Second)
	for late := 2 * time.Second; late >= 0; late -= 200 * time.Millisecond {
		a.Observe(stamp.CellTime{Time: a.truth.Add(-late)}, a.now)
		if off := a.Time(a.now).Sub(a.truth); off != 0 {
			t.Fatalf("a reading that is %v late leaves it %v off", late, off)
		}
	}
	for range 200 {
		a.wait(time.Second)
		a.Observe(stamp.CellTime{Time: a.truth.Add(-2 * time.Second)}, a.now)
	}
	if off := a.Time(a.now).Sub(a.truth); off != -time.Second {
		t.Errorf("it has followed a cell clock that is 2 s behind by %v", off)
	}
}

// Two boots are nearly 7 s slow. Only the first stamp is further below the floor than a sound clock can be.
func TestP9ALostBootThatRisesIntoTheFloorsReachKeepsItsDurations(t *testing.T) {
	a := newAway(t, 1)
	a.now.Wall = a.mark.Ceiling.Add(-a.options.MaxSkew - stamp.CeilingLead - 3*time.Second/2)
	for _, boot := range []string{"first", "second"} {
		a.disk.Crash()
		a.options.BootID = boot
		a.reopen()
		a.work()
		a.wait(time.Second)
	}
	a.reboot(0)
	a.must(a.settle())
	events, _ := a.shipped(0)
	if got := billedAt(&events[2]).Sub(billedAt(&events[1])); got != time.Second {
		t.Errorf("two events that were a second apart are billed %v apart", got)
	}
}
