package journal

import (
	"context"

	"github.com/larchpoint/plimsoll/event"
)

// A daemon may wrap its journal in something that passes on only the list and appends. Its tracker still needs
// lookups and backfills. So a list can look events up in the journal that gave it, and a context can make a backfill of an append.

// LookupFunc is a journal's lookup, for events that have passed Check.
type LookupFunc func(context.Context, []event.Event) ([]Found, error)

// WithLookup returns a list for which LookupOf gives lookup.
func WithLookup(list Running, lookup LookupFunc) Running {
	list.lookup = lookup
	return list
}

// LookupOf returns that of the journal which gave a list, or nil.
func LookupOf(list Running) LookupFunc { return list.lookup }

type backfillKey struct{}

// WithBackfill has the appends that are made with the result wait for no grant, and take their times to be by that clock of the journal.
func WithBackfill(ctx context.Context, by Clock) context.Context {
	return context.WithValue(ctx, backfillKey{}, by)
}
