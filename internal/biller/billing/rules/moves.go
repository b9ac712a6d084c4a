package rules

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// skew is the most by which two hosts' clocks are taken to differ, where Slack would be too coarse.
const skew = Slack / 4

// stopOf returns the stop that ended a stay, or nil.
func (j *Judge) stopOf(stay *Stay) *point {
	if at := j.points[stay.last].next; at != none {
		return &j.points[at]
	}
	return nil
}

func (j *Judge) endsWith(stay *Stay, kind event.Type) bool {
	stop := j.stopOf(stay)
	return stop != nil && stop.kind == kind
}

// takesNext reports whether a take is the first after a point, among other hosts' that bear on a stay.
func (j *Judge) takesNext(take int32, stay *Stay, after int32) bool {
	first := &j.points[stay.first]
	for _, at := range j.marksAfter(j.points[after].place - 1) {
		if p := &j.points[at]; at > after && IsTake(p.kind) && p.host != first.host && p.reaches(first) {
			return at == take
		}
	}
	return false
}

// overBefore reports whether a stay has stopped before another begins, and began too long before for skew to be the cause.
func (j *Judge) overBefore(stay, other *Stay) bool {
	return stay.From <= other.From-skew && placeOf(j.stopOf(stay)) < other.From
}

// claimedOn returns the stay that a host went on with by claiming again, with no stop between. That is stay itself if it did not.
func (j *Judge) claimedOn(stay *Stay) *Stay {
	for i := j.points[stay.first].stay + 1; int(i) < len(j.Stays) && j.stopOf(stay) == nil; i++ {
		if next := &j.Stays[i]; next.Kind == event.Claim && next.follows == j.points[stay.first].stay {
			stay = next
		}
	}
	return stay
}

// goneBefore is overBefore, where the stop may follow further claims by the stay's host.
func (j *Judge) goneBefore(stay, other *Stay) bool {
	return stay.From <= other.From-skew && placeOf(j.stopOf(j.claimedOn(stay))) < other.From
}

// endedElsewhere reports whether another host adopted the sandbox after a stay's last take or renew, and was gone before the stay claimed began.
func (j *Judge) endedElsewhere(stay, claimed *Stay) bool {
	last := &j.points[stay.last]
	for _, at := range j.marksAfter(last.place - 1) {
		switch adopt := &j.points[at]; {
		case adopt.place >= claimed.From:
			return false
		case at <= stay.last || adopt.kind != event.Adopt || adopt.host == last.host || !adopt.reaches(last):
		case j.goneBefore(&j.Stays[adopt.stay], claimed) && j.countsAsLevel2(adopt):
			return true
		}
	}
	return false
}

// repeatedOn returns the stay that a host went on with by repeating its claim, or else stay. Unlike claimedOn, it is the same life.
func (j *Judge) repeatedOn(stay *Stay) *Stay {
	for stay.repeat != none {
		stay = &j.Stays[stay.repeat]
	}
	return stay
}

// unrepeated returns the stay that repeatedOn leads from.
func (j *Judge) unrepeated(stay *Stay) *Stay {
	for stay.Kind == event.Claim && !stay.fresh {
		stay = &j.Stays[stay.follows]
	}
	return stay
}

// swapped reports whether a stay's adopt took the sandbox from one that skew has placed just after it.
func (j *Judge) swapped(stay, from *Stay) bool {
	switch {
	case stay.Kind != event.Adopt || from.first < stay.first || from.From >= stay.From+Slack || !j.takesNext(from.first, stay, stay.first):
		return false
	case j.goneBefore(stay, from):
		return false
	case from.Kind == event.Wake: // only what sleeps is woken
		return !j.endsWith(stay, event.Hibernate) || j.stopOf(stay).place >= from.From+Slack
	case from.Kind != event.Adopt:
		return false
	}
	j.needLives() // either host may have left a stay open
	if stay.follows != none && j.takesNext(from.first, stay, j.Stays[stay.follows].first) {
		return true // no host takes a sandbox from itself
	}
	return from.follows == none && (j.endsWith(stay, event.Hibernate) || j.points[stay.last].place > from.From+Slack)
}

// aborts reports whether a stay's adopt takes the sandbox back from the adopt that took it from its host.
func (j *Judge) aborts(stay *Stay, move int32) bool {
	if stay.Kind != event.Adopt || j.points[move].kind != event.Adopt || move > stay.first {
		return false
	}
	j.needLives() // its host may have left a stay open
	return stay.follows != none && j.takesNext(move, stay, j.Stays[stay.follows].first)
}

// dropped reports whether a stay was only a copy: the old host still renewed when it was reaped, to within the skew.
func (j *Judge) dropped(stay, old *Stay) bool {
	last := &j.points[old.last]
	return last.kind == event.Renew && last.place > stay.From && j.endsWith(stay, event.Reap) && j.stopOf(stay).place < last.place+skew
}

// outlasts reports whether a stay shows that its move was not aborted by an old one's last event. A mere copy
// neither hibernates, nor is renewed while the old host is silent.
func (j *Judge) outlasts(stay, old *Stay) bool {
	return j.points[stay.last].place >= j.points[old.last].place+Slack || j.endsWith(stay, event.Hibernate)
}

// raced reports whether a stay began with an adopt, and an earlier one has only a renew that raced it to show afterwards.
func (j *Judge) raced(stay, old *Stay) bool {
	return stay.Kind == event.Adopt && tookOver(&j.points[stay.first], &j.points[old.first]) &&
		(j.points[old.last].place < stay.From+Slack || j.outlasts(stay, old)) && !j.endsWith(old, event.Hibernate) && !j.dropped(stay, old)
}

// sleptAt returns the time that the cover of the event before a stay's last cannot pass. It follows leftAt.
// One renew does not show that a sandbox ran after the host that took it has put it to sleep.
func (j *Judge) sleptAt(stay *Stay, before *point) event.Time {
	if stay.outlasted == none || !j.endsWith(&j.Stays[stay.outlasted], event.Hibernate) {
		return never
	}
	if sleep := j.stopOf(&j.Stays[stay.outlasted]).place; before.place < sleep+Slack {
		j.doubtHiders(before)
		return sleep
	}
	return never
}

// leftAt is rule 8. It returns the time that the cover of a stay's last event cannot pass.
func (j *Judge) leftAt(stay *Stay) event.Time {
	if j.endsWith(stay, event.Hibernate) {
		return never
	}
	first, heard, reap := &j.points[stay.first], j.points[stay.last].place, j.stopOf(stay)
	until := max(stay.From, heard-Slack)
	if reap != nil {
		until = reap.place
	}
	for _, at := range j.marksAfter(stay.From - Slack) {
		switch adopt := &j.points[at]; {
		case adopt.place > until:
			return never
		case adopt.kind != event.Adopt || adopt.host == first.host || !adopt.reaches(first):
		case adopt.place <= heard-Slack && !j.outlasts(j.repeatedOn(&j.Stays[adopt.stay]), stay):
		case j.swapped(&j.Stays[adopt.stay], stay):
			if adopt.place <= heard-Slack {
				stay.outlasted = j.points[j.repeatedOn(&j.Stays[adopt.stay]).first].stay
			}
			return heard
		case j.dropped(&j.Stays[adopt.stay], stay) || j.overBefore(&j.Stays[adopt.stay], stay):
		case !tookOver(adopt, first) || j.swapped(stay, &j.Stays[adopt.stay]):
		case adopt.place <= heard-Slack:
			stay.outlasted = j.points[j.repeatedOn(&j.Stays[adopt.stay]).first].stay
			return heard
		case reap != nil:
			if at < stay.first && j.hadEarlierLife(adopt) {
				return max(j.stoppedAfter(at, stay, stay.From+Slack, until), heard)
			}
			left := j.stoppedAfter(at, stay, event.Unset, until)
			if last := &j.points[j.Stays[adopt.stay].last]; last.next == none {
				left = min(left, last.place+last.terms.Reach())
			}
			return max(left, heard)
		}
	}
	return never
}

// hadEarlierLife reports whether the stay that began last before an adopt left it a sandbox to take.
func (j *Judge) hadEarlierLife(adopt *point) bool {
	for at := j.Stays[adopt.stay].first - 1; at >= 0; at-- {
		if earlier := &j.points[at]; earlier.stay != none && j.Stays[earlier.stay].first == at && earlier.reaches(adopt) {
			return j.leftFor(adopt, earlier)
		}
	}
	j.needLives()
	return false
}

// stoppedAfter returns the place of the first stop after an adopt and in (from, limit], among a stay's
// cuts. It passes over a reap if the next cut shows that the sandbox ran on.
func (j *Judge) stoppedAfter(adopt int32, stay *Stay, from, limit event.Time) event.Time {
	var stop *point
	j.firstCut(stay.last, limit, func(at int32, cut *point) bool {
		switch {
		case at <= adopt || cut.place <= from:
		case stop == nil && IsStop(cut.kind):
			stop = cut
		case stop != nil && stop.kind == event.Reap && cut.adopts(&j.points[stay.first]):
			stop = nil
		default:
			return stop != nil
		}
		return false
	})
	return placeOf(stop)
}

// adopts reports whether a cut is an adopt, and does not bring from another cell a sandbox other than a point's.
func (p *point) adopts(other *point) bool {
	return p.kind == event.Adopt && (!p.arrives || p.instance == other.instance)
}

// nextLife returns the first claim with no terms that another host makes after a stay begins and up to
// a limit, if the stay has nothing to show Slack after it. Otherwise it returns nil.
func (j *Judge) nextLife(stay *Stay, limit event.Time) *point {
	first := &j.points[stay.first]
	for _, at := range j.marksAfter(first.place) {
		switch claim := &j.points[at]; {
		case claim.place > limit:
			return nil
		case claim.kind != event.Claim || !j.Stays[claim.stay].fresh || claim.host == first.host || !claim.reaches(first):
		case j.finalOf(first.stay).place < claim.place+Slack:
			return claim
		default:
			return nil
		}
	}
	return nil
}

// leftFor reports whether the stay of a point has left a sandbox for a take to go on with.
func (j *Judge) leftFor(take, p *point) bool {
	stop := j.stopOf(&j.Stays[p.stay])
	return stop == nil || stop.place > take.place-Slack || take.kind == event.Wake && stop.kind == event.Hibernate
}

// speakerFor returns the point that gives a take its terms, if p is the last that is heard up to a limit. That is
// p, unless its stay has lost the sandbox to another that comes before the take's.
func (j *Judge) speakerFor(take, p *point, limit event.Time) *point {
	old, speaker := &j.Stays[p.stay], p
	if j.endsWith(old, event.Hibernate) {
		return p
	}
	from := old.From - Slack
	if old.unbegun {
		from = event.Unset
	}
	for _, at := range j.marksAfter(from) {
		next := &j.points[at]
		if next.place > limit {
			break
		}
		if IsStop(next.kind) || next.host == p.host || !next.reaches(take) {
			continue
		}
		if stay := &j.Stays[next.stay]; compareTurns(stay, &j.Stays[take.stay]) < 0 && j.deposes(stay, old, take) {
			speaker, _, _ = j.lastHeard(stay, take.place, limit)
		}
	}
	return speaker
}

// outgrew reports whether stay was a copy that was dropped, and the old host resized the sandbox after that copy began.
// A renew that only raced a move repeats the old sizes, so a resize shows that the old host kept the sandbox.
func (j *Judge) outgrew(old, stay *Stay) bool {
	if stay.Kind != event.Adopt || !j.dropped(stay, old) {
		return false
	}
	after := min(stay.From+skew, j.stopOf(stay).place)
	atLevel3 := j.points[stay.first].step.Marks&AdoptAtLevel3 != 0
	for at := old.first; at != old.last; at = j.points[at].next {
		before, renew := &j.points[at], &j.points[j.points[at].next]
		changed := renew.place > after && renew.terms.unleased() != before.terms.unleased()
		if changed && (!atLevel3 || !renew.terms.costsAs(&before.terms, j.Sets)) {
			return j.countsAsLevel2(&j.points[stay.first])
		}
	}
	return false
}

// deposes reports whether a take finds the sandbox as a stay left it, though an old one of another host is heard later.
func (j *Judge) deposes(stay, old *Stay, take *point) bool {
	next, first := &j.points[stay.first], &j.points[old.first]
	if old.Kind == event.Claim && (j.goneBefore(stay, old) || j.endedElsewhere(stay, old)) { // it was of an earlier life
		return false
	}
	word := j.finalOf(next.stay)
	if word.kind == event.Reap && j.leftFor(take, first) { // it may be the one that clears up, after a move was aborted
		if j.outgrew(old, stay) {
			return false
		}
		word = &j.points[stay.last]
	}
	sleeps := j.unrepeated(stay).Kind == event.Adopt && word.kind == event.Hibernate && !old.unbegun && !j.overBefore(stay, old)
	if !next.reaches(first) || !sleeps && j.points[old.last].place >= word.place+Slack || !j.leftFor(take, &j.points[j.claimedOn(stay).first]) {
		return false
	}
	return old.unbegun && stay.Kind == event.Adopt || tookOver(next, first) && !j.swapped(old, stay) || j.swapped(stay, old)
}

// followsAdopt reports whether an adopt is ordered before a stay. It may be in any cell, since only a missing take would tie the two.
func (j *Judge) followsAdopt(stay *Stay) bool {
	return slices.ContainsFunc(j.marks, func(at int32) bool {
		return at < stay.first && j.points[at].kind == event.Adopt
	})
}
