package journal

import (
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Rehearse returns the refusal that an append of normalized events would get for their ids, times, holds or level.
// It saves nothing.
func (j *Journal) Rehearse(events Events, now clock.Now) error {
	if err := j.Refusal(); err != nil {
		return err
	}
	j.NoteAlive(now)
	at := j.ReadClocks(now)
	at.Called, at.Stamp = now.Boot, at.Time
	defer j.ids.Undo(j.history.At(j.assigned))
	_, _, err := j.number(events, make([]dedupe.Saved, events.Len()), nil, at, now)
	return err
}
