package rules

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// A tracker that is given a resize before the take of the same run takes the resize for one of the name's
// earlier run. It then signs each break since that earlier run began, although the run may have died long
// before. The order in which the journal saved the resize, the sign and the take shows the mistake.

func (p *point) isResize() bool { return p.kind == event.Renew && p.isChange() }

func (p *point) savedBefore(q *point) bool {
	return p.step.Epoch < q.step.Epoch || p.step.Epoch == q.step.Epoch && p.step.Seq < q.step.Seq
}

// dropMistaken is the first part of rule 11, for one host. It returns the points that are left, and overwrites own.
func (j *Judge) dropMistaken(own []*point) []*point {
	expiry := event.Unset // of the lease that the last event gave, notes apart
	for i, p := range own {
		switch {
		case p.kind != event.Note:
			expiry = event.Unset
			if p.step.Leased() && !IsStop(p.kind) {
				expiry = p.place + p.step.Lease
			}
		case p.step.Marks.Note() == event.Sign && p.place > expiry && mistaken(p, own[i+1:]):
			p.leftOut = true
			j.alter(own[max(i-1, 0)])
		}
	}
	return slices.DeleteFunc(own, func(p *point) bool { return p.leftOut })
}

// mistaken reports whether a sign was saved before the next tracked take among some later points, and after a resize of that take's run.
func mistaken(sign *point, later []*point) bool {
	taken := false
	for _, p := range later {
		switch {
		case !p.tracked() || !p.isChange():
		case !taken && IsTake(p.kind) && sign.savedBefore(p):
			taken = true
		case !taken || !p.isResize():
			return false
		case p.step.Epoch == sign.step.Epoch && p.savedBefore(sign):
			return true
		}
	}
	return false
}

// mayShowMistake reports whether a point is a resize that may have been saved before a sign which precedes its host's first point.
func (p *point) mayShowMistake(first *point) bool {
	return p.isResize() && (p.step.Epoch != first.step.Epoch || p.savedBefore(first))
}
