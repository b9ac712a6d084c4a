package host

import (
	"cmp"
	"slices"
)

// inOrder returns a sandbox's history in the order in which it happened. That is the order given, since
// a clock can step back, unless the times tell a likelier life or it is plainly newest first.
func inOrder(given []*task) []*task {
	sorted := slices.SortedStableFunc(slices.Values(given), func(a, b *task) int { return cmp.Compare(a.at, b.at) })
	newestFirst := len(given) > 2
	for i := 1; i < len(given); i++ {
		newestFirst = newestFirst && given[i].at < given[i-1].at
	}
	if gain := oddities(given) - oddities(sorted); gain > 0 || gain == 0 && newestFirst {
		return sorted
	}
	return given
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
