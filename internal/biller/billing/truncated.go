package billing

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
)

// A Book that is Truncated lacks the beginnings of the sandboxes that ran when its cells' logs begin.
// If the first event that it has of one comes after Since, the time up to that may be owed. Any term
// that such a sandbox has not given since may have been in its claim.

// DroppedLeases is the Detail of an entry that such a Book has once. It stands for the sandboxes that have no retained event, and a
// lease that still runs. Nothing says whether there is any, or for how long.
const DroppedLeases = "a sandbox with a long lease and no retained event is not charged"

// LeasesDropped returns that entry, given the Book's first window.
func LeasesDropped(first event.Time) Unresolved {
	return Unresolved{For: first, Reason: BeforeHistory, Detail: DroppedLeases}
}

// lacksBeginning reports whether an arrival shows that a sandbox ran, and none of w.steps says since when.
func (w *worker) lacksBeginning(arrivals []fold.Arrival, verdict *rules.Verdict) bool {
	for i := 0; i < len(arrivals) && w.book.Truncated; i++ {
		a := &arrivals[i].Step
		switch {
		case a.Place <= w.book.Since || a.Kind == event.Claim || a.Kind == event.Wake || a.Kind == event.Note:
		case slices.ContainsFunc(w.steps, func(s rules.Step) bool { return accountsForItsHost(&s, a) }):
		case !slices.ContainsFunc(verdict.Stays, func(s rules.Stay) bool { return w.book.accountsFor(&s, a) }):
			return true
		}
	}
	return false
}

// accountsForItsHost reports whether one step says what a later one's host was doing. That tells nothing
// of where an adopt took its sandbox from.
func accountsForItsHost(s, later *rules.Step) bool {
	return s.Host == later.Host && s.Kind != event.Note && !s.OnlyCarriesMeters() && later.Kind != event.Adopt &&
		(s.Place < later.Place || s.Place == later.Place && s.Seq < later.Seq)
}

// accountsFor reports whether a stay may be of the sandbox that a later step is about. One that begins with
// a renew may be an old host's, which ran on after an adopt that has been dropped.
func (b *Book) accountsFor(s *rules.Stay, later *rules.Step) bool {
	switch {
	case later.Kind != event.Adopt && b.Hosts.Value(s.Host).Cell != b.CellOf(later):
		return false
	case s.Kind == event.Claim || s.Kind == event.Wake:
		return s.From < later.Place+rules.Slack
	}
	return s.From < later.Place && (s.Kind == event.Adopt || later.Place <= s.To+rules.Slack)
}

// doubtTerms records a sandbox as unresolved if the slice charges it by terms that a dropped claim may have given.
func (w *worker) doubtTerms(sb *state.Sandbox, arrivals []fold.Arrival, verdict *rules.Verdict) {
	from := w.firstChanged(arrivals)
	claimed := slices.ContainsFunc(verdict.Stays, func(s rules.Stay) bool { return s.Kind == event.Claim })
	for i := 0; i < len(verdict.Covers) && w.book.Truncated && !sb.Claimed; i++ {
		c := &verdict.Covers[i]
		if w.book.followsClaim(&verdict.Stays[c.Stay], verdict) {
			continue
		}
		claimed = claimed && c.To < w.End
		if max(c.From, from) < min(c.To, w.End) || c.To == w.Start {
			w.doubtCover(sb, arrivals, c.Given, c.To > from, c.To < w.End && slices.Contains(verdict.Lapses, c.To))
		}
	}
	sb.Claimed = sb.Claimed || claimed
}

// doubtOldHosts records a sandbox as unresolved if the slice charges a stay that a dropped take would have given
// other terms, or an earlier end. It reports whether such a stay goes on, and so must be judged in full again.
func (w *worker) doubtOldHosts(sb *state.Sandbox, arrivals []fold.Arrival, verdict *rules.Verdict) (goesOn bool) {
	for i := 0; i < len(verdict.Charged) && w.book.Truncated; i++ {
		c := &verdict.Charged[i]
		stay := &verdict.Stays[c.Stay]
		if !stay.Unsure || w.book.followsClaim(stay, verdict) {
			continue
		}
		from := w.firstChanged(arrivals)
		if slices.ContainsFunc(arrivals, func(a fold.Arrival) bool { return a.Host == stay.Host }) { // which can prove its time in closed windows
			from = w.book.Since
		}
		if max(c.From, from) < min(c.To, w.End) {
			w.unresolve(sb, arrivals, w.window, BeforeHistory)
		}
		goesOn = goesOn || c.To >= w.End
	}
	return goesOn
}

// doubtCuts records a sandbox as unresolved where time begins that a dropped take would have had charged, by showing a
// stop to be an old host's. It reports whether that is the first window, and the slice is still before it.
func (w *worker) doubtCuts(sb *state.Sandbox, arrivals []fold.Arrival, verdict *rules.Verdict) (waits bool) {
	for i := 0; i < len(verdict.Withheld) && w.book.Truncated; i++ {
		c := &verdict.Withheld[i]
		from := max(c.From, w.book.Since)
		// With no lease, it can reach the first window only through an event that comes long after.
		lengthened := c.From < from && slices.ContainsFunc(arrivals, func(a fold.Arrival) bool { return a.Place == c.To })
		switch {
		case c.To <= from:
		case w.book.followsClaim(&verdict.Stays[c.Stay], verdict):
			waits = waits || w.End <= w.book.Since // to be counted in the first window
			// The stop is a collector's, or clears up an earlier life. Only a later event speaks for the second.
			if c.Belied >= w.firstChanged(arrivals) {
				w.unresolve(sb, arrivals, from, BeforeHistory)
			}
		case w.End <= w.book.Since:
			waits = true
		case from < w.End && (from >= w.firstChanged(arrivals) || lengthened):
			w.unresolve(sb, arrivals, from, BeforeHistory)
		}
	}
	return waits
}

// countCollected counts the cuts of a verdict that doubtCuts does not list, or takes them back. Each is by a host with
// no retained take. That is a collector, unless it clears up an earlier life of the name, and nothing can tell which.
func (w *worker) countCollected(sb *state.Sandbox, verdict *rules.Verdict, sign int64) {
	for i := 0; i < len(verdict.Withheld) && w.book.Truncated; i++ {
		c := &verdict.Withheld[i]
		from, until := max(c.From, w.book.Since), w.End
		if sign < 0 {
			until = w.Start
		}
		if from < min(c.To, until) && c.Belied == event.Unset && w.book.followsClaim(&verdict.Stays[c.Stay], verdict) {
			w.addListed(listing{account: account{from.Window(w.book.Window), sb.Tenant}, reason: Collected}, sign)
		}
	}
}

// firstChanged returns the time from which the slice, with some arrivals, charges a sandbox.
func (w *worker) firstChanged(arrivals []fold.Arrival) event.Time {
	from := w.Start
	for i := range arrivals {
		from = min(from, arrivals[i].Place)
	}
	return max(from, w.book.Since)
}

// doubtCover is doubtTerms for one cover of a sandbox whose claim is gone.
func (w *worker) doubtCover(sb *state.Sandbox, arrivals []fold.Arrival, given uint8, charged, lapses bool) {
	needed := rules.SizeBits | w.book.SetsGiven
	if w.book.SetsDropped {
		needed |= rules.SetBits
	}
	if charged && given&needed != needed {
		w.unresolve(sb, arrivals, w.window, UnknownSize)
	}
	if lapses && given&rules.LeaseBit == 0 {
		w.unresolve(sb, arrivals, w.book.Since, BeforeHistory)
	}
}

// followsClaim reports whether a stay's terms go back to a claim that the Book has.
func (b *Book) followsClaim(stay *rules.Stay, verdict *rules.Verdict) bool {
	cell := b.Hosts.Value(stay.Host).Cell
	return slices.ContainsFunc(verdict.Stays, func(s rules.Stay) bool {
		return s.Kind == event.Claim && s.From < stay.From+rules.Slack && (stay.Kind != event.Renew || b.Hosts.Value(s.Host).Cell == cell)
	})
}
