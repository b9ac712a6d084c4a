package rules

import "slices"

// dropDisproved is rule 9. It leaves out each assumed stop that another journal of its host has run on through.
func (j *Judge) dropDisproved(steps []Step) {
	j.disproved = false
	if j.Former || !slices.ContainsFunc(steps, func(s Step) bool { return s.Flags&Assumed != 0 }) {
		return
	}
	kept := j.points[:0]
	for i, p := range j.points {
		if p.step.Flags&Assumed != 0 && j.isDisproved(&p, kept, j.points[i+1:]) {
			j.disproved = true
		} else {
			kept = append(kept, p)
		}
	}
	j.points = kept
}

// isDisproved takes the points on either side of an assumed stop.
func (j *Judge) isDisproved(stop *point, earlier, later []point) bool {
	var before, after *point
	for i := range earlier {
		if p := &earlier[i]; p.host == stop.host {
			before = p
		}
	}
	for i := range later {
		p := &later[i]
		if p.host != stop.host {
			continue
		}
		if after == nil {
			after = p
		}
		hidesNeighbours := p.part == 1 && p.step.Renews > ShownRenews && p.step.Place <= stop.place
		if hidesNeighbours && p.step.Flags&Vague == 0 && !slices.Contains(j.Inexact, int(p.index)) {
			j.Inexact = append(j.Inexact, int(p.index))
		}
	}
	return before != nil && after != nil && !IsStop(before.kind) && !IsTake(after.kind) && after.step.Epoch != stop.step.Epoch &&
		stop.place < after.place && after.place <= before.place+before.step.Lease
}
