package intake

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// dropRecaps leaves the log as a release that wrote none would have.
func (r *rig) dropRecaps() {
	for _, e := range r.log {
		e.Recaps, e.Recapped = nil, false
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
			for run := range runs.ID(draft.RecapRuns) {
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
	for range 2 * draft.RecapReach {
		h.send(r.now.Wall, r.now.Wall)
		r.settle()
	}
	recapped := slices.DeleteFunc(slices.Clone(r.log), func(e *wire.Entry) bool { return len(e.Recaps) == 0 })
	if n := len(recapped); n == 0 || n > draft.RecapReach+1 || r.leader.term.series.RecapsDue() > 0 {
		t.Fatalf("%d entries have a recap, and %d epochs are due more", n, r.leader.term.series.RecapsDue())
	}
}
