// Package former is the billing rules of release 0.2, by which a database of format 3 was billed. They must never change:
// an upgrade takes their verdict for what has been charged.
//
// They are rules 1 to 7 of docs/reference/billing-rules.md, with no clause about aborted, raced or deposed moves,
// collectors, reaped sleepers or the next life's claim. That release knew no labels, meters' renews or trackers.
package former

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

const (
	second = event.Time(1e6)
	hour   = 3600 * second
)

// Verdict has only the Stays, Covers and Charged of a rules.Verdict.
type Verdict struct {
	rules.Verdict
	// Unconfirmed is the time from each renew that is in no stay to its host's next take or stop, if that may have
	// come late, after a renew that is placed beyond it had confirmed the first.
	Unconfirmed [][2]event.Time
}

// point is an event that its step does not hide.
type point struct {
	rules.Host
	step  *rules.Step
	first bool // of its step
	kind  event.Type
	place event.Time
	order int // among the points

	hider     *point // the first point of a step whose hidden renews may follow this one
	overruled bool   // its journal has a later stop that is placed before it
	stay      *stay  // of a take or renew
	next      *point // its stay's next renew or stop
	began     *point // for a stop: what began its host's last stay
	instance  *instance
	terms     rules.Terms // in force
}

type stay struct {
	first, last *point // last is a take or renew
	number      int32
	follows     *stay      // the one that its host had open
	fresh       bool       // begun by a claim that is no repeat
	turn        event.Time // when it counts as beginning, for rule 3
}

// final returns the stay's stop, or else its last event.
func (s *stay) final() *point { return cmp.Or(s.last.next, s.last) }

type judge struct {
	points []*point
	marks  []*point // the takes and stops
	stays  []*stay
}

// Bill judges all the steps of one tenant's sandbox name, given who their hosts are.
func Bill(steps []rules.Step, hosts func(number uint32) rules.Host) *Verdict {
	var j judge
	j.findPoints(steps, hosts)
	j.findStays()
	j.findInstances()
	j.findTerms()
	v := &Verdict{Unconfirmed: j.unconfirmed()}
	j.findCovers(&v.Verdict)
	j.chargeOnce(&v.Verdict)
	return v
}

// findPoints is rule 1.
func (j *judge) findPoints(steps []rules.Step, hosts func(number uint32) rules.Host) {
	for i := range steps {
		s := &steps[i]
		add := func(first bool, kind event.Type, place event.Time) {
			j.points = append(j.points, &point{Host: hosts(s.Host), step: s, first: first, kind: kind, place: place})
		}
		add(true, s.Kind, s.Place)
		if s.Renews > 1 {
			add(false, event.Renew, s.Before)
		}
		if s.Renews > 0 {
			add(false, event.Renew, s.Until)
		}
		if s.Stop != 0 {
			add(false, s.Stop, s.StopAt)
		}
	}
	slices.SortStableFunc(j.points, func(a, b *point) int {
		return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Cell, b.Cell),
			cmp.Compare(a.step.Epoch, b.step.Epoch), cmp.Compare(a.step.Seq, b.step.Seq))
	})
	for i, p := range j.points {
		p.order = i
		if p.kind != event.Renew {
			j.marks = append(j.marks, p)
		}
	}
}

// marksIn returns the takes and stops that are placed in (after, through].
func (j *judge) marksIn(after, through event.Time) []*point {
	find := func(t event.Time) int {
		at, _ := slices.BinarySearchFunc(j.marks, t+1, func(p *point, t event.Time) int { return cmp.Compare(p.place, t) })
		return at
	}
	return j.marks[find(after):find(max(after, through))]
}
