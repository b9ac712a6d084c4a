package host

import (
	"context"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// recovererOf returns nil for a Recorder that has no lookup, and whose list is not a journal's own.
func recovererOf(recorder Recorder) recoverer {
	if r, is := recorder.(recoverer); is {
		return r
	}
	if lookup := journal.LookupOf(recorder.Running()); lookup != nil {
		return wrapped{recorder, lookup}
	}
	return nil
}

// wrapped is a Recorder that passes on its journal's list. All that is saved still goes through it.
type wrapped struct {
	recorder Recorder
	lookup   journal.LookupFunc
}

func (w wrapped) Lookup(ctx context.Context, events []event.Event) ([]Found, error) {
	if err := journal.Check(events); err != nil {
		return nil, err
	}
	return w.lookup(ctx, events)
}

func (w wrapped) Backfill(ctx context.Context, by Clock, events []event.Event) ([]Saved, error) {
	ctx = journal.WithBackfill(ctx, by)
	if ungranted, can := w.recorder.(ungrantedRecorder); can { // in case it passes on another context
		return ungranted.AppendUngranted(ctx, events)
	}
	return w.recorder.Append(ctx, events)
}
