package rules

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

func (p *point) isForced() bool { return p.step.Marks&Forced != 0 }

// dropNeedless is the part of rule 9 that comes before all other rules. It leaves out each forced reap whose
// sandbox had already stopped or gone missing, or has run on.
func (j *Judge) dropNeedless(steps []Step) {
	if !slices.ContainsFunc(steps, func(s Step) bool { return s.Marks&Forced != 0 }) {
		return
	}
	kept := j.points[:0]
	for i, p := range j.points {
		if later := j.points[i+1:]; p.isForced() {
			if j.doubtNeighbours(&p, later); j.hadEnded(&p, kept) || j.ranOn(&p, later) {
				j.disproved = true
				continue
			}
		}
		kept = append(kept, p)
	}
	j.points = kept
}

// hadEnded reports whether the last word of a forced reap's host was a stop or a doubt.
func (j *Judge) hadEnded(reap *point, earlier []point) bool {
	for i := range slices.Backward(earlier) {
		if p := &earlier[i]; p.host == reap.host && (p.kind != event.Note || p.isDoubt()) {
			return IsStop(p.kind) || p.isDoubt()
		}
	}
	j.needLives()
	return false
}

// ranOn reports whether another epoch of a forced reap's host goes on with a renew or a tracked stop, before that host's next claim.
func (j *Judge) ranOn(reap *point, later []point) bool {
	for i := range later {
		p := &later[i]
		if p.host == reap.host && p.kind == event.Claim { // what follows is of another life
			return false
		}
		if p.host != reap.host || p.step.Epoch == reap.step.Epoch {
			continue
		}
		if p.step.Marks&SomeMeters != 0 {
			j.doubtStep(p)
		}
		if p.kind != event.Note && p.step.Flags&Assumed == 0 && !p.onlyMeters() {
			return p.kind == event.Renew || IsStop(p.kind) && p.tracked()
		}
	}
	return false
}
