package journal

import (
	"context"
	"sync"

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

// Rehearsal is an append that saves nothing, and shows what a wrapper makes of events. Read it once the append has returned.
type Rehearsal struct {
	mu     sync.Mutex
	Events []event.Event // as they reached the journal
	Lookup LookupFunc    // that journal's
}

type rehearsalKey struct{}

// rehearsalHold is no token, so a journal refuses a rehearsal whose context a wrapper has dropped.
const rehearsalHold = "rehearsal"

// Begin returns the context and the events for the append.
func (r *Rehearsal) Begin(ctx context.Context, events []event.Event) (context.Context, []event.Event) {
	return context.WithValue(ctx, rehearsalKey{}, r), withHold(events, rehearsalHold)
}

// Rehearse takes the events of an append, if it is a rehearsal. It answers that each is a duplicate.
func Rehearse(ctx context.Context, events []event.Event, lookup LookupFunc) (saved []Saved, is bool) {
	r, is := ctx.Value(rehearsalKey{}).(*Rehearsal)
	if !is {
		return nil, false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Events, r.Lookup = append(r.Events, withHold(events, "")...), lookup
	for i := range events {
		saved = append(saved, Saved{Time: events[i].Time, Duplicate: true})
	}
	return saved, true
}

func withHold(events []event.Event, token string) []event.Event {
	copies := make([]event.Event, len(events))
	for i := range events {
		copies[i] = events[i].Clone()
		copies[i].Hold = token
	}
	return copies
}
