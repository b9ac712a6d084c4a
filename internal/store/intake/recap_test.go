package intake

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// dropRecaps leaves the log as a release that wrote none would have.
func (r *rig) dropRecaps() {
	for _, e := range r.log {
		e.Recaps, e.Recapped = nil, false
	}
}

// cutRecaps leaves a log that named its epochs in the first term as release 0.6 would have: a recap has few runs, and no later term has any.
func (r *rig) cutRecaps() {
	for _, e := range r.log {
		if e.Term != r.log[0].Term {
			e.Recaps = nil
		}
		for _, recap := range e.Recaps {
			recap.Naming.Runs = recap.Naming.Runs[max(len(recap.Naming.Runs)-ledger.LeastRecapRuns, 0):]
		}
	}
}

// The damage comes after the survivor's checkpoint. The host has not left, and its disk is destroyed.
func TestP1EventsOutliveUnappliedDamageThatHidANaming(t *testing.T) {
	testkit.Slow(t)
	for _, hidden := range []string{"its enrolment", "its run", "its run and an event", "another host's run", "another host's run and an event"} {
		for _, pause := range []time.Duration{0, 3 * time.Minute} {
			r := newRig(t)
			saved, other := r.now.Wall, r.enrol("other")
			var h *host
			send := func() {
				h.send(saved, saved)
				r.settle()
			}
			if hidden != "its enrolment" {
				h = r.enrol("h")
				saved = r.now.Wall
				r.run(3 * time.Minute)
				send() // with the last recap of its enrolment
			}
			before := r.follower.applied.Landed("h")
			var lost runs.Set
			goBack := r.damaged(func() {
				switch hidden {
				case "its enrolment":
					h = r.enrol("h")
					saved = r.now.Wall
				case "its run", "its run and an event":
					h = h.reopens(7)
				default:
					other = other.reopens(8)
				}
				if hidden == "its run and an event" || hidden == "another host's run and an event" {
					send()
				}
				lost = r.follower.applied.Landed("h").Without(before)
			})
			r.run(pause)
			send()
			send()
			want := r.follower.applied.Landed("h").Without(lost)
			if want.Count() != before.Count()+2 {
				t.Fatalf("with %s hidden, %v are intact", hidden, want)
			}
			goBack(false)
			if len(lost) > 0 {
				r.check(r.declareLost(h))
			}
			if got := r.follower.applied.Landed("h"); !reflect.DeepEqual(got, want) {
				t.Errorf("with %s hidden and a pause of %v, %v have landed, want %v", hidden, pause, got, want)
			}
		}
	}
}

// In each case the host's new run is hidden, and its intact event has no recap that reaches back.
func TestP1AMissingRecapProvesNothingWhereTheRuleDoesNotReach(t *testing.T) {
	for name, after := range map[string]func(*rig, *host) *host{
		"another leader": func(r *rig, h *host) *host {
			r.failOver()
			return r.connect(h.again())
		},
		"a hole that takes the last recap too": func(r *rig, h *host) *host {
			r.run(3 * time.Minute)
			h.send(r.now.Wall, r.now.Wall)
			return h
		},
		"more runs than a recap has": func(r *rig, h *host) *host {
			for run := range runs.ID(ledger.LeastRecapRuns) {
				h.send(r.now.Wall, r.now.Wall)
				r.settle()
				h = h.reopens(100 + run)
			}
			return h
		},
	} {
		r := newRig(t)
		h := r.enrol("h")
		goBack := r.damaged(func() { h = after(r, h.reopens(7)) })
		h.send(r.now.Wall, r.now.Wall)
		r.settle()
		r.cutRecaps()
		goBack(false)
		r.check(r.declareLost(h))
		if got := r.follower.applied.Landed("h"); len(got) > 0 {
			t.Errorf("with %s, events have landed as %v", name, got)
		}
	}
}

func TestRecapsEnd(t *testing.T) {
	r := newRig(t)
	h := r.enrol("h")
	for range 2 * ledger.RecapReach {
		h.send(r.now.Wall, r.now.Wall)
		r.settle()
	}
	recapped := slices.DeleteFunc(slices.Clone(r.log), func(e *wire.Entry) bool { return len(e.Recaps) == 0 })
	if n := len(recapped); n == 0 || n > ledger.RecapReach+1 {
		t.Fatalf("%d entries have a recap", n)
	}
	r.swapLeaders()
	h = r.connect(h.again())
	end := len(r.log)
	h.send(r.now.Wall, r.now.Wall)
	r.settle()
	h.wantLanded(2*ledger.RecapReach + 1)
	if slices.ContainsFunc(r.log[end:], func(e *wire.Entry) bool { return len(e.Recaps) > 0 }) {
		t.Error("the epoch is due more under the next leader")
	}
}

// The damage comes after the survivor's checkpoint, and hides a naming. The host's disk is destroyed.
func TestBug200EventsOutliveUnappliedDamageBeforeAnElectionOrWithManyRuns(t *testing.T) {
	for name, c := range map[string]struct {
		own, others int // runs in the damage
		elect       func(*rig)
	}{
		"its run, and a follower leads":            {own: 1, elect: (*rig).swapLeaders},
		"its run, and the replicas restart":        {own: 1, elect: (*rig).failOver},
		"another host's run, and a follower leads": {others: 1, elect: (*rig).swapLeaders},
		"many runs": {own: 2 * ledger.LeastRecapRuns},
	} {
		r := newRig(t)
		r.check(r.ask(func(done func(error), now clock.Now) { r.leader.Upgrade(cell.FourthLevel, done, now) }))
		h, other := r.enrol("h"), r.enrol("other")
		send := func() {
			h.send(r.now.Wall, r.now.Wall)
			r.settle()
		}
		r.run(3 * time.Minute)
		send() // with the last recap of its enrolment
		before := r.follower.applied.Landed("h")
		goBack := r.damaged(func() {
			for run := range runs.ID(c.own) {
				h = h.reopens(100 + run)
				send()
			}
			for range c.others {
				other.reopens(8)
			}
		})
		lost := r.follower.applied.Landed("h").Without(before)
		if c.elect != nil {
			c.elect(r)
			h = r.connect(h.again())
		}
		send()
		want := r.follower.applied.Landed("h").Without(lost)
		if want.Count() != 2 {
			t.Fatalf("with %s, %v are intact", name, want)
		}
		goBack(false)
		r.check(r.declareLost(h))
		if got := r.follower.applied.Landed("h"); !reflect.DeepEqual(got, want) {
			t.Errorf("with %s, %v have landed, want %v", name, got, want)
		}
	}
}
