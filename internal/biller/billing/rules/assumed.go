package rules

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// MayBeAssumed reports whether the step has a stop whose label is unknown, if no label was read before some time.
func (s *Step) MayBeAssumed(unlabelled event.Time) bool {
	return s.Last() < unlabelled && (s.Stop != 0 || IsStop(s.Kind)) && s.Flags&(Assumed|Labelled|Summary|Reread) == 0
}

// Label returns the steps that replace one which MayBeAssumed, given the seq of its stop and whether that was.
func (s *Step) Label(seq event.Seq, assumed bool) []Step {
	head := *s
	head.Flags = head.Flags&^Archived | Labelled
	if !assumed {
		return []Step{head}
	}
	at := s.Last()
	stop := Step{Place: at, Before: at, Until: at, Seq: seq, LastSeq: seq, Host: s.Host, Epoch: s.Epoch, Kind: s.Kind, Flags: Assumed | Labelled}
	if s.Stop == 0 {
		return []Step{stop}
	}
	stop.Kind, head.Stop, head.StopAt = s.Stop, 0, 0
	return []Step{head, stop}
}

// dropDisproved is rule 9. It leaves out each assumed stop that another journal of its host has run on through.
func (j *Judge) dropDisproved(steps []Step) {
	if !slices.ContainsFunc(steps, func(s Step) bool { return s.Flags&Assumed != 0 || s.MayBeAssumed(j.Unlabelled) }) {
		return
	}
	kept := j.points[:0]
	for i, p := range j.points {
		switch later := j.points[i+1:]; {
		case p.tracked():
		case p.step.Flags&Assumed != 0:
			if j.doubtNeighbours(&p, later); runsThrough(&p, kept, later) {
				j.disproved = true
				continue
			}
		case IsStop(p.kind) && p.step.MayBeAssumed(j.Unlabelled) && runsThrough(&p, kept, later):
			j.addInexact(p.index)
		}
		kept = append(kept, p)
	}
	j.points = kept
}

// doubtNeighbours finds the steps of a stop's host whose hidden renews may lie on either side of it.
func (j *Judge) doubtNeighbours(stop *point, later []point) {
	for i := range later {
		p := &later[i]
		if p.host == stop.host && p.part == beforePart && p.step.Renews > ShownRenews && p.step.Place <= stop.place && p.step.Flags&Vague == 0 {
			j.addInexact(p.index)
		}
	}
}

// runsThrough reports whether the points on either side of a stop disprove it, if it is assumed.
func runsThrough(stop *point, earlier, later []point) bool {
	at := len(earlier) - 1
	for at >= 0 && earlier[at].host != stop.host {
		at--
	}
	if at < 0 || IsStop(earlier[at].kind) {
		return false
	}
	expiry := earlier[at].place + earlier[at].step.Lease
	for i := 0; i < len(later) && later[i].place <= expiry; i++ {
		if after := &later[i]; after.host == stop.host {
			return !IsTake(after.kind) && after.step.Epoch != stop.step.Epoch && stop.place < after.place
		}
	}
	return false
}
