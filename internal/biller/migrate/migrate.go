// Package migrate takes over the billing state of releases 0.1 and 0.2, which had other rules.
//
// A Book takes its own verdict on a name's steps for what has been charged. So each tenant of such a state is revised
// once, where its rows end: every name is judged by the former rules and by the present ones, and the difference
// becomes adjustments. What the Book bills before that only restores its steps, since those windows are closed.
package migrate

import (
	"iter"
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/migrate/former"
)

// FromFormat2 fills a new Book from the shards and archived parcels of a database of format 2, whose oldest shard is
// as of one time and whose windows are closed through another. Plan must follow.
func FromFormat2(b *billing.Book, asOf, closedThrough event.Time, states, parcels iter.Seq2[[]byte, error]) error {
	b.State = billing.State{AsOf: asOf, Since: closedThrough, Inheritance: billing.Inheritance{UpgradedCells: b.Cells}}
	return readFormat2(b.Store(), states, parcels)
}

// Plan says when each tenant of an earlier release's state is revised, given how far its database has closed each
// tenant's windows. It reports false, and changes nothing, if no tenant has yet to be.
func Plan(s *billing.State, closed billing.Progress) bool {
	if s.Edition == 0 {
		s.Edition, s.FormerUntil, s.Unjoined = billing.Edition, max(closed.Through, s.AsOf), false
		s.Disjoint = s.Disjoint && s.FormerUntil > s.Since
	}
	if s.FormerUntil == event.Unset || s.AsOf > s.FormerUntil {
		return false
	}
	s.RevisedAt = closed.Max(s.Ahead).Max(billing.Progress{Through: s.AsOf}).Min(billing.Progress{Through: s.FormerUntil})
	s.FormerFrom = slices.Min(append(slices.Collect(maps.Values(s.RevisedAt.Held)), s.RevisedAt.Through))
	return true
}

// revisesAt reports whether some tenant is revised at a time.
func revisesAt(s *billing.State, t event.Time) bool {
	if t == event.Unset || t > s.FormerUntil {
		return false
	}
	return t == s.RevisedAt.Through || slices.Contains(slices.Collect(maps.Values(s.RevisedAt.Held)), t)
}

// revisionOf returns when a tenant is revised. A reader may have a state that Plan has not had.
func revisionOf(s *billing.State, tenant string) event.Time {
	switch {
	case s.Edition == 0:
		return event.MaxTime
	case s.RevisedAt.Through == event.Unset:
		return s.FormerUntil
	}
	return s.RevisedAt.Of(tenant)
}

// Legacy implements billing.Legacy.
type Legacy struct{}

// BeforeRound revises the tenants whose rows end at the correction.
func (Legacy) BeforeRound(c billing.Correction) error {
	if revisesAt(&c.State, c.At) {
		if err := revise(c); err != nil {
			return err
		}
	}
	if c.Unjoined && !c.Early && c.At >= c.FormerUntil {
		const detail = "a cell had dropped events whose leases may outlast the upgrade; such a sandbox is charged as release 0.1 last knew it, " +
			"and in both cells if it had moved between them"
		c.Unresolve(billing.Unresolved{For: c.Since, Reason: billing.BeforeHistory, Detail: detail})
		c.Unjoined = false
	}
	return nil
}

// Reconcile leaves out the events that were read again until the tenant is revised, and then what those replace.
func (Legacy) Reconcile(b *billing.Book, tenant string, reached event.Time, steps []rules.Step) []rules.Step {
	if reached < revisionOf(&b.State, tenant) {
		return withoutReread(steps)
	}
	return sources{b.Names, b.Since}.reconcile(steps)
}

// Charged returns the verdict of the former rules, until the tenant has been revised.
func (Legacy) Charged(b *billing.Book, tenant string, reached event.Time, steps []rules.Step) *rules.Verdict {
	if reached > revisionOf(&b.State, tenant) {
		return nil
	}
	return &former.Bill(withoutReread(slices.Clone(steps)), b.Hosts.Value).Verdict
}

// IsUnsure reports whether a charge rests on what only a summary says.
func (Legacy) IsUnsure(b *billing.Book, steps []rules.Step, verdict *rules.Verdict, from, to event.Time) bool {
	return summarised{Book: b, steps: steps, verdict: verdict}.isUnsure(from, to)
}
