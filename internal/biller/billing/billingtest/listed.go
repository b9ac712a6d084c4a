package billingtest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
)

// listedTime is how much more of each window's time rule 13 lists for one name and reason than before.
type listedTime map[event.Time]int64

func (l listedTime) add(spans []naive.Span, length event.Time, sign int64) {
	for _, s := range spans {
		for from := s.From; from < s.To; {
			window := from - from%length
			end := min(s.To, window+length)
			l[window] += sign * int64(end-from)
			from = end
		}
	}
}

// entries returns the one entry for the windows whose listed time has grown, if there are any.
func (l listedTime) entries(name Name, reason billing.Reason) []billing.Unresolved {
	maps.DeleteFunc(l, func(_ event.Time, micros int64) bool { return micros <= 0 })
	if len(l) == 0 {
		return nil
	}
	var sum int64
	for _, micros := range l {
		sum += micros
	}
	first := slices.Min(slices.Collect(maps.Keys(l)))
	return []billing.Unresolved{{For: first, Reason: reason, Tenant: name.Tenant, Sandbox: name.Sandbox, Detail: reason.Describe(sum)}}
}

// guessedEntries returns the one entry for a name's guessed events in the window at start, if it has any.
func (h History) guessedEntries(name Name, events []naive.Event, start event.Time) []billing.Unresolved {
	places := naive.GuessedPlaces(slices.DeleteFunc(slices.Clone(events), func(e naive.Event) bool { return e.Time.Window(h.Window) != start }))
	if len(places) == 0 {
		return nil
	}
	first := slices.Min(places).Window(h.Window)
	return []billing.Unresolved{{For: first, Reason: billing.Guessed, Tenant: name.Tenant, Sandbox: name.Sandbox, Detail: fmt.Sprint("events: ", len(places))}}
}

// MayBeRetry reports whether an entry of the window at start is a maybe_billed that the history bears out: its sandbox
// has an event with a meter that was moved into that window, from the earlier one that the entry is for.
func (h History) MayBeRetry(u billing.Unresolved, start event.Time) bool {
	moved := func(e naive.Event) bool {
		hasMeter := slices.ContainsFunc(e.Values, func(v event.Value) bool { return !event.IsSize(v.Name) })
		return hasMeter && e.Time.Window(h.Window) == start && e.Place().Window(h.Window) == u.For
	}
	return u.Reason == billing.MaybeBilled && u.For < start && slices.ContainsFunc(h.Names()[Name{u.Tenant, u.Sandbox}], moved)
}

// InOrder returns unresolved entries by tenant, sandbox, reason, window and detail.
func InOrder(entries []billing.Unresolved) []billing.Unresolved {
	return slices.SortedFunc(slices.Values(entries), func(a, b billing.Unresolved) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Sandbox, b.Sandbox), cmp.Compare(a.Reason, b.Reason),
			cmp.Compare(a.For, b.For), cmp.Compare(a.Detail, b.Detail))
	})
}
