package journal

import (
	"context"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
)

// A daemon may wrap its journal in something that passes on only the list and appends. Its tracker still needs
// lookups and backfills. So a list can look events up in the journal that gave it, and a context can make a backfill of an append.

// LookupFunc is a journal's lookup, for events that have passed Check.
type LookupFunc func(context.Context, []event.Event) ([]Found, error)

// WithLookup returns a list for which LookupOf gives lookup.
func WithLookup(list Running, lookup LookupFunc) Running {
	list.lookup, list.names = lookup, namesOf(list)
	return list
}

// LookupOf returns that of the journal which gave a list. It is nil if a wrapper has renamed any of the sandboxes,
// since a lookup would miss what it does to events.
func LookupOf(list Running) LookupFunc {
	if namesOf(list) != list.names {
		return nil
	}
	return list.lookup
}

// namesOf is a hash of the listed names, in any order.
func namesOf(list Running) (sum uint64) {
	for i := range list.Sandboxes {
		sum += xxh3.HashStringSeed(list.Sandboxes[i].Sandbox, xxh3.HashString(list.Sandboxes[i].Tenant))
	}
	return sum
}

type backfillKey struct{}

// WithBackfill has the appends that are made with the result wait for no grant, and take their times to be by that clock of the journal.
func WithBackfill(ctx context.Context, by Clock) context.Context {
	return context.WithValue(ctx, backfillKey{}, by)
}
