package journal

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
)

// place gives an event a time that the floor and the clock allow. It returns the time that the
// caller gave, unless a hold overrides it.
func (j *Journal) place(e *event.Event, at *stamp.Reading) (asked dedupe.OwnTime) {
	d := j.clocks.Date(e, at)
	if e.Hold == "" {
		asked = dedupe.OwnTime{Given: e.Time, Age: e.Time}
	}
	if asked.Given != event.Unset && d.Uptime != nil && !d.Unchecked() {
		asked.Age += event.Time(d.Delta)
	}
	j.placeBy(e, &d, at)
	return asked
}

// placeBy gives an event the time of its dating, as far as the floor, the tenant's grant and the clock allow.
func (j *Journal) placeBy(e *event.Event, d *stamp.Dating, at *stamp.Reading) {
	j.clocks.Place(e, d, at, j.floor, j.granting.floorOf(e.Tenant, max(j.floor, at.Least)))
}

// needsMark reports whether an event that has been placed must be marked as guessed. Level 1 has no such mark.
func (j *Journal) needsMark(placed *event.Event, d *stamp.Dating, at *stamp.Reading) bool {
	return j.Level() >= level.Tracked && j.clocks.NeedsMark(placed, d, at)
}

// markIfUnsure marks an event that is about to be saved. It returns the flag that the event's record needs if Read may have
// to judge the event again.
func (j *Journal) markIfUnsure(placed *event.Event, d *stamp.Dating, at *stamp.Reading) wal.Flags {
	if !d.Bare && !d.Estimated || placed.Note == event.Heard && placed.Hints != nil && placed.Hints.Early {
		return 0
	}
	switch {
	case j.needsMark(placed, d, at):
		placed.Guessed = true
	case !j.clocks.IsPrompt(d, at) && d.Present:
		return wal.FlagRemoteTimes | wal.FlagOwnSavedAt
	case !j.clocks.IsPrompt(d, at):
		return wal.FlagRemoteTimes
	case at.Unchecked || d.Unchecked():
		return wal.FlagPromptTimes
	}
	return 0
}
