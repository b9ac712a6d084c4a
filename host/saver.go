package host

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// grantPause is for how long no grant is waited for, after a wait that failed.
const grantPause = 10 * time.Second

// ungrantedRecorder is a Recorder that uses grants.
type ungrantedRecorder interface {
	AppendUngranted(ctx context.Context, events []event.Event) ([]Saved, error)
}

// recoverer is a Recorder that says what it has, and when that happened.
type recoverer interface {
	Lookup(ctx context.Context, events []event.Event) ([]Found, error)
	Backfill(ctx context.Context, by Clock, events []event.Event) ([]Saved, error)
}

// saver appends a tracker's events. It does without a grant that cannot be had, since a change has already happened.
type saver struct {
	journal  Recorder
	recovery recoverer
	now      func() reading
	noGrants event.Time // until then
}

func (s *saver) save(ctx context.Context, steps []step) ([]Saved, error) {
	ctx, events := journal.WithTimedIDs(ctx), eventsOf(steps)
	if steps[0].byJournal {
		return s.recovery.Backfill(ctx, steps[0].clock, events)
	}
	ungranted, can := s.journal.(ungrantedRecorder)
	if !can || s.now().steady > s.noGrants {
		saved, err := s.journal.Append(ctx, events)
		if !can || cell.CodeOf(err) != cell.NoGrant {
			return saved, err
		}
		s.noGrants = s.now().steady.Add(grantPause)
	}
	return ungranted.AppendUngranted(ctx, events)
}
