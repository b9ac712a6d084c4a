package journal

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func newLevelled(t *testing.T, at int) *rig {
	r := newRig(t, 1)
	r.must(r.RaiseLevel(at))
	return r
}

// withUptime dates an event by both clocks.
func (r *rig) withUptime(e event.Event) event.Event {
	e.Time, e.Hints = r.now.Wall, &event.Hints{Uptime: event.Uptime{BootID: r.options.BootID, Elapsed: r.now.Boot}}
	return e
}

// powerOff keeps the machine off for a while, and starts the journal a second after the next boot.
func (r *rig) powerOff(d time.Duration) {
	r.must(r.markReboot(r.now)) // as a mark does about once a second
	r.disk.Crash()
	r.options.BootID += "+"
	r.now.Wall, r.now.Boot = r.now.Wall.Add(d+time.Second), time.Second
	r.reopen()
}

func TestBug3005NoEventAfterARebootChargesTheOutage(t *testing.T) {
	for _, lease := range []time.Duration{0, 30 * time.Second} {
		for _, first := range []event.Type{event.Renew, event.Wake, event.Adopt, event.Claim, event.Hibernate, event.Reap} {
			for _, at := range []int{level.Tracked, level.Named} {
				r, claim, want := newLevelled(t, at), about(event.Claim, "sb"), time.Second
				if lease > 0 {
					claim = claimFor("sb", lease, false)
				}
				r.save(claim)
				r.pass(time.Second)
				r.powerOff(time.Hour)
				r.save(dated(about(first, "sb"), r.now.Wall))
				if r.pass(time.Second); !first.IsStop() {
					r.save(about(event.Reap, "sb"))
					want += time.Second
				}
				if at == level.Tracked {
					r.wantGuessed(1)
					if events, _ := r.shipped(1); events[0].NeedsLevel3() {
						t.Errorf("at level 2 it saves %+v", events[0])
					}
					continue
				}
				if got := r.chargedTimes(r.Saved().Seq)["sb"]; got != want {
					t.Errorf("with a lease of %v and a %v, %v are charged as %v", lease, first, want, got)
				}
				r.wantGuessed(1)
			}
		}
	}
}

// Sandboxes with no tracker are restored after each outage. Their daemon swaps, batches and retries their renews.
func TestP9OnlyTimeForWhichTheMachineWasUpIsCharged(t *testing.T) {
	for seed := range uint64(60) {
		r, random := newLevelled(t, cell.HighestLevel), rand.New(rand.NewPCG(seed, 0))
		names, ran, sent := []string{"leased", "unleased"}, time.Duration(0), 0
		r.save(claimFor(names[0], time.Minute, false), about(event.Claim, names[1]))
		for range 8 {
			if random.IntN(3) == 0 && r.Saved().Seq > 2 {
				_, err := r.ReapAll(r.now)
				r.must(err)
				r.exits = append(r.exits, r.Saved().Seq)
			}
			for range 1 + random.IntN(2) {
				r.powerOff(time.Duration(1+random.IntN(7200)) * time.Second)
			}
			if random.IntN(2) == 0 {
				r.pass(0) // or else its clock is unchecked at first
			}
			var renews []event.Event
			for range 3 {
				for _, name := range names {
					renews = append(renews, r.withUptime(about(event.Renew, name)))
				}
				r.now.Wall, r.now.Boot, ran = r.now.Wall.Add(2*time.Second), r.now.Boot+2*time.Second, ran+2*time.Second
			}
			sent++
			renews = withIDs(fmt.Sprint(sent, "-"), renews)
			random.Shuffle(len(renews), func(i, k int) { renews[i], renews[k] = renews[k], renews[i] })
			for some := range slices.Chunk(renews, 1+random.IntN(4)) {
				r.save(some...)
				if random.IntN(4) == 0 {
					r.pass(0)
				}
				if random.IntN(4) == 0 {
					r.must(r.Trim(r.now))
					r.disk.Kill()
					r.reopen()
					r.save(some...)
				}
			}
			r.pass(0)
		}
		r.save(about(event.Reap, names[0]), about(event.Reap, names[1]))
		if charged := r.chargedTimes(r.Saved().Seq); charged[names[0]] != ran || charged[names[1]] != ran {
			t.Fatalf("seed %d: %v are charged as %v", seed, ran, charged)
		}
		events, _ := r.shipped(0)
		if i := slices.IndexFunc(events, func(e event.Event) bool { return e.Guessed != (e.Down != event.Unset) }); i >= 0 {
			t.Fatalf("seed %d: a renew with a down must be marked, and no other event: %+v", seed, events[i])
		}
	}
}

func TestADownByAnUncheckedClockIsMarked(t *testing.T) {
	r := newLevelled(t, cell.HighestLevel)
	r.powerOff(time.Minute)
	r.save(about(event.Claim, "sb"))
	r.powerOff(time.Minute)
	r.save(about(event.Renew, "sb"))
	r.pass(0)
	r.wantGuessed(1)
}

// Each sandbox runs for a minute with no agent, and is restored ten seconds before its next event.
func TestBug3640TimeAroundARebootIsChargedOrMarked(t *testing.T) {
	const ran = 61*time.Second + 11*time.Second
	for _, agent := range []string{"killed", "stopped", "in a container"} {
		for _, lease := range []time.Duration{0, 5 * time.Minute} {
			for _, c := range []struct {
				stop  string
				wakes bool
				marks int
			}{{"dated", true, 0}, {"undated", true, 1}, {"none", true, 1}, {"none", false, 1}} {
				r, claim := newLevelled(t, cell.HighestLevel), about(event.Claim, "sb")
				if lease > 0 {
					claim = claimFor("sb", lease, false)
				}
				r.save(claim)
				r.pass(time.Second)
				if r.must(r.markReboot(r.now)); agent == "stopped" {
					r.must(r.Close())
				}
				r.disk.Crash()
				r.now.Wall, r.now.Boot = r.now.Wall.Add(time.Minute), r.now.Boot+time.Minute
				lastSeen := r.withUptime(about(event.Hibernate, "sb"))
				if r.now.Wall, r.now.Boot = r.now.Wall.Add(time.Hour), r.now.Boot+time.Hour; agent != "in a container" {
					r.now.Boot = time.Second
				}
				r.options.BootID += "+"
				r.reopen()
				r.pass(0)
				switch c.stop {
				case "dated":
					r.save(lastSeen)
				case "undated":
					r.save(about(event.Hibernate, "sb"))
				}
				if r.pass(time.Second); c.wakes {
					r.save(about(event.Wake, "sb"))
				}
				r.pass(10 * time.Second)
				r.save(about(event.Renew, "sb"))
				r.pass(time.Second)
				r.save(about(event.Reap, "sb"))
				if got := r.chargedTimes(r.Saved().Seq)["sb"]; got > ran || (got == ran) != (c.marks == 0) {
					t.Errorf("agent %s, lease %v, %+v: %v are charged as %v", agent, lease, c, ran, got)
				}
				r.wantGuessed(c.marks)
			}
		}
	}
}

// followManualAfterAReboot has a sandbox outlive its agent by a minute. After the reboot, its daemon sends the missed renew
// and the stop with their uptimes, and then a wake. It returns an error unless the bill is exact and has no mark.
func followManualAfterAReboot(t *testing.T, kernelStaysUp bool) error {
	r := newLevelled(t, cell.HighestLevel)
	r.save(claimFor("sb", 5*time.Minute, false))
	r.disk.Crash()
	var missed []event.Event
	for _, kind := range []event.Type{event.Renew, event.Hibernate} {
		r.elapse(30 * time.Second)
		missed = append(missed, r.withUptime(about(kind, "sb")))
	}
	if r.elapse(time.Hour); !kernelStaysUp {
		r.now.Boot = time.Second
	}
	r.options.BootID += "+"
	r.reopen()
	r.pass(0)
	r.save(missed...)
	r.save(r.withUptime(about(event.Wake, "sb")))
	r.pass(10 * time.Second)
	r.save(r.withUptime(about(event.Reap, "sb")))
	events, _ := r.shipped(0)
	marked := slices.ContainsFunc(events, func(e event.Event) bool { return e.Guessed })
	if got := r.chargedTimes(r.Saved().Seq)["sb"]; got != 70*time.Second || marked {
		return fmt.Errorf("70 s are charged as %v, marked=%t", got, marked)
	}
	return nil
}

func TestP9ADaemonThatDatesWhatItMissedGetsNoMarkAfterAReboot(t *testing.T) {
	testkit.Check(t, followManualAfterAReboot(t, false))
}

func TestBug3761AContainersNewBootCutsNoDatedTime(t *testing.T) {
	testkit.Check(t, followManualAfterAReboot(t, true))
}

// Sandboxes outlive their agent, and their daemon later dates what it missed. The same story runs on a machine that reboots, and
// in a container. The journal is killed between appends, so that its list comes from its records.
func TestBug3761AContainerBillsAsAMachineThatReboots(t *testing.T) {
	type outcome struct {
		charged map[string]time.Duration
		marks   []string
	}
	tell := func(seed uint64, kernelStaysUp bool) (o outcome) {
		r, random, names := newLevelled(t, cell.HighestLevel), rand.New(rand.NewPCG(seed, 0)), []string{"a", "b", "c"}
		for _, name := range names {
			r.save(claimFor(name, 5*time.Minute, false))
		}
		if random.IntN(3) == 0 {
			_, err := r.ReapAll(r.now)
			r.must(err)
			r.exits = append(r.exits, r.Saved().Seq)
		}
		r.disk.Crash()
		var events []event.Event
		say := func(kinds ...event.Type) {
			r.elapse(10 * time.Second)
			for _, name := range names {
				if i := random.IntN(len(kinds) + 1); i < len(kinds) {
					events = append(events, r.withUptime(about(kinds[i], name)))
				}
			}
		}
		say(event.Renew)
		say(event.Renew, event.Hibernate)
		if r.elapse(time.Hour); !kernelStaysUp {
			r.now.Boot = time.Second
		}
		r.options.BootID += "+"
		say(event.Wake, event.Renew) // before the agent is up
		r.elapse(time.Second)
		r.reopen()
		r.pass(0)
		say(event.Renew)
		for some := range slices.Chunk(events, 1+random.IntN(6)) {
			if r.save(some...); random.IntN(2) == 0 {
				r.disk.Kill()
				r.reopen()
				r.pass(0)
			}
		}
		for _, name := range names {
			r.save(r.withUptime(about(event.Reap, name)))
		}
		shipped, _ := r.shipped(0)
		for _, e := range shipped {
			if e.Guessed {
				o.marks = append(o.marks, fmt.Sprint(e.Sandbox, e.Type, e.Time, e.Down))
			}
		}
		o.charged = r.chargedTimes(r.Saved().Seq)
		return o
	}
	for seed := range uint64(200) {
		if got, want := tell(seed, true), tell(seed, false); !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: a container has %v, and a machine %v", seed, got, want)
		}
	}
}

// A forced exit says when the sandbox ended. With no wake, nothing says when it was restored.
func TestBug3641ASandboxThatIsRestoredWithNoWakeIsMarked(t *testing.T) {
	r := newLevelled(t, cell.HighestLevel)
	r.save(about(event.Claim, "renewed"), about(event.Claim, "reaped"), about(event.Claim, "woken"), about(event.Claim, "dead"))
	_, err := r.ReapAll(r.now)
	r.must(err)
	r.powerOff(time.Minute)
	r.pass(50 * time.Minute)
	r.save(about(event.Wake, "woken"), about(event.Reap, "dead"))
	r.wantGuessed(0)
	r.save(about(event.Renew, "renewed"), dated(about(event.Reap, "reaped"), r.now.Wall))
	r.wantGuessed(2)
}

func TestBug3305AnUntrackedEventThatChargesASuspensionIsMarked(t *testing.T) {
	r := newLevelled(t, cell.HighestLevel)
	r.save(about(event.Claim, "sb"), about(event.Claim, "late"), claimFor("tracked", time.Minute, true), claimFor("lapsed", time.Millisecond, false))
	r.pass(time.Second)
	r.NoteAlive(r.now)
	before := r.withUptime(about(event.Hibernate, "late"))
	r.now = clock.Now{Wall: r.now.Wall.Add(time.Hour), Boot: r.now.Boot + time.Hour, Suspended: time.Hour}
	r.save(before)
	r.save(about(event.Wake, "late"), tracked(event.Renew, "tracked"), about(event.Renew, "lapsed"), about(event.Claim, "new"))
	r.wantGuessed(0)
	r.save(about(event.Renew, "sb"))
	r.save(about(event.Reap, "sb"), about(event.Reap, "new"), about(event.Reap, "late"))
	r.wantGuessed(1)
}

func TestBug3301AnEventOfABootBetweenTwoOutagesChargesNeither(t *testing.T) {
	r := newLevelled(t, cell.HighestLevel)
	r.save(about(event.Claim, "sb"))
	r.pass(time.Second)
	first := r.withUptime(about(event.Renew, "sb"))
	r.powerOff(time.Hour)
	r.pass(0)
	second := r.withUptime(about(event.Renew, "sb"))
	r.pass(time.Second)
	third := r.withUptime(about(event.Renew, "sb"))
	r.powerOff(time.Hour)
	r.pass(0)
	r.save(first, second)
	r.save(third, about(event.Renew, "sb"))
	r.pass(time.Second)
	r.save(about(event.Reap, "sb"))
	if got := r.chargedTimes(r.Saved().Seq)["sb"]; got != 3*time.Second {
		t.Errorf("3 s are charged as %v", got)
	}
	r.wantGuessed(2)
}

func TestACallerCannotGiveADown(t *testing.T) {
	r, e := newLevelled(t, cell.HighestLevel), about(event.Renew, "sb")
	e.Down = start
	r.refuses(cell.Invalid, e)
}

func TestBug2232ANewJournalMarksItsFirstRenewOfARunThatAnotherBegan(t *testing.T) {
	for _, heard := range []bool{false, true} {
		r := newLevelled(t, cell.HighestLevel)
		r.options.Dir = "/new"
		r.reopen()
		r.must(r.Begin(7, 2, r.now.Wall, r.now))
		r.must(r.RaiseLevel(cell.HighestLevel))
		if r.pass(time.Second); heard {
			r.recallAll([]event.Event{dated(about(event.Claim, "old"), start)})
		}
		r.save(about(event.Claim, "own"), about(event.Renew, "own"), about(event.Reap, "slept"), tracked(event.Renew, "tracked"))
		r.wantGuessed(0)
		r.save(about(event.Renew, "old"), about(event.Renew, "old"))
		r.save(about(event.Renew, "old"), about(event.Renew, "own"))
		r.wantGuessed(1)
	}
}

func TestBug2355ATimeThatAnUnwatchedClockMayHaveGivenIsMarked(t *testing.T) {
	for _, c := range []struct {
		name              string
		away, slow, later time.Duration
		uptime            bool
		marks             int
	}{
		{name: "dated in the absence", away: time.Hour, slow: 10 * time.Minute, marks: 1},
		{name: "dated in it, and sent long after", away: time.Hour, slow: 10 * time.Minute, later: time.Hour, marks: 1},
		{name: "dated while the journal watched", away: time.Minute, slow: 10 * time.Minute, marks: 1},
		{name: "dated then, and sent long after", away: time.Minute, slow: 10 * time.Minute, later: time.Hour},
		{name: "with an uptime", away: time.Hour, slow: 10 * time.Minute, uptime: true},
		{name: "after an absence within the skew", away: 4 * time.Second, slow: 10 * time.Minute},
		{name: "at once, by a right clock", away: time.Hour},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := newLevelled(t, cell.HighestLevel)
			r.must(r.Close())
			r.now.Wall, r.now.Boot = r.now.Wall.Add(c.away), r.now.Boot+c.away
			e, happened := r.withUptime(usage("m")), r.now.Wall
			if e.Time = e.Time.Add(-c.slow); !c.uptime { // and the clock is then put right
				e.Hints = nil
			}
			r.reopen()
			r.pass(c.later)
			r.beDown(0)
			var packed event.Packed // as the agent gives it
			r.must(packed.Add(&e))
			_, err := r.AppendAll(&packed, make([]dedupe.Saved, 1), r.now)
			r.must(err)
			r.Flush()
			r.wantGuessed(c.marks)
			if events, _ := r.shipped(0); c.uptime && billedAt(&events[0]) != happened {
				t.Errorf("it happened at %v, and is saved as %+v", happened, events[0])
			}
		})
	}
}

func TestBug2355ACutOffHostsStampsAreMarkedOnceAPauseIsFound(t *testing.T) {
	a := newAway(t, 1)
	a.must(a.RaiseLevel(cell.HighestLevel))
	a.save(about(event.Claim, "sb"))
	a.truth = a.truth.Add(time.Hour) // which both of its clocks leave out
	a.wait(time.Minute)
	a.save(about(event.Renew, "sb"))
	a.wantGuessed(0)
	a.now.Wall = a.truth
	a.must(a.Settle(stamp.CellTime{Time: a.truth}, stamp.ShiftLimits{}, a.now))
	a.NoteAlive(a.now)
	a.save(about(event.Reap, "sb"))
	a.wantGuessed(2)
}

// By its time, an event that follows the correction is earlier than the first of the boot. A Down would cut the wake before it short.
func TestP9AFastClockThatIsPutRightGivesNoLaterRunADown(t *testing.T) {
	for _, checked := range []bool{false, true} {
		for _, stampFirst := range []bool{false, true} {
			a := newAway(t, 1)
			a.must(a.RaiseLevel(cell.HighestLevel))
			a.save(about(event.Claim, "sb"))
			a.reboot(time.Hour)
			for _, kind := range []event.Type{event.Renew, event.Hibernate, event.Wake} {
				a.save(about(kind, "sb"))
				a.wait(10 * time.Second)
			}
			if a.now.Wall = a.truth; checked {
				a.must(a.settle())
			}
			if stampFirst {
				a.save(about(event.Renew, "sb"))
			}
			a.save(a.withUptime(about(event.Reap, "sb")))
			a.must(a.settle())
			if got := a.chargedTimes(a.Saved().Seq)["sb"]; got != 20*time.Second {
				t.Errorf("checked %t, a stamp first %t: 20 s are charged as %v", checked, stampFirst, got)
			}
		}
	}
}

// The daemon dates its first event after the boot, and before the journal opens.
func TestBug5443ASlowClockAfterABootChargesNoOutage(t *testing.T) {
	const outage = 10 * time.Minute
	const overlaps = -outage - 9*time.Second // both boots show the time of that event, so only its uptime tells
	for _, wrong := range []time.Duration{0, -time.Hour, -outage, overlaps, -outage - 15*time.Second, time.Hour} {
		for _, first := range []event.Type{event.Renew, event.Wake, event.Adopt, event.Claim} {
			for _, uptimes := range []bool{wrong == overlaps, true} {
				for _, restart := range []bool{false, true} {
					r := newLevelled(t, cell.HighestLevel)
					r.save(about(event.Claim, "sb"))
					r.pass(3 * time.Second)
					r.must(r.markReboot(r.now))
					r.disk.Crash()
					r.options.BootID += "+"
					r.now.Wall, r.now.Boot = r.now.Wall.Add(outage+wrong), 0
					after := func(d time.Duration, kind event.Type) event.Event {
						r.now.Wall, r.now.Boot = r.now.Wall.Add(d), r.now.Boot+d
						if uptimes {
							return r.withUptime(about(kind, "sb"))
						}
						return dated(about(kind, "sb"), r.now.Wall)
					}
					restored := after(8*time.Second, first)
					after(2*time.Second, first)
					r.reopen()
					r.save(restored)
					if restart {
						r.disk.Kill()
						r.reopen()
					}
					r.save(after(4*time.Second, event.Reap))
					r.now.Wall = r.now.Wall.Add(-wrong)
					r.pass(0)
					if got := r.chargedTimes(r.Saved().Seq)["sb"]; got != 9*time.Second {
						t.Errorf("a clock %v wrong, a %v, uptimes %t, a restart %t: 9 s are charged as %v", wrong, first, uptimes, restart, got)
					}
				}
			}
		}
	}
}
