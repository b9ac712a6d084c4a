package journal

import (
	"bytes"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/recall"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

func TestP9ATimeFromAClockThatTheJournalHasForgottenIsMarked(t *testing.T) {
	for name, forget := range map[string]func(*away){
		"damaged": func(a *away) {
			a.disk.Crash()
			for _, file := range []string{stamp.SpellsFile, stamp.SpareFile} {
				a.must(disk.Replace(a.disk, filepath.Join(a.options.Dir, file), []byte("damaged")))
			}
			a.reopen()
		},
		"displaced": func(a *away) {
			for i := range stamp.MaxWalls {
				a.now.Wall = a.truth.Add(time.Duration(1-i%2) * 1000 * time.Hour)
				a.wait(time.Second)
				a.NoteAlive(a.now)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newTracked(t, 1)
			a.now.Wall = a.truth.Add(-time.Hour)
			a.wait(time.Second)
			a.NoteAlive(a.now)
			late := dated(about(event.Claim, "sb"), a.now.Wall)
			a.now.Wall = a.truth
			a.NoteAlive(a.now)
			forget(a)
			a.must(a.settle())
			a.save(late)
			if events, _ := a.shipped(0); !events[0].Guessed {
				t.Errorf("the event ships as %+v", events[0])
			}
			a.wait(time.Hour)
			a.save(dated(about(event.Renew, "sb"), a.truth.Add(-time.Minute)))
			if events, _ := a.shipped(1); name == "damaged" && events[0].Guessed {
				t.Error("a time from long after the damage is marked")
			}
		})
	}
}

// A recovered cell is sent an earlier epoch's events again, from a view of that epoch.
func TestP9AnEventKeepsItsMarkWhenAnEarlierEpochIsSentAgain(t *testing.T) {
	a := newTracked(t, 1)
	a.reboot(-time.Hour)
	a.save(dated(about(event.Renew, "sb"), a.now.Wall.Add(-time.Minute)))
	a.must(a.settle())
	a.wantLastMarked()
	first, err := a.Read(0, 1)
	a.must(err)

	a.must(a.Prepare(new(lineage.Enrolment)))
	a.must(a.Begin(7, 2, a.truth, a.now))
	again, err := a.ViewOf(1).Read(0, 1)
	a.must(err)
	if !bytes.Equal(first.Block, again.Block) {
		t.Error("the event is sent again without its mark")
	}
}

// A slow clock is set right. A time from a right clock elsewhere lies just within the skew of the slow clock's last
// reading, and of the present. Correcting that time puts the event nearly a skew after its own append.
func TestP9ATimeThatIsCorrectedToAfterItsAppendIsMarked(t *testing.T) {
	a := newTracked(t, 1)
	a.wait(time.Hour)
	a.now.Wall = a.truth.Add(-9 * time.Second)
	for range 60 {
		a.wait(time.Second)
		a.NoteAlive(a.now)
	}
	a.now.Wall = a.truth
	a.NoteAlive(a.now)
	a.must(a.settle())
	happened := a.truth.Add(-4800 * time.Millisecond)
	a.save(dated(about(event.Claim, "sb"), happened))
	events, _ := a.shipped(0)
	if off := billedAt(&events[0]).Sub(happened); off != 0 && !events[0].Guessed {
		t.Errorf("the event is billed %v after it happened, with no mark", off)
	}
}

// An unchecked clock is right when a caller reads it, and the machine is then paused with both of its clocks. The
// journal cannot tell that from a clock that was slow all along, or from a late time of a right clock elsewhere.
func TestP9ATimeThatMayBeFromBeforeAPauseIsMarked(t *testing.T) {
	for name, c := range map[string]struct {
		slow, pause time.Duration
		marked      bool
	}{
		"paused":                        {pause: 9 * time.Second, marked: true},
		"slow":                          {slow: 10 * time.Hour, marked: true},
		"slower than any event is late": {slow: 2 * DefaultMaxLate},
	} {
		t.Run(name, func(t *testing.T) {
			a := newTracked(t, 1)
			a.wait(time.Hour) // so that the last boot's clock cannot have given the time
			a.reboot(-c.slow)
			a.save(dated(about(event.Claim, "sb"), a.now.Wall))
			a.truth = a.truth.Add(c.pause)
			a.now.Wall = a.truth
			a.must(a.settle())
			if events, _ := a.shipped(0); events[0].Guessed != c.marked {
				t.Errorf("the event ships as %+v", events[0])
			}
		})
	}
}

// An unchecked clock steps a little. A late time from before the step is corrected only if both clocks prove wrong.
func TestP9ASmallStepOfAnUncheckedClockMovesNoTrueTime(t *testing.T) {
	const step = 300 * time.Millisecond
	for name, c := range map[string]struct{ first, second time.Duration }{
		"both right":   {step, 0},
		"both fast":    {time.Hour + step, time.Hour},
		"right, wrong": {step, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			a := newTracked(t, 1)
			a.reboot(-10 * time.Hour) // so that the first of the two clocks stamps nothing, and has no spell
			a.now.Wall = a.truth.Add(c.first)
			a.NoteAlive(a.now)
			a.wait(time.Minute)
			late, want := dated(about(event.Claim, "sb"), a.now.Wall), a.truth
			if c.first == step {
				want = late.Time
			}
			a.wait(time.Minute)
			a.NoteAlive(a.now)
			a.now.Wall = a.truth.Add(c.second)
			a.save(late)
			a.now.Wall = a.truth
			a.must(a.settle())
			if events, _ := a.shipped(0); billedAt(&events[0]) != want {
				t.Errorf("the event ships as %+v, and should be billed at %v", events[0], want)
			}
		})
	}
}

// After a small step back, a wake goes up to the hibernate that it may have followed. Only an uptime can show that it did.
func TestP9ABareTimeThatIsKeptInOrderIsMarked(t *testing.T) {
	for name, c := range map[string]struct{ unchecked, uptime bool }{
		"checked": {}, "unchecked": {unchecked: true}, "with an uptime": {uptime: true},
	} {
		t.Run(name, func(t *testing.T) {
			a := newTracked(t, 1)
			if c.unchecked {
				a.reboot(0)
			}
			a.save(about(event.Claim, "sb"))
			a.wait(time.Minute)
			hibernated := a.now.Wall
			a.save(about(event.Hibernate, "sb"))
			a.now.Wall = a.now.Wall.Add(-300 * time.Millisecond)
			wake := dated(about(event.Wake, "sb"), a.now.Wall)
			if c.uptime {
				wake = a.readNow(wake)
			}
			a.save(wake, dated(about(event.Claim, "other"), a.now.Wall))
			a.must(a.settle())
			events, _ := a.shipped(2)
			if billedAt(&events[0]) != hibernated || events[0].Guessed == c.uptime || events[1].Guessed {
				t.Errorf("the events ship as %+v", events)
			}
		})
	}
}

// A boot ends before it has a spell, so nothing says how wrong its clock was.
func TestP9ATimeFromABootThatNothingDatesIsMarked(t *testing.T) {
	for _, enrols := range []bool{false, true} {
		for _, wrong := range []time.Duration{-time.Hour, time.Hour} {
			t.Run(fmt.Sprint("enrols ", enrols, ", off by ", wrong), func(t *testing.T) {
				a := newAway(t, 1)
				a.options.Dir = "/new"
				a.reboot(wrong)
				late := dated(about(event.Claim, "sb"), a.now.Wall)
				if enrols {
					a.must(a.Begin(7, 1, a.truth, a.now))
				}
				a.reboot(0)
				if !enrols {
					a.must(a.Begin(7, 1, a.truth, a.now))
				}
				a.must(a.settle())
				a.must(a.RaiseLevel(level.Tracked))
				a.must(a.Close())
				a.reopen()
				a.wait(2 * time.Minute)
				a.save(dated(about(event.Claim, "ordinary"), a.truth.Add(-time.Minute)))
				a.wait(2 * time.Hour)
				a.save(late)
				if events, _ := a.shipped(0); events[0].Guessed || !events[1].Guessed {
					t.Errorf("the events ship as %+v", events)
				}
			})
		}
	}
}

// A retry's first try has left the cell's log, and a slow clock shows its time again. It looks like a new event.
func TestP1APromptTimeThatMayBeARetryFromAnotherJournalIsMarked(t *testing.T) {
	a := newTracked(t, 1)
	a.wait(time.Hour)
	recall, err := a.BeginRecall(recall.HostLandings{Epochs: map[event.Epoch]event.Seq{a.State().Epoch + 1: 1}}, a.now)
	a.must(err)
	a.must(recall.Done())
	a.now.Wall = a.truth.Add(-3 * time.Hour) // earlier than this journal's right clock has shown
	a.must(a.settle())
	a.save(withIDs("retry", []event.Event{dated(about(event.Renew, "sb"), a.now.Wall)})...)
	a.wait(4 * time.Hour)
	a.save(withIDs("new", []event.Event{a.readNow(about(event.Renew, "sb"))})...)
	if events, _ := a.shipped(0); !events[0].Guessed || events[1].Guessed {
		t.Errorf("the events ship as %+v", events)
	}
}

// A daemon has the true time from elsewhere, and the wall clock has long been slow.
func TestP9ATrueTimeThatASlowClockMovesIsMarked(t *testing.T) {
	for name, c := range map[string]struct{ slow, late time.Duration }{
		"taken for a reading":  {8 * time.Second, 4 * time.Second},
		"taken for the future": {4900 * time.Millisecond, -200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			a := newTracked(t, 1)
			a.now.Wall = a.truth.Add(-c.slow)
			a.must(a.settle())
			a.wait(time.Hour)
			a.save(dated(about(event.Claim, "sb"), a.truth.Add(-c.late)))
			a.wantLastMarked()
		})
	}
}

// A copy corrects a slow clock's stamp and lands it. A recovery forgets that, so this journal sends its own.
func TestP9AStampThatWasLeftToACopyIsMarkedIfItIsSentAfterAll(t *testing.T) {
	a := newTracked(t, 1)
	a.reboot(-time.Hour)
	a.save(about(event.Claim, "sb"))
	landed := a.Saved()
	a.save(about(event.Renew, "sb"))
	a.must(a.Settle(stamp.CellTime{Time: a.truth}, stamp.ShiftLimits{Landed: landed}, a.now))
	check := func(how string) {
		if events, _ := a.shipped(0); !events[0].Guessed || events[1].Guessed {
			t.Errorf("the events are %s as %+v", how, events)
		}
	}
	check("sent")
	a.must(a.Prepare(&lineage.Enrolment{Plan: lineage.Plan{Branch: &lineage.Branch{Epoch: 1}, Carry: runs.Between(0, 2)}}))
	a.must(a.Begin(7, 2, a.truth, a.now))
	check("carried")
}

// A fast clock steps back to almost a skew slow. A true time is then taken for one of the fast clock's readings.
func TestP9ASlightlySlowClockDoesNotHideAWrongCorrection(t *testing.T) {
	a := newTracked(t, 1)
	a.now.Wall = a.truth.Add(6400 * time.Millisecond)
	a.must(a.settle())
	a.wait(time.Minute)
	a.NoteAlive(a.now)
	a.now.Wall = a.truth.Add(-4800 * time.Millisecond)
	a.must(a.settle())
	a.save(dated(about(event.Claim, "sb"), a.truth))
	a.wantLastMarked()
}
