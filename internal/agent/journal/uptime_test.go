package journal

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// newTracked returns a journal that is cut off from a cell at level 2.
func newTracked(t *testing.T, seed uint64) *away {
	a := newAway(t, seed)
	a.must(a.RaiseLevel(level.Tracked))
	return a
}

func tracked(kind event.Type, sandbox string, values ...event.Value) event.Event {
	e := about(kind, sandbox, values...)
	e.Tracked = true
	return e
}

func noted(kind event.NoteKind, sandbox string) event.Event {
	e := tracked(event.Note, sandbox)
	if e.Note = kind; kind == event.Heard {
		e.Change = "0123456789ab"
	}
	return e
}

// readNow dates an event by both of the host's clocks.
func (a *away) readNow(e event.Event) event.Event {
	e.Time, e.Hints = a.now.Wall, &event.Hints{Uptime: event.Uptime{BootID: a.options.BootID, Elapsed: a.now.Boot}}
	return e
}

func signOf(b stamp.Break) event.Event {
	e := dated(noted(event.Sign, "sb"), b.Shown)
	e.Hints = &event.Hints{Uptime: b.At}
	return e
}

// clone returns an image of the disk, whose journal is not open yet.
func (a *away) clone() *away {
	copied := *a.rig
	copied.disk = a.disk.Clone()
	copied.options.FS = copied.disk
	return &away{rig: &copied, truth: a.truth}
}

func (a *away) lastSaved() event.Event {
	events, _ := a.shipped(a.Saved().Seq - 1)
	return events[len(events)-1]
}

func (a *away) bootOf(e event.Event) event.Boot {
	a.t.Helper()
	a.save(e)
	return a.lastSaved().Boot
}

func (a *away) bootAt(t event.Time) event.Boot {
	a.t.Helper()
	return a.bootOf(dated(tracked(event.Renew, "sb"), t))
}

func (a *away) present() event.Boot {
	a.t.Helper()
	return a.bootOf(tracked(event.Renew, "sb"))
}

func (a *away) suspend(d time.Duration) {
	a.wait(d)
	a.now.Suspended += d
}

func (a *away) restart() {
	a.disk.Kill()
	a.reopen()
}

// breaks are the ways in which a host's sandboxes can stand still for about a minute.
var breaks = map[string]func(*away){
	"a reboot":                 func(a *away) { a.reboot(0) },
	"a reboot to a slow clock": func(a *away) { a.reboot(-time.Hour) },
	"a reboot to a fast clock": func(a *away) { a.reboot(time.Hour) },
	"a suspension":             func(a *away) { a.suspend(time.Minute) },
	"a suspension with no agent": func(a *away) {
		a.disk.Kill()
		a.suspend(time.Minute)
		a.reopen()
	},
	"a pause": func(a *away) {
		a.truth, a.now.Wall = a.truth.Add(time.Minute), a.now.Wall.Add(time.Minute)
	},
	"a move to a machine that has long been up": func(a *away) {
		a.disk.Crash()
		a.wait(time.Minute)
		a.options.BootID, a.now = a.options.BootID+"+", clock.Now{Wall: a.truth, Boot: a.now.Boot + 100*time.Hour}
		a.reopen()
	},
}

func TestABootEndsWhereTheHostStoodStill(t *testing.T) {
	for name, interrupt := range breaks {
		for _, checked := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, checked %t", name, checked), func(t *testing.T) {
				a := newTracked(t, 1)
				first, early := a.present(), a.truth.Add(10*time.Second)
				a.wait(20 * time.Second)
				a.present()
				down := a.truth
				a.do(a.NextMark(a.now))
				interrupt(a)
				a.wait(200 * time.Millisecond)
				if checked {
					a.must(a.settle())
				}
				second := a.present()
				if !first.Valid() || !second.Valid() || first == "" || second == "" || first == second || a.Boot(a.now) != second {
					t.Fatalf("the boots are %q and %q", first, second)
				}
				for range 2 {
					a.wait(10 * time.Second)
					list := a.List(a.now)
					if len(list.Breaks) != 1 || list.Breaks[0].Down != down || list.Boot != second {
						t.Fatalf("the host went down at %v, and the list is %+v", down, list)
					}
					if got := a.bootOf(signOf(list.Breaks[0])); got != first {
						t.Errorf("the sign has boot %q, want %q", got, first)
					}
					resumed := dated(tracked(event.Renew, "sb"), list.Breaks[0].Resumed)
					if resumed.Hints = (&event.Hints{Uptime: list.Breaks[0].ResumedAt}); a.bootOf(resumed) != second {
						t.Errorf("the first moment after the break has boot %q, want %q", a.lastSaved().Boot, second)
					}
					for at, want := range map[event.Time]event.Boot{early: first, down: first, a.now.Wall.Add(-2 * time.Second): second} {
						if got := a.bootAt(at); got != want {
							t.Errorf("%v after the host went down, the boot is %q, want %q", at.Sub(down), got, want)
						}
					}
					if got := a.bootAt(down.Add(30 * time.Second)); got != "" {
						t.Errorf("the outage has boot %q", got)
					}
					if got := a.BreaksSince(early, event.Uptime{}, a.now); len(got) != 1 || len(a.BreaksSince(a.now.Wall, event.Uptime{}, a.now)) != 0 {
						t.Errorf("the breaks since an early time are %+v", got)
					}
					a.do(a.NextMark(a.now))
					a.restart()
				}
			})
		}
	}
}

func TestABootOutlastsWhatStopsNoSandbox(t *testing.T) {
	for name, upset := range map[string]func(*away){
		"a restart":            (*away).restart,
		"an hour of no agent":  func(a *away) { a.disk.Kill(); a.wait(time.Hour); a.reopen() },
		"a step back":          func(a *away) { a.now.Wall = a.now.Wall.Add(-time.Hour) },
		"a small step forward": func(a *away) { a.now.Wall = a.now.Wall.Add(4 * time.Second) },
	} {
		a := newTracked(t, 1)
		want := a.present()
		a.wait(time.Second)
		upset(a)
		if got := a.present(); got != want || len(a.List(a.now).Breaks) > 0 {
			t.Errorf("after %s, boot %q is %q", name, want, got)
		}
	}
}

// Neither of the host's clocks shows the pause, and the events that follow the cell's word are shifted past it.
func TestABootEndsWhenOnlyTheCellShowsAPause(t *testing.T) {
	a := newTracked(t, 1)
	before := a.present()
	a.wait(time.Second)
	a.truth = a.truth.Add(time.Minute)
	if a.settle() == nil {
		t.Fatal("the cell's clock alone has settled the time")
	}
	after, happened := a.present(), a.truth
	a.wait(time.Second)
	a.now.Wall = a.truth
	a.must(a.settle())
	a.wantLastBilledAt(happened)
	if after == before || a.lastSaved().Boot != after {
		t.Errorf("boot %q is %q after the pause, and ships as %q", before, after, a.lastSaved().Boot)
	}
}

func TestTwoCopiesShareOnlyTheBootsFromBeforeTheyParted(t *testing.T) {
	a := newTracked(t, 1)
	a.suspend(time.Minute)
	shared, sharedAt := a.present(), a.truth
	a.do(a.NextMark(a.now))
	b := a.clone()
	a.wait(10 * time.Second)
	unseenAt := a.truth
	a.suspend(time.Minute)
	own := a.present()
	b.wait(70 * time.Second)
	b.options.BootID = "elsewhere"
	b.reboot(0)
	if got := b.present(); got == own || got == shared {
		t.Errorf("the copy is in boot %q, and its original has had %q and %q", got, shared, own)
	}
	if got := b.bootAt(sharedAt); got != shared {
		t.Errorf("the copy calls boot %q %q", shared, got)
	}
	if got := b.bootAt(unseenAt); got != "" {
		t.Errorf("the copy gives boot %q to a time that only its original watched", got)
	}
}

func TestAGuessedShiftRenamesEveryEventOfItsBoot(t *testing.T) {
	a := newTracked(t, 1)
	right := a.present()
	a.reboot(-time.Hour)
	a.present()
	a.wait(5 * time.Second)
	late := a.readNow(tracked(event.Renew, "sb"))
	a.wait(5 * time.Second)
	a.present()
	a.reboot(0)
	a.save(signOf(a.List(a.now).Breaks[1]))
	present := a.present()
	a.must(a.settle())
	a.restart()
	a.save(late, signOf(a.List(a.now).Breaks[1]))
	e, _ := a.shipped(0)
	if e[0].Boot != right || e[4].Boot != present || !e[1].Boot.Guessed() || !e[1].Boot.Valid() {
		t.Fatalf("the events are %+v", e)
	}
	for i, after := range map[int]time.Duration{2: 10 * time.Second, 3: 10 * time.Second, 5: 5 * time.Second, 6: 10 * time.Second} {
		if got := billedAt(&e[i]).Sub(billedAt(&e[1])); e[i].Boot != e[1].Boot || got != after {
			t.Errorf("event %d is in boot %q, %v after one in %q; want %v", i, e[i].Boot, got, e[1].Boot, after)
		}
	}
}

// The floor stands still while a host is cut off, so it says nothing of when the boot before ended.
func TestP9ALostSlowBootIsPlacedAfterALongBootWithARightClock(t *testing.T) {
	for _, next := range []time.Duration{0, -time.Hour + 10*time.Minute} {
		a := newAway(t, 1)
		a.wait(20 * time.Minute)
		a.work()
		a.do(a.NextMark(a.now))
		a.reboot(-time.Hour)
		a.work()
		a.reboot(next)
		a.must(a.settle())
		events, _ := a.shipped(0)
		for _, e := range events[3:] {
			if at := billedAt(&e); at < a.happened[2] || at > a.truth {
				t.Errorf("an event of the lost boot is billed %v after the last of the boot before", at.Sub(a.happened[2]))
			}
		}
	}
}

// Each event is dated when it happens, and saved then or after any number of further breaks and restarts.
func TestNoBootSpansABreak(t *testing.T) {
	names := slices.Sorted(maps.Keys(breaks))
	seeds := testkit.Seeds(uint64(400))
	for seed := range seeds {
		a, random := newTracked(t, seed), rand.New(rand.NewPCG(seed, 0))
		var waiting []event.Event
		stretch, stretchOf := 0, map[string]int{}
		for i := range 60 {
			a.wait(time.Duration(1+random.IntN(20_000)) * time.Millisecond)
			a.do(a.NextMark(a.now))
			e := a.readNow(tracked(event.Renew, fmt.Sprint(i)))
			stretchOf[e.Sandbox] = stretch
			switch n := random.IntN(12); {
			case n < 2:
				breaks[names[random.IntN(len(names))]](a)
				stretch++
			case n < 3:
				a.restart()
			case n < 4:
				_ = a.settle() // the clocks may disagree
			case n < 6:
				a.save(tracked(event.Renew, e.Sandbox))
			case n < 9:
				waiting = append(waiting, e)
			default:
				a.save(append(waiting, e)...)
				waiting = nil
			}
		}
		a.now.Wall = a.truth
		a.must(a.settle())
		events, _ := a.shipped(0)
		seen := map[event.Boot]int{}
		for _, e := range events {
			if first, known := seen[e.Boot]; known && first != stretchOf[e.Sandbox] && e.Boot != "" {
				t.Fatalf("seed %d: boot %q has events of stretches %d and %d", seed, e.Boot, first, stretchOf[e.Sandbox])
			}
			seen[e.Boot] = stretchOf[e.Sandbox]
		}
		if len(seen) < 2 && stretch > 5 {
			t.Fatalf("seed %d: %d breaks leave the boots %v", seed, stretch, seen)
		}
	}
}

// The first machine has stayed up, and its kernel's id is the same on both sides of the absence.
func TestADiskThatComesBackToItsMachineBeginsAnotherBoot(t *testing.T) {
	a := newTracked(t, 1)
	home, first := a.options.BootID, a.present()
	a.do(a.NextMark(a.now))
	left, uptime := a.truth, a.now.Boot
	a.reboot(0)
	away := a.present()
	a.wait(time.Minute)
	a.do(a.NextMark(a.now))
	a.disk.Kill()
	a.wait(time.Minute)
	a.options.BootID, a.now.Boot = home, uptime+a.truth.Sub(left)
	a.reopen()
	if got := a.bootAt(a.truth.Add(-30 * time.Second)); got != "" {
		t.Errorf("a time at which the disk was on neither machine has boot %q", got)
	}
	if got := a.present(); got == first || got == away {
		t.Errorf("it is in boot %q, after %q and %q", got, first, away)
	}
}

func TestTheMarkKeepsThePresentBootWhenTheSpellsAreLost(t *testing.T) {
	a := newTracked(t, 1)
	before := a.truth
	a.suspend(time.Minute)
	want := a.present()
	a.wait(10 * time.Second)
	a.do(a.NextMark(a.now))
	a.disk.Kill()
	a.must(a.disk.Remove(filepath.Join(a.options.Dir, stamp.SpellsFile)))
	a.must(a.disk.Remove(filepath.Join(a.options.Dir, stamp.SpareFile)))
	a.reopen()
	if early, late := a.bootAt(before), a.bootAt(a.truth.Add(-5*time.Second)); early != "" || late != want {
		t.Errorf("the times before and after the suspension have boots %q and %q, want none and %q", early, late, want)
	}
}

// The wall clock is wrong only between two rounds of the upkeep, and the caller's first try is refused.
func TestP9ARefusedAppendShowsTheJournalAWrongClock(t *testing.T) {
	a := newAway(t, 1)
	a.keepUp(time.Minute)
	a.unsettled = errors.New("the state cannot be written")
	a.now.Wall = a.truth.Add(-25 * time.Second)
	claim, claimed := dated(about(event.Claim, "sb"), a.now.Wall), a.truth
	a.refuses(cell.Unavailable, claim)
	a.wait(100 * time.Millisecond)
	a.now.Wall, a.unsettled = a.truth, nil
	a.save(claim)
	a.must(a.settle())
	a.wantLastBilledAt(claimed)
}
