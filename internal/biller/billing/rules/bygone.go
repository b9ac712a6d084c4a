package rules

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// A name that is claimed again and again, in several cells or with no pause, is never Apart. But its
// lives end. Where its last stays all begin with a claim that starts afresh, an earlier event bears on
// them only within Slack, or through an adopt or wake that makes the rules ask for the past. The
// verdict on those stays alone may still differ for the first few. But they have stopped, so they
// are judged alike with and without a new event, and only that difference is charged.

// margin is how far apart two events must be for neither to bear on the other.
const margin = 2 * Slack

// Bygones are steps that the verdict on later events does not need, unless it says so.
type Bygones struct {
	Steps   []bool     // by index
	Horizon event.Time // an event before this needs them all the same
	Open    bool       // whether a claim can repeat one of their stays
}

// FindBygones looks for those among the steps that were last billed, which are all that came before some time.
func (j *Judge) FindBygones(steps []Step, now event.Time) (b Bygones, found bool) {
	if len(j.points) == 0 || j.disproved {
		return b, false
	}
	end := func(stay int) event.Time { return max(j.Stays[stay].To, j.finalOf(int32(stay)).place) + margin }
	live := 0
	for live < len(j.Stays)-1 && end(live) <= now {
		live++
	}
	kept := live
	for kept > 0 && j.Stays[kept].From > j.Stays[live].From-2*margin {
		kept--
	}
	if kept <= 0 {
		return b, false
	}
	from := j.Stays[kept].From - margin
	for i := len(j.Stays) - 1; i >= 0; i-- {
		stay := &j.Stays[i]
		stopped := j.stopOf(stay) != nil
		if i < kept || stopped && end(i) <= now {
			b.Horizon = max(b.Horizon, end(i))
		}
		switch host := &j.hosts[j.points[stay.first].host]; {
		case i >= kept && !stay.fresh:
			return b, false
		case i >= kept:
		case end(i)-margin >= from && (!stay.fresh || !stopped || !j.precedes(stay, end(i), kept, now)):
			return b, false
		case host.open == int32(i) && (host.awaitsBoot || j.repeatable(stay)):
			b.Open = true
		}
	}
	b.Horizon = max(b.Horizon, from+margin)
	b.Steps = j.stepsBefore(steps, kept, from)
	return b, b.Steps != nil && !b.Steps[j.Last.Step]
}

// precedes reports whether a stay is last heard before the kept stays that could take its terms, and
// is well clear of those that a new event can change.
func (j *Judge) precedes(stay *Stay, end event.Time, kept int, now event.Time) bool {
	last := &j.points[stay.last]
	return !slices.ContainsFunc(j.Stays[kept:], func(later Stay) bool {
		near := j.points[later.first].cell == last.cell
		if later.From <= last.place && (near || j.endsWith(stay, event.Hibernate)) { // a wake in any cell can find it
			return true
		}
		return placeOf(j.stopOf(&later)) > now-margin && (later.From <= stay.From+margin || near && later.From <= end)
	})
}

// stepsBefore marks the steps of the stays before one. It returns nil if an event from some time on is
// of no stay, or if the steps or a journal's order do not part there.
func (j *Judge) stepsBefore(steps []Step, kept int, from event.Time) []bool {
	stays := make([]int32, len(j.points)) // of the stops too
	for i := range j.points {
		stays[i] = j.points[i].stay
	}
	for i := range j.Stays {
		if stop := j.points[j.Stays[i].last].next; stop != none {
			stays[stop] = int32(i)
		}
	}
	type journal struct {
		host  int32
		epoch event.Epoch
	}
	before, lastSeq := make([]bool, len(steps)), map[journal]event.Seq{}
	for i := range steps { // for those that rules 10 and 11 have left out
		before[i] = steps[i].Last() < from
	}
	for i := range j.points {
		p := &j.points[i]
		bygone := int(stays[i]) < kept
		if stays[i] == none && p.place >= from || p.part > firstPart && bygone != before[p.index] || !bygone && p.step.Flags&Summary != 0 {
			return nil
		}
		if before[p.index] = bygone; bygone {
			of := journal{p.host, p.step.Epoch}
			lastSeq[of] = max(lastSeq[of], p.step.LastSeq)
		}
	}
	for i := range j.points {
		if p := &j.points[i]; !before[p.index] && p.step.Seq <= lastSeq[journal{p.host, p.step.Epoch}] {
			return nil
		}
	}
	return before
}

// FindIdleMeters marks, among the steps that were last billed, the earlier ones that only carried meters outside a stay.
// They bear on no event that is placed after them. It reports false if there is none.
func (j *Judge) FindIdleMeters(steps []Step) (b Bygones, found bool) {
	if j.Ignored == 0 || slices.ContainsFunc(steps, func(s Step) bool { return s.Flags&Assumed != 0 || s.MayBeAssumed(j.Unlabelled) }) {
		return b, false // an assumed stop may yet be left out
	}
	b.Steps = make([]bool, len(steps))
	for i := range j.points {
		p := &j.points[i]
		idle := p.onlyMeters() && p.stay == none && int(p.index) != j.Last.Step
		b.Steps[p.index] = idle && (p.part == firstPart || b.Steps[p.index])
	}
	for i := range steps {
		if b.Steps[i] {
			b.Horizon, found = max(b.Horizon, steps[i].Last()+margin), true
		}
	}
	return b, found
}

// repeatable reports whether a claim can yet repeat an open stay: no other host of its cell has taken the sandbox since.
func (j *Judge) repeatable(stay *Stay) bool {
	heard := &j.points[stay.last]
	return !slices.ContainsFunc(j.marksAfter(heard.place), func(at int32) bool {
		take := &j.points[at]
		return IsTake(take.kind) && take.host != heard.host && take.cell == heard.cell
	})
}
