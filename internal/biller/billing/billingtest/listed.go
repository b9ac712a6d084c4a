package billingtest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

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

// undatedTime is how much more time rule 13 lists for each undated run than before.
type undatedTime map[undatedRun]int64

type undatedRun struct {
	Name
	from event.Time
}

// add takes the runs that are due before end.
func (u undatedTime) add(name Name, runs []naive.Undated, end event.Time, sign int64) {
	for _, run := range runs {
		if run.Due < end {
			u[undatedRun{name, run.From}] += sign * int64(run.To-run.From)
		}
	}
}

// entries returns one entry for each tenant that has a run whose listed time has grown.
func (u undatedTime) entries(window time.Duration) (entries []billing.Unresolved) {
	byTenant := map[string]listedTime{}
	for run, micros := range u {
		if byTenant[run.Tenant] == nil {
			byTenant[run.Tenant] = listedTime{}
		}
		byTenant[run.Tenant][run.from.Window(window)] += max(micros, 0)
	}
	for tenant, listed := range byTenant {
		entries = append(entries, listed.entries(Name{Tenant: tenant}, billing.Unwatched)...)
	}
	return entries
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
