package journal

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
)

func TestP9ASmallStepBackPutsNoEventBeforeItsSandboxsPrevious(t *testing.T) {
	for _, how := range []string{"stamp", "hold", "time", "time, in one append", "time, after a restart", "stamp, after a reboot"} {
		for _, step := range []time.Duration{50 * time.Millisecond, time.Second, 4 * time.Second} {
			if how == "stamp, after a reboot" {
				step = min(step, 2*time.Second)
			}
			t.Run(fmt.Sprint(how, ", ", step), func(t *testing.T) {
				a := newAway(t, 1)
				if a.keepUp(time.Minute); how == "stamp, after a reboot" {
					a.reboot(0)
				}
				a.save(about(event.Claim, "sb"))
				a.wait(3 * time.Second)
				first, events := a.Saved().Seq, []event.Event{dated(about(event.Hibernate, "sb"), a.now.Wall)}
				if a.NoteAlive(a.now); how != "time, in one append" {
					a.save(events...)
					events = nil
				}
				if how == "time, after a restart" {
					a.must(a.Close())
				}
				a.wait(step / 2)
				if a.now.Wall = a.now.Wall.Add(-step); how == "time, after a restart" {
					a.reopen()
				}
				wake := about(event.Wake, "sb")
				if how == "hold" {
					wake = held(wake, a.hold(0))
				} else if how[:4] == "time" {
					wake = dated(wake, a.now.Wall)
				}
				wake.ID = "wake"
				events = append(events, wake, about(event.Claim, "other"))
				saved := a.save(events...)[len(events)-2]
				if again := a.save(wake)[0]; !again.Duplicate || again.Time != saved.Time {
					t.Errorf("it is saved as %+v, and its retry gets %+v", saved, again)
				}
				a.must(a.settle())
				landed, _ := a.shipped(first)
				if billedAt(&landed[1]) != billedAt(&landed[0]) || landed[1].Time != saved.Time || billedAt(&landed[2]) != a.now.Wall {
					t.Errorf("at %v, the wake is saved as %+v, and they land as %+v", a.now.Wall, saved, landed)
				}
				if list := a.Running().Sandboxes; len(list) != 2 {
					t.Errorf("the list has %+v", list)
				}
			})
		}
	}
}

// The hibernate really came first, and is appended after the wake.
func TestP9AHoldFromBeforeASmallStepBackKeepsItsTime(t *testing.T) {
	a := newAway(t, 1)
	a.keepUp(time.Minute)
	hold := a.hold(0)
	a.wait(100 * time.Millisecond)
	a.save(about(event.Wake, "sb"))
	a.now.Wall = a.now.Wall.Add(-time.Second)
	if saved := a.save(held(about(event.Hibernate, "sb"), hold))[0]; saved.Moved || saved.Time != hold.Time {
		t.Errorf("the hold is %+v, and its event is saved as %+v", hold, saved)
	}
}

// Each last event really came before the one that was saved ahead of it.
func TestP9ALateEventKeepsItsTimeThroughASmallStepBack(t *testing.T) {
	for _, kinds := range [][]event.Type{{event.Reap, event.Adopt}, {event.Claim, event.Wake, event.Hibernate}, {event.Claim, event.Renew, event.Reap}} {
		a := newAway(t, 1)
		for _, kind := range kinds[:len(kinds)-1] {
			a.keepUp(time.Minute)
			a.save(about(kind, "sb"))
		}
		late := dated(about(kinds[len(kinds)-1], "sb"), a.now.Wall.Add(-100*time.Millisecond))
		a.now.Wall = a.now.Wall.Add(-time.Second)
		if saved := a.save(late)[0]; saved.Moved {
			t.Errorf("of %v, the last is saved as %+v", kinds, saved)
		}
	}
}

// The daemon has a clock of its own, and sends an adopt again after its reap has been saved.
func TestP9ARetryKeepsItsTimeThroughASmallStepBack(t *testing.T) {
	for _, reapFirst := range []bool{false, true} {
		a := newAway(t, 1)
		a.save(about(event.Claim, "sb"))
		a.keepUp(time.Minute)
		reap, adopt := dated(about(event.Reap, "sb"), a.truth), dated(about(event.Adopt, "sb"), a.truth.Add(-250*time.Millisecond))
		if reapFirst {
			a.save(reap)
			a.wait(3 * time.Second)
		}
		if a.now.Wall = a.now.Wall.Add(-400 * time.Millisecond); !reapFirst {
			a.save(reap)
		}
		a.save(adopt)
		if events, _ := a.shipped(a.Saved().Seq - 1); billedAt(&events[0]) != adopt.Time {
			t.Errorf("it was dated %v, and lands as %+v", adopt.Time, events[0])
		}
	}
}

// A renew has given a size just before the step. What follows it gives another.
func TestP9ASmallStepBackPutsNoSizeBeforeTheLast(t *testing.T) {
	for _, kinds := range [][]event.Type{{event.Renew}, {event.Hibernate, event.Wake}, {event.Renew, event.Renew}} {
		for _, own := range []bool{false, true} {
			a := newAway(t, 1)
			a.save(about(event.Claim, "sb"))
			a.keepUp(time.Minute)
			a.save(about(event.Renew, "sb", event.Value{Name: event.VCPUMilli, Amount: 64000}))
			resized := a.now.Wall
			a.now.Wall = a.now.Wall.Add(-time.Second)
			for i, kind := range kinds {
				a.wait(100 * time.Millisecond)
				e := about(kind, "sb", event.Value{Name: event.VCPUMilli, Amount: int64(i + 1)})
				if own {
					e.Time = a.now.Wall
				}
				a.save(e)
				if events, _ := a.shipped(a.Saved().Seq - 1); billedAt(&events[0]) != resized {
					t.Errorf("of %v after a resize at %v, one lands as %+v", kinds, resized, events[0])
				}
			}
			if list := a.Running().Sandboxes; len(list) != 1 || list[0].VCPUMilli != int64(len(kinds)) {
				t.Errorf("after %v, the list has %+v", kinds, list)
			}
		}
	}
}

// A zero in a list stands for a step back of a second.
func TestP9AStampedTakeFollowsItsStopWhateverElseCameAroundASmallStepBack(t *testing.T) {
	for _, kinds := range [][]event.Type{
		{event.Hibernate, event.Reap, 0, event.Claim},
		{event.Hibernate, 0, event.Renew, event.Wake},
		{0, event.Hibernate, 0, event.Wake},
	} {
		a := newAway(t, 1)
		a.save(about(event.Claim, "sb"))
		a.keepUp(time.Minute)
		var stopped, last event.Time
		for _, kind := range kinds {
			if a.wait(100 * time.Millisecond); kind == 0 {
				a.NoteAlive(a.now)
				a.now.Wall = a.now.Wall.Add(-time.Second)
				continue
			}
			a.save(about(kind, "sb"))
			events, _ := a.shipped(a.Saved().Seq - 1)
			if last = billedAt(&events[0]); kind == event.Hibernate || kind == event.Reap {
				stopped = last
			}
		}
		if last != stopped {
			t.Errorf("of %v, the stop lands at %v and the take at %v", kinds, stopped, last)
		}
	}
}

// A zero in a list stands for a step back of a second. The last event's hold is taken after all the others are saved.
func TestP9AHeldTakeFollowsAStopThatWasSavedBeforeItsHold(t *testing.T) {
	for _, kinds := range [][]event.Type{
		{event.Hibernate, event.Reap, 0, event.Claim},
		{event.Hibernate, 0, event.Renew, event.Wake},
		{0, event.Hibernate, 0, event.Wake},
	} {
		a := newAway(t, 1)
		a.save(about(event.Claim, "sb"))
		a.keepUp(time.Minute)
		var stopped, last event.Time
		for _, kind := range kinds {
			if a.wait(100 * time.Millisecond); kind == 0 {
				a.NoteAlive(a.now)
				a.now.Wall = a.now.Wall.Add(-time.Second)
				continue
			}
			a.save(held(about(kind, "sb"), a.hold(0)))
			events, _ := a.shipped(a.Saved().Seq - 1)
			if last = billedAt(&events[0]); kind == event.Hibernate || kind == event.Reap {
				stopped = last
			}
		}
		if last != stopped {
			t.Errorf("of %v, the stop lands at %v and the take at %v", kinds, stopped, last)
		}
	}
}

// The wake really came between the two stops, and is appended after both.
func TestP9AHoldThatAStopOvertookKeepsItsTimeAfterASmallStepBack(t *testing.T) {
	a := newAway(t, 1)
	for _, kind := range []event.Type{event.Claim, event.Hibernate} {
		a.save(about(kind, "sb"))
		a.keepUp(time.Minute)
	}
	a.now.Wall = a.now.Wall.Add(-time.Second)
	hold, woke := a.hold(0), a.now.Wall
	a.wait(100 * time.Millisecond)
	a.save(about(event.Reap, "sb"))
	a.save(held(about(event.Wake, "sb"), hold))
	if events, _ := a.shipped(a.Saved().Seq - 1); billedAt(&events[0]) != woke {
		t.Errorf("the hold was taken at %v, and its event lands as %+v", woke, events[0])
	}
}

func TestP9ADatedTakeFollowsTwoStopsThroughASmallStepBack(t *testing.T) {
	a := newAway(t, 1)
	for _, kind := range []event.Type{event.Claim, event.Hibernate, event.Reap} {
		a.keepUp(time.Minute)
		a.save(about(kind, "sb"))
	}
	reaped := a.now.Wall
	a.now.Wall = a.now.Wall.Add(-time.Second)
	a.save(dated(about(event.Claim, "sb"), a.now.Wall))
	if events, _ := a.shipped(a.Saved().Seq - 1); billedAt(&events[0]) < reaped {
		t.Errorf("the reap is at %v, and the claim after it at %v", reaped, billedAt(&events[0]))
	}
}

// playStepBack acts out a script, 20 ms a word, on a sandbox that was claimed a minute ago. A word is an event's type,
// or "|" for a step back of a second, or what happens to the journal. "read" takes the time for the next event
// that ends in "!". Other events are dated as they are saved. It returns their times as billed.
func playStepBack(t *testing.T, how, script string) (billed []event.Time) {
	a := newAway(t, 1)
	a.save(about(event.Claim, "sb"))
	a.keepUp(time.Minute)
	read := func() (e event.Event) {
		switch how {
		case "hold":
			e.Hold = a.hold(0).Token
		case "time":
			e.Time = a.now.Wall
		}
		return e
	}
	var early event.Event
	for word := range strings.FieldsSeq(script) {
		switch a.wait(20 * time.Millisecond); word {
		case "|":
			a.NoteAlive(a.now)
			a.now.Wall = a.now.Wall.Add(-time.Second)
		case "read":
			early = read()
		case "wait":
			a.wait(200 * time.Millisecond)
		case "file":
			a.land()
			a.dropLanded(wal.SegmentBytes)
		case "restart":
			a.NoteAlive(a.now)
			a.must(a.Close())
			a.reopen()
		case "kill":
			a.disk.Kill()
			a.reopen()
		default:
			name, wasRead := strings.CutSuffix(word, "!")
			kind, err := event.ParseType(name)
			a.must(err)
			e, by := about(kind, "sb"), early
			if !wasRead {
				by = read()
			}
			e.Time, e.Hold = by.Time, by.Hold
			a.save(e)
			events, _ := a.shipped(a.Saved().Seq - 1)
			billed = append(billed, billedAt(&events[0]))
		}
	}
	return billed
}

func TestP9ATakeFollowsItsStopThroughASmallStepBackAndARestart(t *testing.T) {
	for script, hows := range map[string]string{
		"hibernate reap | claim":                     "stamp hold time",
		"hibernate | renew wake":                     "stamp hold time",
		"| hibernate | wake":                         "stamp hold time",
		"hibernate | restart wake":                   "stamp hold time",
		"hibernate | kill wake":                      "stamp hold time",
		"hibernate file | kill wake":                 "stamp hold time",
		"hibernate file | restart restart wake":      "stamp hold time",
		"hibernate | restart | restart wake":         "stamp hold time",
		"hibernate | renew file restart wake":        "stamp hold time",
		"hibernate | read restart wait wake!":        "hold time",
		"hibernate | read kill wait wake!":           "hold time",
		"hibernate | read renew wait wake!":          "hold time",
		"read | hibernate! wake":                     "hold time",
		"hibernate reap | read restart wait claim!":  "hold",
		"hibernate reap | read kill wait claim!":     "hold",
		"hibernate reap | read renew wait claim!":    "hold",
		"hibernate reap | read renew restart claim!": "hold",
	} {
		for how := range strings.FieldsSeq(hows) {
			billed := playStepBack(t, how, script)
			if billed[len(billed)-1] != slices.Max(billed) {
				t.Errorf("by %s, %q is billed at %v", how, script, billed)
			}
		}
	}
}

// The last event really came before the one that was saved ahead of it.
func TestP9AnOvertakenEventStaysFirstThroughASmallStepBackAndARestart(t *testing.T) {
	for _, script := range []string{
		"hibernate wait | read reap wake!",
		"hibernate wait | read reap restart wake!",
		"hibernate wait | read reap kill wake!",
		"hibernate wait | read hibernate wake!",
		"hibernate wait | read hibernate restart wake!",
		"hibernate wait | read hibernate kill wake!",
		"hibernate wait | read hibernate file restart wake!",
		"hibernate read hibernate | restart wake!",
		"renew | read renew renew!",
		"renew | read renew restart renew!",
	} {
		for _, how := range []string{"hold", "time"} {
			if billed := playStepBack(t, how, script); billed[len(billed)-1] >= billed[len(billed)-2] {
				t.Errorf("by %s, %q is billed at %v", how, script, billed)
			}
		}
	}
}

// The time was read 0.2 s ago, after the reap. Or it was read before the step, 1.2 s ago, and the reap is that
// claim's own. Nothing tells the two apart, and moving the claim would bill the second for ever.
func TestP9ADatedTakeThatMayLieBetweenTwoStopsKeepsItsTime(t *testing.T) {
	if billed := playStepBack(t, "time", "hibernate wait wait wait wait wait reap | read wait claim!"); billed[2] <= billed[0] || billed[2] >= billed[1] {
		t.Errorf("they are billed at %v", billed)
	}
}

// The two steps show no time in common. If the hibernate comes after the hold was taken, the hold keeps its time.
func TestP9AHoldKeepsItsPlaceAcrossASecondSmallStepBack(t *testing.T) {
	for _, overtaken := range []bool{false, true} {
		for _, restart := range []bool{false, true} {
			a := newAway(t, 1)
			a.keepUp(time.Minute)
			a.save(about(event.Claim, "sb"))
			a.wait(3 * time.Second)
			stop := a.save(about(event.Hibernate, "sb"))[0]
			a.now.Wall = a.now.Wall.Add(-time.Second)
			hold := a.hold(0)
			want := stop.Time
			if a.wait(1500 * time.Millisecond); overtaken {
				want = hold.Time
				a.save(about(event.Hibernate, "sb"), about(event.Wake, "sb"), about(event.Hibernate, "sb"))
			}
			a.wait(2 * time.Second)
			a.NoteAlive(a.now)
			a.now.Wall = a.now.Wall.Add(-time.Second)
			a.NoteAlive(a.now)
			if a.wait(time.Second); restart {
				a.must(a.Close())
				a.reopen()
			}
			if wake := a.save(held(about(event.Wake, "sb"), hold))[0]; wake.Time != want {
				t.Errorf("overtaken %v, restart %v: the wake is saved at %v, not %v", overtaken, restart, wake.Time, want)
			}
		}
	}
}

// The hold is taken after the step, so its time is before the renew that was saved ahead of it.
func TestP9AHeldRenewFollowsTheLastThroughASmallStepBack(t *testing.T) {
	for _, after := range []time.Duration{50 * time.Millisecond, 2 * time.Second} {
		a := newAway(t, 1)
		a.save(about(event.Claim, "sb"))
		a.keepUp(time.Minute)
		renewed := a.save(about(event.Renew, "sb"))[0].Time
		a.now.Wall = a.now.Wall.Add(-3 * time.Second)
		a.wait(after)
		hold, shown := a.hold(0), a.now.Wall
		a.wait(20 * time.Millisecond)
		a.save(held(about(event.Renew, "sb"), hold))
		events, _ := a.shipped(a.Saved().Seq - 1)
		if e := events[0]; e.Time != renewed || e.ReportedTime != shown || !e.ClockFault {
			t.Errorf("the last renew is at %v, and one that was held at %v lands as %+v", renewed, shown, e)
		}
	}
}
