package host

import (
	"cmp"
	"slices"
)

// inOrder returns a sandbox's history in the order in which it happened. That is the order given, since
// a clock can step back, unless the times tell a likelier life or it is plainly newest first.
// slow says that the clock is known to be showing some times again.
func inOrder(given []*task, slow bool) []*task {
	sorted := slices.SortedStableFunc(slices.Values(given), func(a, b *task) int { return cmp.Compare(a.replay.when, b.replay.when) })
	newestFirst := len(given) > 2
	for i := 1; i < len(given); i++ {
		newestFirst = newestFirst && given[i].replay.when < given[i-1].replay.when
	}
	gain := oddities(given) - oddities(sorted)
	// A meter after a stop may have been refused, and a wrong clock may have dated it within a run.
	if was, is := takesAndStops(given), takesAndStops(sorted); !slices.Equal(was, is) || slow || slices.ContainsFunc(given, misdated) {
		gain = oddities(was) - oddities(is)
	}
	if gain > 0 || gain == 0 && newestFirst {
		return sorted
	}
	return given
}

// misdated reports whether the journal puts a change far from the time that it was given.
func misdated(t *task) bool {
	return t.at.Sub(cmp.Or(t.replay.Time, t.at)).Abs() > maxPrompt || t.at.Sub(cmp.Or(t.replay.MovedTo, t.at)).Abs() > maxPrompt
}

func takesAndStops(history []*task) []*task {
	return slices.DeleteFunc(slices.Clone(history), (*task).needsRun)
}

// oddities counts the takes of a sandbox that runs, and the other changes of one that does not.
func oddities(history []*task) (n int) {
	runs, asleep := false, false
	for _, t := range history {
		if t.Step.takes() == runs && (!asleep || t.Step != End) {
			n++
		}
		runs, asleep = t.Step.takes() || runs && !t.Step.stops(), t.Step == Hibernate
	}
	return n
}

// dateByNext is for a time that two clocks showed, where the journal has taken the later reading. That cannot be after the
// sandbox's next change.
func dateByNext(t, next *task, list *Running) {
	p, n := t.replay, next.replay
	if t.Name != next.Name || p.TooOld || n.TooOld || p.BeforeBoot && !n.BeforeBoot || p.BeforeBoot == n.BeforeBoot && p.Time <= n.Time.Add(clockSlack) {
		return
	}
	switch {
	case t.at <= next.at: // one clock gave both
		p.Time, p.BeforeBoot, p.redated = t.at+n.Time-next.at, n.BeforeBoot, true
	case list.Unchecked && !p.BeforeBoot && list.Up < list.Down && t.at <= list.Down:
		p.Time, p.BeforeBoot, p.redated = t.at, true, true
	case !list.Unchecked && t.at <= n.Time: // it was right then, and has gone back since
		p.Time, p.redated = t.at, true
	}
}
