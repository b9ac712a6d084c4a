package billing

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// A Book that is Truncated lacks the beginnings of the sandboxes that ran when its cells' logs begin.
// If the first event that it has of one comes after Since, the time up to that may be owed.

// mayLackBeginning reports whether only the archive can tell if a new sandbox's adopt is its first event.
func (w *worker) mayLackBeginning(old []rules.Step, verdict *rules.Verdict) bool {
	return w.book.Truncated && len(old) == 0 && len(verdict.Stays) > 0 && verdict.Stays[0].Kind == event.Adopt
}

// doubtBeginning records a sandbox as unresolved if an arrival shows that it ran, and no step says since when.
func (w *worker) doubtBeginning(sb *sandbox, arrivals []arrival) {
	for i := range arrivals {
		a := &arrivals[i].Step
		switch {
		case a.Place <= w.book.Since || a.Kind == event.Claim || a.Kind == event.Wake:
		case !slices.ContainsFunc(w.steps, func(s rules.Step) bool { return w.book.accountsFor(&s, a) }):
			w.unresolve(sb, arrivals, w.book.Since, BeforeHistory)
		}
	}
}

// accountsFor reports whether one step may be the beginning of the sandbox that another is about.
func (b *Book) accountsFor(s, later *rules.Step) bool {
	if later.Kind != event.Adopt && b.cellOf(s) != b.cellOf(later) {
		return false
	}
	begins := s.Kind == event.Claim || s.Kind == event.Wake
	return s.Place < later.Place || begins && s.Place < later.Place+rules.Slack || s.Flags&rules.StandIn != 0
}
