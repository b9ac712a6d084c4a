package host

import (
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// listedAtAnyEnd returns a run that the rules list as undated in a window that ends just after any of the events, or nil.
func listedAtAnyEnd(events []naive.Event) *naive.Undated {
	for _, last := range events {
		for _, end := range []time.Duration{0, time.Microsecond} {
			end := last.Time.Add(end)
			landed := slices.DeleteFunc(slices.Clone(events), func(e naive.Event) bool { return e.Time >= end })
			for _, u := range naive.Rules(landed).Undated {
				if u.Due < end {
					return &u
				}
			}
		}
	}
	return nil
}

func TestBug5060NoWindowListsARenewThatALatePauseOverrules(t *testing.T) {
	recordLater := func(w *world, _ Change, late []Change) {
		w.pass(20 * time.Second)
		for _, c := range late {
			w.record(c)
			w.pass(worldTick)
		}
	}
	for name, test := range map[string]struct {
		cutOff bool
		give   func(w *world, start Change, late []Change)
	}{
		"they are moved to the floor": {false, recordLater},
		"they keep their times":       {true, recordLater},
		"they are in the history after an outage": {false, func(w *world, start Change, late []Change) {
			testkit.Check(w.t, w.journal.Close())
			w.now = w.now.Add(8 * time.Second)
			w.open()
			w.track(3*time.Second, append([]Change{start}, late...))
			w.send(w.random)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w, l := quietWorld(t)
			w.trusting = true
			dated := func(step Step, size int64) Change {
				c := w.happen(l, step, size)
				c.Uptime = w.uptime()
				return c
			}
			start := dated(Start, 1)
			w.record(start)
			w.pass(2 * time.Second)
			w.cutOff = test.cutOff
			pause := dated(Hibernate, 0)
			w.pass(1500 * time.Millisecond)
			test.give(w, start, []Change{pause, dated(Wake, 1)})
			w.pass(2 * time.Second)
			w.record(dated(End, 0))
			w.pass(5 * time.Second)

			events := w.events(l.Name)
			testkit.Check(t, l.misbilled(events))
			if u := listedAtAnyEnd(events); u != nil {
				t.Errorf("the time from %v to %v is listed: %s", u.From.Sub(worldStart), u.To.Sub(worldStart), describe(events))
			}
		})
	}
}

func TestBug6106NoWindowListsAnAssumedEndThatAHistoryOverrulesAfterAnOutage(t *testing.T) {
	s := newScene(t)
	start := s.confirm(s.named(Start, 1))
	s.pass(1500 * time.Millisecond)
	s.idle(time.Minute)
	testkit.Check(t, s.restart(tracker.Config{}, false, start))
	testkit.Check(t, s.journal.Close())
	s.now = s.now.Add(8 * time.Second)
	s.open()
	testkit.Check(t, s.restart(tracker.Config{Resumed: true}, true, start))
	s.pass(time.Second)
	ran := between(start, s.confirm(s.named(End, 0)))
	s.wantBill(usage{ran, ran, 0})
	if events := s.events(start.Name); listedAtAnyEnd(events) != nil {
		t.Errorf("the run is listed: %s", describe(events))
	}
}
