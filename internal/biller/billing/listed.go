package billing

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
)

// Some unresolved entries have an amount, which slices add to and take from as they do usage. A window
// lists only what is left at its end, so its entries do not depend on how it was sliced.

// listing is what is in doubt for one reason, in a tenant's part of a window.
type listing struct {
	account
	reason  Reason
	sandbox string // empty if it is for all of the tenant's
}

// guessedEvents is Guessed for a listing whose amount is a count of events, and not a time.
const guessedEvents Reason = "guessed events"

// undatedRun is Unwatched for the listing of one run. In place of a window it has the time at which that listing begins,
// so that a late stop takes nothing from another run's. A window adds up those of each tenant.
const undatedRun Reason = "undated run"

// disputedStays is UnknownSize for a listing whose amount is a count of stays.
const disputedStays Reason = "disputed stays"

// onward follows the reason of a listing whose amount is for its window and for each later one.
const onward = " onward"

var reasonOfDoubt = [...]Reason{rules.UnwatchedTime: Unwatched, rules.GuessedTime: Guessed, rules.DisputedTerms: disputedStays}

// listDifference counts the time that the rules list now, less what they listed before the slice.
func (w *worker) listDifference(sb *state.Sandbox, arrivals []fold.Arrival, before, after []rules.Listing) {
	for len(before) > 0 && len(after) > 0 && before[0] == after[0] {
		before, after = before[1:], after[1:]
	}
	name := strings.Clone(nameOf(sb, arrivals))
	add := func(l rules.Listing, sign int64) {
		if from := max(l.From, w.book.Since); from < l.To {
			w.listFrom(from, listing{account{tenant: sb.Tenant}, reasonOfDoubt[l.Why], name}, sign)
			w.listFrom(l.To, listing{account{tenant: sb.Tenant}, reasonOfDoubt[l.Why], name}, -sign)
		}
	}
	for _, l := range before {
		add(l, -1)
	}
	for _, l := range after {
		add(l, 1)
	}
}

// listFrom adds all the time from an instant on, in every window, or takes it back. So a span costs the same however long it is.
func (w *worker) listFrom(from event.Time, l listing, sign int64) {
	l.window = from.Window(w.book.Window)
	w.addListed(l, sign*int64(l.window-from))
	l.reason += onward
	w.addListed(l, sign*int64(w.book.Length))
}

// countUndated adds the undated runs that are due before some time, or takes them back.
func (w *worker) countUndated(sb *state.Sandbox, arrivals []fold.Arrival, runs []rules.Undated, before event.Time, sign int64) {
	for _, u := range runs {
		if from := max(u.From, w.book.Since); u.Due < before && from < u.To {
			w.addListed(listing{account{from, sb.Tenant}, undatedRun, strings.Clone(nameOf(sb, arrivals))}, sign*int64(u.To-from))
		}
	}
}

// addListed adds to the amount of a listing.
func (w *worker) addListed(l listing, amount int64) {
	if w.listed == nil {
		w.listed = map[listing]int64{}
	}
	if w.listed[l] += amount; w.listed[l] == 0 {
		delete(w.listed, l)
	}
}

// These reasons stand for a tenant's Counts.
const lapsedCount, ignoredCount, unsizedCount Reason = "lapsed", "ignored", "unsized"

// count adds to a tenant's Counts.
func (w *worker) count(tenant uint32, counts Counts) {
	if !w.book.CountsByTenant || counts == (Counts{}) {
		w.counts.add(counts)
		return
	}
	for _, reason := range [...]Reason{lapsedCount, ignoredCount, unsizedCount} {
		if n := *counts.of(reason); n != 0 {
			w.addListed(listing{account: account{w.window, tenant}, reason: reason}, n)
		}
	}
}

// of returns the count that a reason stands for, or nil.
func (c *Counts) of(reason Reason) *int64 {
	switch reason {
	case lapsedCount:
		return &c.Lapsed
	case ignoredCount:
		return &c.Ignored
	case unsizedCount:
		return &c.Unsized
	}
	return nil
}

// byStretch yields listings with no onward reason. Windows in a row that have the same amount come as the first, with their sum.
func byStretch(listed map[listing]int64, window time.Duration) iter.Seq2[listing, int64] {
	type amounts struct{ own, onward int64 }
	return func(yield func(listing, int64) bool) {
		all := map[listing]map[event.Time]amounts{} // by a listing with no window
		for l, amount := range listed {
			if reason, is := strings.CutSuffix(string(l.reason), onward); is {
				of := listing{account{tenant: l.tenant}, Reason(reason), l.sandbox}
				if all[of] == nil {
					all[of] = map[event.Time]amounts{}
				}
				all[of][l.window] = amounts{onward: amount}
			}
		}
		for l, amount := range listed {
			if windows := all[listing{account{tenant: l.tenant}, l.reason, l.sandbox}]; windows != nil {
				windows[l.window] = amounts{amount, windows[l.window].onward}
			} else if !strings.HasSuffix(string(l.reason), onward) && !yield(l, amount) {
				return
			}
		}
		for l, windows := range all {
			var each int64 // of the windows from l.window on
			for _, start := range slices.Sorted(maps.Keys(windows)) {
				if each != 0 && !yield(l, each*(int64(start-l.window)/window.Microseconds())) {
					return
				}
				if l.window, each = start, each+windows[start].onward; !yield(l, each+windows[start].own) {
					return
				}
				l.window = start.Add(window)
			}
		}
	}
}

// finishListed turns the amounts that have grown into one unresolved entry for each sandbox and reason.
func (t *totals) finishListed(tenants *ident.Table[string], window time.Duration) {
	sums := growths{}
	t.addGrowths(sums, t.listed, tenants, window)
	t.takeGrowths(sums, func(Unresolved) bool { return true })
	t.listed = map[listing]int64{}
}

// growths has the first window and the amount of some entries, which lack their For and Detail.
type growths map[Unresolved]struct {
	first  event.Time
	amount int64
}

// addGrowths takes all the listings of some sandboxes. It adds those that stand for Counts to the totals.
func (t *totals) addGrowths(sums growths, listed map[listing]int64, tenants *ident.Table[string], window time.Duration) {
	for l, amount := range byStretch(listed, window) {
		if count := t.of(l.reason); count != nil {
			*count += amount
			continue
		}
		if amount <= 0 {
			continue
		}
		u := Unresolved{Reason: l.reason, Tenant: tenants.Value(l.tenant), Sandbox: l.sandbox}
		if l.reason == undatedRun {
			u.Reason, u.Sandbox, l.window = Unwatched, "", l.window.Window(window)
		}
		sum, found := sums[u]
		if !found || l.window < sum.first {
			sum.first = l.window
		}
		sum.amount += amount
		sums[u] = sum
	}
}

// takeGrowths moves those that are whole to the totals.
func (t *totals) takeGrowths(sums growths, isWhole func(Unresolved) bool) {
	for u, sum := range sums {
		if !isWhole(u) {
			continue
		}
		delete(sums, u)
		u.For, u.Detail = sum.first, u.Reason.Describe(sum.amount)
		switch u.Reason {
		case guessedEvents:
			u.Reason = Guessed
		case disputedStays:
			u.Reason = UnknownSize
		}
		t.unresolved[u] = true
	}
}

// Describe gives the Detail of an entry that has an amount: microseconds, or else a count.
func (r Reason) Describe(amount int64) string {
	switch r {
	case MaybeBilled, guessedEvents:
		return fmt.Sprint("events: ", amount)
	case disputedStays, UnknownSize:
		return fmt.Sprint("stays: ", amount)
	case Collected:
		return fmt.Sprint("cuts: ", amount)
	}
	return fmt.Sprintf("seconds: %d.%06d", amount/1e6, amount%1e6)
}
