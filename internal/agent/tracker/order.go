package tracker

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// inOrder takes a sandbox's changes in the order in which they were given, and returns pointers to them in the
// order in which they happened. That is the order given, since a clock can step back. The times decide only if
// they tell a likelier life, or an equally likely life when the clock cannot be to blame, or if the tracker has witnessed disorder.
func inOrder(changes []known) []*known {
	given := make([]*known, len(changes))
	for i := range changes {
		given[i] = &changes[i]
	}
	if slices.IsSortedFunc(given, byTime) {
		return given
	}
	sorted := slices.SortedStableFunc(slices.Values(given), byTime)
	hasSuspect := slices.ContainsFunc(given, func(k *known) bool { return k.has(suspect) })
	mended, lag := sortWitnessed(given)
	// Within a second, a rounded time or a step too small to see may be to blame for the disorder.
	if lag > prompt && !hasSuspect {
		return sorted
	}
	if oddities(mended) <= oddities(given) {
		given = mended
	}
	gain := oddities(given) - oddities(sorted)
	if hasSuspect {
		// A resize outside any run was refused, and a wrong clock may have dated it within a run.
		// A run may also have ended with no stop. So the times must tell a life with nothing odd in it.
		gain = oddities(takesAndStops(given))
		if oddities(takesAndStops(sorted)) > 0 || gain == 0 && (!newestFirst(given) || oddities(given) == 0) {
			return given
		}
	}
	if !movesJustHappened(given) && (gain > 0 || gain == 0 && (newestFirst(given) || clockWasSteady(given))) {
		return sorted
	}
	return given
}

// sortWitnessed returns the changes with each row of witnessed changes in order of time. The lag is the longest time by which
// a witnessed change is dated before another that was given earlier.
func sortWitnessed(given []*known) (mended []*known, lag time.Duration) {
	mended = slices.Clone(given)
	var latest event.Time
	for i, k := range given {
		if !k.has(witnessed) {
			continue
		}
		latest = max(latest, k.at)
		lag = max(lag, latest.Sub(k.at))
		for ; i > 0 && mended[i-1].has(witnessed) && mended[i-1].at > k.at; i-- {
			mended[i-1], mended[i] = k, mended[i-1]
		}
	}
	return mended, lag
}

// movesJustHappened reports whether the times put a change that had only just happened well before one that was given earlier,
// or at all before one that a wrong clock may have dated.
func movesJustHappened(given []*known) bool {
	var latest, latestSuspect event.Time
	for _, k := range given {
		if k.has(justHappened) && (latest.Sub(k.at) > prompt || k.at < latestSuspect) {
			return true
		}
		latest = max(latest, k.sortTime())
		if k.has(suspect) {
			latestSuspect = max(latestSuspect, k.at)
		}
	}
	return false
}

func byTime(a, b *known) int { return cmp.Compare(a.sortTime(), b.sortTime()) }

// sortTime puts the run that the journal listed before every change.
func (k *known) sortTime() event.Time {
	if k.isListedRun() {
		return event.Unset
	}
	return k.at
}

// oddities counts the takes of a sandbox that runs, and the other changes of a sandbox that does not run.
// The end of a paused sandbox is not odd.
func oddities(life []*known) (n int) {
	runs, paused := false, false
	for _, k := range life {
		if k.kind.IsTake() == runs && (!paused || k.kind != event.Reap) {
			n++
		}
		runs, paused = k.runsAfter(runs), k.kind == event.Hibernate
	}
	return n
}

func takesAndStops(life []*known) []*known {
	return slices.DeleteFunc(slices.Clone(life), func(k *known) bool { return k.kind == event.Renew })
}

// newestFirst reports whether more than two changes were given, each dated before the one before.
func newestFirst(given []*known) bool {
	for i := 1; i < len(given); i++ {
		if byTime(given[i], given[i-1]) >= 0 {
			return false
		}
	}
	return len(given) > 2
}

// clockWasSteady reports whether one steady clock dated both changes of every pair that is out of order. A pair within the
// history never counts: its daemon states the order, and may know of a step that no journal saw.
func clockWasSteady(given []*known) bool {
	for i, later := range given {
		for _, earlier := range given[:i] {
			if byTime(earlier, later) > 0 && (!earlier.has(watched) || !later.has(watched) || later.has(replayed)) {
				return false
			}
		}
	}
	return true
}

// follows returns event.Hints.Follows for a change, so that the biller puts it where inOrder does.
func (c *Core) follows(p *Pending) time.Duration {
	s, own := p.sandbox, tagOf(p.id)
	from, _ := s.around(own)
	if slices.ContainsFunc(from[1:], func(k *known) bool { return !k.has(unsaved) || s.find(k.tag) < s.find(own) }) {
		return 0 // the last saved change is a later one
	}
	switch previous := s.before(own); {
	case previous == nil && p.history && p.named:
		return roundingOf(p.event.Time)
	case previous == nil, p.step.Stops() && c.level >= cell.FourthLevel && s.onlyResizedAfter(p.event.Time, own):
		return 0
	}
	return prompt
}

// onlyResizedAfter reports whether the changes before one with a tag end in resizes that are dated after a time, and the
// change before those is not. By billing rule 10, a stop of that time outlasts such resizes.
func (s *sandbox) onlyResizedAfter(at event.Time, change tag) bool {
	life := inOrder(s.changes)
	earlier := life[:slices.IndexFunc(life, func(k *known) bool { return k.tag == change })]
	for i, k := range slices.Backward(earlier) {
		if k.at <= at || k.kind != event.Renew {
			return k.at < at && i < len(earlier)-1
		}
	}
	return false
}

// roundingOf returns the most that rounding can have taken from a time, to judge by its last digits.
func roundingOf(t event.Time) time.Duration {
	for _, unit := range []time.Duration{time.Second, time.Millisecond} {
		if t.Window(unit) == t {
			return unit - time.Microsecond
		}
	}
	return 0
}
