package host

import (
	"cmp"
	"context"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// recovererOf returns nil for a Recorder that has no lookup, and whose list is not a journal's own.
func recovererOf(recorder Recorder) recoverer {
	if j, is := recorder.(*Journal); is {
		return j
	}
	if r, is := recorder.(recoverer); is {
		return renaming{Recorder: recorder, direct: r}
	}
	if lookup := journal.LookupOf(recorder.Running()); lookup != nil {
		return renaming{Recorder: recorder, direct: wrapped{recorder, lookup}}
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

// renaming is for a Recorder whose Append may change events' names or ids. Its lookup may be the journal's own, from the
// list or by embedding, and so may its Backfill. Those would miss the change, so a rehearsal looks for one first.
type renaming struct {
	Recorder
	direct recoverer
	given  map[Name]Name // in a survey, the history's names by the journal's
}

// forSurvey has a list go by the names that its history's lookups have shown.
func forSurvey(recorder Recorder, r recoverer) (Recorder, recoverer) {
	if names, is := r.(renaming); is {
		names.given = map[Name]Name{}
		return names, names
	}
	return recorder, r
}

// Running renames what is overtaken, as a Recorder of release 0.2 does not know of that part of the list.
func (r renaming) Running() Running {
	list := r.Recorder.Running()
	list.Overtaken = slices.Clone(list.Overtaken)
	for i, o := range list.Overtaken {
		list.Overtaken[i].Name = cmp.Or(r.given[o.Name], o.Name)
	}
	return list
}

// rehearse returns nil unless the events all reach the journal, and some under another name or id.
func (r renaming) rehearse(ctx context.Context, events []event.Event) (*journal.Rehearsal, error) {
	heard := new(journal.Rehearsal)
	_, err := r.Append(heard.Begin(ctx, events))
	if code := cell.CodeOf(err); err != nil && !isRefusal(err) && code != cell.NoGrant && code != cell.JournalFull {
		return nil, err
	}
	whole := slices.EqualFunc(events, heard.Events, func(a, b event.Event) bool { return a.Type == b.Type && a.Time == b.Time })
	if !whole || slices.EqualFunc(events, heard.Events, func(a, b event.Event) bool {
		return a.ID == b.ID && a.Tenant == b.Tenant && a.Sandbox == b.Sandbox
	}) {
		heard = nil
	}
	return heard, nil
}

func (r renaming) Lookup(ctx context.Context, events []event.Event) ([]Found, error) {
	found, err := r.direct.Lookup(ctx, events)
	if err != nil || !slices.ContainsFunc(found, func(f Found) bool { return !f.TooOld }) { // no name makes those new
		return found, err
	}
	if heard, err := r.rehearse(ctx, events); err != nil {
		return nil, err
	} else if heard != nil {
		for i := 0; r.given != nil && i < len(events); i++ {
			e := &heard.Events[i]
			r.given[Name{Tenant: e.Tenant, Sandbox: e.Sandbox}] = Name{Tenant: events[i].Tenant, Sandbox: events[i].Sandbox}
		}
		return heard.Lookup(ctx, heard.Events)
	}
	return found, nil
}

func (r renaming) Backfill(ctx context.Context, by Clock, events []event.Event) ([]Saved, error) {
	if _, appends := r.direct.(wrapped); !appends {
		if heard, err := r.rehearse(ctx, events); err != nil {
			return nil, err
		} else if heard != nil {
			return r.Append(journal.WithBackfill(ctx, by), events)
		}
	}
	return r.direct.Backfill(ctx, by, events)
}
