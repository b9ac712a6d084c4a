package host

import (
	"context"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// Clock names the unchecked clock by which a Running gave its times. The zero value is none.
type Clock = journal.Clock

// Lookup says of each event whether its id is saved, and when it happened by the journal's clock. It saves nothing.
// Each needs an ID and a Time.
func (j *Journal) Lookup(ctx context.Context, events []event.Event) ([]Found, error) {
	if err := journal.Check(events); err != nil {
		return nil, err
	}
	return j.p.Lookup(ctx, journal.Slice(events))
}

// LookupPacked is Lookup for the input of AppendPacked.
func (j *Journal) LookupPacked(ctx context.Context, events *event.Packed) ([]Found, error) {
	return j.p.Lookup(ctx, events)
}

// CheckPacked returns the refusal that AppendPacked would give for the events' ids, times, holds or level. It saves nothing.
func (j *Journal) CheckPacked(ctx context.Context, events *event.Packed) error {
	return j.p.Rehearse(ctx, events)
}

// Backfill is AppendUngranted for events whose times are by the journal's clock, as those of Running and Lookup
// are. Append could take such a time for a reading of a wrong wall clock, and correct it. For times that are counted back
// from the Time of an Unchecked list, give its Clock.
func (j *Journal) Backfill(ctx context.Context, by Clock, events []event.Event) ([]Saved, error) {
	if err := journal.Check(events); err != nil {
		return nil, err
	}
	return j.p.AppendCall(ctx, &journal.Call{SaveUngranted: true, ByJournal: true, ByClock: by}, journal.Slice(events))
}

// BackfillPacked is Backfill for the input of AppendPacked.
func (j *Journal) BackfillPacked(ctx context.Context, by Clock, events *event.Packed) ([]Saved, error) {
	return j.appendPacked(ctx, &journal.Call{SaveUngranted: true, ByJournal: true, ByClock: by}, events)
}

// Break is a reboot, a suspension or a step forward of the clock.
type Break = journal.Break

// BreaksSince returns the breaks that followed a time, oldest first. It dates the time as Append would. The uptime is
// the reading that came with the time, or the zero value.
func (j *Journal) BreaksSince(t event.Time, read event.Uptime) []Break {
	return j.p.BreaksSince(t, read)
}
