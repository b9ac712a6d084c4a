package tracker

import (
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// script drives a Core that has one sandbox, on a clock that counts seconds.
type script struct {
	*Core
	t    *testing.T
	list journal.Running
}

var scripted = Name{Tenant: "tenant", Sandbox: "sandbox"}

func atSecond(second float64) event.Time {
	return event.TimeOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)).Add(time.Duration(second * float64(time.Second)))
}

// newScript starts a tracker at second 100.
func newScript(t *testing.T, list journal.Running) *script {
	s := newUnstarted(t, list)
	testkit.Must(s.Start(true))
	return s
}

func newUnstarted(t *testing.T, list journal.Running) *script {
	s := &script{t: t, list: list}
	s.Core = NewCore(Config{Lease: DefaultLease, List: func() journal.Running { return s.list }}, Now{Moment: Moment{Time: atSecond(100)}})
	return s
}

func (s *script) until(second float64) {
	s.Observe(Now{Moment{Time: atSecond(second)}, s.now.Steady + atSecond(second).Sub(s.now.Time)})
}

func (s *script) give(step Step, second float64) *Pending {
	return s.Record(&Change{Name: scripted, Step: step, At: atSecond(second).Std(), Size: Size{VCPUMilli: 1}})
}

func (s *script) answer(second float64, alive bool) {
	s.until(second)
	s.Report(s.now.Moment, scripted, alive)
}

// appendOne saves the next append, and returns the kinds of its events. A duplicate is a change that an earlier tracker saved.
func (s *script) appendOne(duplicate bool) (kinds []string) {
	batch := s.Next()
	var saved []journal.Saved
	for _, e := range batch.Events {
		saved = append(saved, journal.Saved{Duplicate: duplicate && e.ID != ""})
		if e.Type == event.Note {
			kinds = append(kinds, e.Note.String())
		} else {
			kinds = append(kinds, e.Type.String())
		}
	}
	testkit.Check(s.t, s.Settle(batch, saved, nil))
	return kinds
}

// wantSaved saves all that waits, and compares the kinds of the events.
func (s *script) wantSaved(want string, duplicate bool) {
	s.t.Helper()
	var kinds []string
	for s.Status().Queued > 0 {
		kinds = append(kinds, s.appendOne(duplicate)...)
	}
	if got := strings.Join(kinds, " "); got != want {
		s.t.Errorf("saved %q, want %q", got, want)
	}
}

func TestASteadyClockOrdersChanges(t *testing.T) {
	type given struct {
		step   Step
		second float64
	}
	for name, c := range map[string]struct {
		unchecked bool
		changes   []given
		runs      bool
	}{
		"an end whose wake has yet to come": {false, []given{{Start, 90}, {Hibernate, 92}, {Start, 140}, {Resize, 95}, {End, 130}}, true},
		"beside a change of an unchecked clock": {
			true, []given{{Start, 101}, {Resize, 50}, {Hibernate, 110}, {End, 149.6}, {Wake, 149.4}}, false,
		},
		"but not a wake whose time was rounded down": {false, []given{{Start, 101}, {Hibernate, 110.5}, {Wake, 110}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, journal.Running{ClockWasWrong: c.unchecked})
			s.until(150)
			for _, change := range c.changes {
				testkit.Check(t, s.give(change.step, change.second).Err)
			}
			if s.Runs(scripted) != c.runs {
				t.Errorf("the sandbox runs: %v", !c.runs)
			}
		})
	}
}

func TestNoSignOvertakesAMissingNote(t *testing.T) {
	s := newScript(t, journal.Running{})
	s.give(Start, 100)
	s.wantSaved("claim heard", false)
	s.answer(110, false)
	s.list.Breaks = []journal.Break{{Shown: atSecond(110), Down: atSecond(110), Up: atSecond(200), Resumed: atSecond(200)}}
	s.Observe(Now{Moment{Time: atSecond(200)}, s.now.Steady})
	s.wantSaved("missing", false)
}

func TestOnlyANewTakeSignsTheRebootsAfterIt(t *testing.T) {
	list := journal.Running{Breaks: []journal.Break{{Shown: atSecond(60), Down: atSecond(60), Up: atSecond(90), Rebooted: true}}}
	s := newScript(t, list)
	s.give(Start, 10)
	s.wantSaved("claim heard", true)

	s = newScript(t, list)
	take := s.give(Start, 10)
	if s.appendOne(false); !s.isUnconfirmed(take) {
		t.Error("the take is confirmed before its sign is saved")
	}
	if s.wantSaved("sign", false); s.isUnconfirmed(take) {
		t.Error("the take is never confirmed")
	}
}

func TestAnOldTakeOfAListedSandboxBeginsNoRun(t *testing.T) {
	var table running.Table
	var b event.Builder
	b.Add(&event.Event{Type: event.Claim, Tenant: scripted.Tenant, Sandbox: scripted.Sandbox, Time: atSecond(95), Tracked: true, Change: "a later take"})
	table.Note(&b.Columns, running.Source{})
	listed := table.List()
	listed[0].Began = table.Began(scripted)

	s := newScript(t, journal.Running{Sandboxes: listed})
	s.wantSaved("reap", false)
	s.give(Start, 90)
	if s.appendOne(true); s.Runs(scripted) {
		t.Error("the sandbox runs")
	}
}

func TestAPromptTakeCrossesAStepOfTheClock(t *testing.T) {
	s := newScript(t, journal.Running{})
	s.cfg.BreaksSince = func(Moment) int { return len(s.list.Breaks) }
	s.until(110.2)
	s.list.Breaks = []journal.Break{{Shown: atSecond(110.2), Down: atSecond(110.2), Up: atSecond(110.2), Resumed: atSecond(110.2)}}
	s.Observe(Now{Moment{Time: atSecond(3710.2)}, s.now.Steady})
	s.Observe(Now{Moment{Time: atSecond(110.4)}, s.now.Steady + 200*time.Millisecond})
	s.give(Start, 110)
	s.wantSaved("claim heard sign renew", false)
}

func TestAnAdoptEndsARunThatWasMissingAtItsTime(t *testing.T) {
	for adopted, want := range map[float64]string{119: "adopt reap heard", 121: "adopt heard"} {
		s := newScript(t, journal.Running{})
		s.give(Start, 100)
		s.answer(110, false)
		s.answer(120, true)
		s.wantSaved("claim heard missing renew", false)
		s.until(125)
		s.give(Adopt, adopted)
		s.wantSaved(want, false)
	}
}

// A start grows too old in the queue while its end is still within the horizon. The outage then goes on for a while.
func TestBug5922NoRenewStandsInForAnAgedStartAfterItsEnd(t *testing.T) {
	for longer, want := range map[float64]string{0: "reap renew", 8: "reap", 60: "reap heard"} {
		s := newScript(t, journal.Running{MaxLateMS: 600_000})
		s.until(101)
		s.give(Start, 101)
		s.until(112)
		s.give(End, 112)
		s.until(702)
		s.batchLimit = 1
		if s.Settle(s.Next(), nil, cell.Errorf(cell.Invalid, "too old")) == nil {
			t.Fatal("the start is not refused")
		}
		s.until(702 + longer)
		s.wantSaved(want, false)
	}
}
