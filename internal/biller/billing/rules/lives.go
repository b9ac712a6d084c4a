package rules

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// A life of a name goes from a claim to a reap. Where all of a name's lives have ended and a claim comes next, the
// earlier steps bear on the later ones only in odd cases, such as a renew by a host that has not taken the sandbox.
// Verdict.NeedsLives reports those cases. So ended lives can be left unread, or forgotten.

// Lives are the first of a name's steps, which make up lives that have ended.
type Lives struct {
	Steps int // how many
	// Horizon is the time before which any event needs them, and Leases the time before which a lone stop does.
	Horizon, Leases event.Time
	// Collected says that a sandbox among them was reaped only by a host with no stay. If that host had a stay in a life
	// that was forgotten earlier, its reap only cleared up. The sandbox may then still be there for a wake in its cell.
	Collected bool
}

// SortByPlace sorts steps by their first events.
func SortByPlace(steps []Step) {
	slices.SortFunc(steps, func(a, b Step) int { return cmp.Or(cmp.Compare(a.Place, b.Place), cmp.Compare(a.Seq, b.Seq)) })
}

// FindLives sorts some steps by place, and finds the most lives whose Horizon is at most a limit, and for which fits
// is true. Their Steps is 0 if it finds none. It overwrites the Verdict.
func (j *Judge) FindLives(steps []Step, limit event.Time, fits func(Lives) bool) Lives {
	const mostTries = 4 // each judges nearly all the steps
	SortByPlace(steps)
	var ends []int
	quiet := event.Unset
	for i := range steps {
		quiet = max(quiet, steps[i].Last()+margin)
		if quiet > limit || steps[i].Flags&(StandIn|Summary|Reread) != 0 {
			break
		}
		if i+1 == len(steps) || steps[i+1].Place >= quiet && beginsLife(steps[i+1:]) {
			ends = append(ends, i+1)
		}
	}
	for _, end := range slices.Backward(ends[max(len(ends)-mostTries, 0):]) {
		if !partInOrder(steps[:end], steps[end:]) {
			continue
		}
		lives, ended := j.endOf(steps[:end])
		if ended && lives.Horizon <= limit && (end == len(steps) || lives.Horizon <= steps[end].Place) && fits(lives) {
			return lives
		}
	}
	return Lives{}
}

// partInOrder reports whether each journal saved all of its earlier steps before any of its later steps.
// Otherwise an earlier stop can overrule a later event, by rule 5.
func partInOrder(earlier, later []Step) bool {
	type journal struct {
		host  uint32
		epoch event.Epoch
	}
	lastSeq := map[journal]event.Seq{}
	for i := 0; i < len(earlier) && len(later) > 0; i++ {
		of := journal{earlier[i].Host, earlier[i].Epoch}
		lastSeq[of] = max(lastSeq[of], earlier[i].LastSeq)
	}
	return !slices.ContainsFunc(later, func(s Step) bool { return s.Seq <= lastSeq[journal{s.Host, s.Epoch}] })
}

// beginsLife reports whether some steps begin with a claim, or with the missing note that a tracker puts before one.
func beginsLife(steps []Step) bool {
	return steps[0].Kind == event.Claim || len(steps) > 1 && steps[0].Marks.Note() == event.Missing && steps[1].Kind == event.Claim
}

// endOf reports whether every sandbox among some steps has been reaped, and no later claim can change its charge.
func (j *Judge) endOf(steps []Step) (lives Lives, ended bool) {
	j.billFully(steps)
	lives = Lives{Steps: len(steps), Horizon: max(j.Last.Place, j.Undecided, j.Awaited) + margin}
	if len(j.points) == 0 {
		return lives, true
	}
	for i := range j.Stays {
		stay := &j.Stays[i]
		last, stop := &j.points[stay.last], j.stopOf(stay)
		host := &j.hosts[last.host]
		open := host.open == int32(i)
		if open && (host.awaitsBoot || !j.wasLeft(stay)) {
			return lives, false
		}
		lives.Horizon = max(lives.Horizon, stay.To+margin)
		if open || stop != nil && (stop.step.Flags&Assumed != 0 || stop.step.MayBeAssumed(j.Unlabelled)) {
			lives.Leases = max(lives.Leases, j.expiryOf(last)+margin)
		}
		if open && !j.isCalm(stay) {
			lives.Leases = event.MaxTime
		}
	}
	if len(j.instances) == 0 { // a later life may be in another cell
		j.assignInstances()
	}
	lives.Collected = slices.ContainsFunc(j.residents, j.lacksOwnReap)
	return lives, !slices.ContainsFunc(j.residents, j.survives)
}

// wasLeft reports whether a stay with no stop has a lease, and the next host to act on its sandbox did so after the stay's
// last event. No claim can then repeat the stay, and a stop by its host changes nothing once that lease is over.
func (j *Judge) wasLeft(stay *Stay) bool {
	heard := &j.points[stay.last]
	for _, at := range j.marksAfter(stay.From - Slack) {
		if mark := &j.points[at]; mark.host != heard.host && mark.reaches(heard) && (mark.kind == event.Adopt || mark.place > heard.place) {
			return heard.terms.Leased() && mark.place > heard.place
		}
	}
	return false
}

// isCalm reports whether it could change no other stay's charge if an open stay got a stop, long after its lease.
func (j *Judge) isCalm(stay *Stay) bool {
	heard := &j.points[stay.last]
	return len(j.instances) == 0 && stay.Kind != event.Adopt && !slices.ContainsFunc(j.marksAfter(stay.From-margin), func(at int32) bool {
		take := &j.points[at]
		return IsTake(take.kind) && take.host != heard.host && take.place < heard.place+margin
	})
}

// survives reports whether a resident has not been reaped. It must have been stopped by its own host, or collected.
func (j *Judge) survives(r resident) bool {
	holder := &j.Stays[j.instances[r.instance].holder]
	last := &j.points[holder.last]
	return !j.endsWith(holder, event.Reap) && !j.reapedBefore(int32(len(j.points)), max(holder.last, last.next))
}

// lacksOwnReap reports whether the host that last had a resident has not reaped it.
func (j *Judge) lacksOwnReap(r resident) bool {
	final := j.finalOf(j.instances[r.instance].holder)
	return final.kind != event.Reap && !slices.ContainsFunc(j.marksAfter(final.place), func(at int32) bool {
		return j.points[at].kind == event.Reap && j.points[at].host == final.host
	})
}

func (j *Judge) needLives() { j.NeedsPast, j.NeedsLives = true, true }

// askForLives is askForPast, for a past of ended lives. Such a past matters to a later event that has one of its boots,
// with another boot between, as after a disk image was restored.
func (j *Judge) askForLives(own []*point) {
	first := slices.IndexFunc(own, func(p *point) bool { return !p.isDoubt() })
	j.NeedsLives = j.NeedsLives || first >= 0 && !IsTake(own[first].kind)
	for i, p := range own[1:] {
		before := own[i]
		inOrder := before.boot() > Unwatched && before.step.Epoch == p.step.Epoch && !p.savedBefore(own[0])
		changes := p.tracked() && p.boot() != before.boot()
		j.ChangesBoot = j.ChangesBoot || changes
		j.NeedsLives = j.NeedsLives || changes && !inOrder
		j.NeedsLives = j.NeedsLives || p.isResize() && p.savedBefore(own[0]) // it may show that a sign was mistaken
	}
}

// isOnlySource reports whether an adopt or wake has found a sandbox that it can take, and could take no other.
// No resident that an ended life has left in a cell can then change its choice.
func (j *Judge) isOnlySource(at int32) bool {
	take := &j.points[at]
	if take.instance == none || !j.canBeTaken(take.instance, take) {
		return false
	}
	if take.kind == event.Wake {
		stop := j.points[j.Stays[j.instances[take.instance].holder].last].next
		if !j.wakes(take.instance, take) || j.reapedBefore(at, stop) {
			return false
		}
	}
	return !slices.ContainsFunc(j.residents, func(r resident) bool { return r.instance != take.instance && j.canBeTaken(r.instance, take) })
}

// weighLoneStops looks at each stop by a host that has had no stay. If that host had a stay in an ended life, the stop
// only clears up, and cuts nothing.
func (j *Judge) weighLoneStops() {
	for _, at := range j.marks {
		stop := &j.points[at]
		if j.NeedsLives || !IsStop(stop.kind) || stop.began != none {
			continue
		}
		j.HasLoneStop = true
		next := slices.IndexFunc(j.Stays, func(s Stay) bool {
			return max(s.To, j.points[s.last].place)+margin > stop.place
		})
		j.NeedsLives = j.sourced || next >= 0 && (!j.Stays[next].fresh || j.Stays[next].From < stop.place+margin)
	}
}
