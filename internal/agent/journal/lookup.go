package journal

import (
	"errors"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Found is what the journal makes of an event, without saving it.
type Found struct {
	// Known says that an event with its id is saved. TooOld says that none is, and that it would be refused for its age.
	Known  bool `json:"known"`
	TooOld bool `json:"too_old"`
	// Time is the event's own time, put on the journal's clock.
	Time event.Time `json:"time"`
	// MovedTo is the time that a known event was saved with, if it was moved.
	MovedTo event.Time `json:"moved_to,omitzero"`
	// BeforeBoot is set only while the clock is Unchecked, and says that Time is by a clock from before the boot.
	BeforeBoot bool `json:"before_boot,omitzero"`
	// State is that of its sandbox. Ended is as in the list.
	State running.State `json:"state,omitzero"`
	Ended event.Time    `json:"ended,omitzero"`
	// Now and Clock are the list's Time and Clock.
	Now   event.Time  `json:"now"`
	Clock stamp.Clock `json:"clock,omitzero"`
}

// Lookup takes normalized events that each have an id and a time, and changes nothing. A known one may be waiting for its sync.
func (j *Journal) Lookup(events Events, now clock.Now) ([]Found, error) {
	if err := j.Refusal(); err != nil {
		return nil, err
	}
	j.NoteAlive(now)
	at, w, found := j.ReadClocks(now), dedupe.GetScratch(), make([]Found, events.Len())
	defer w.Release()
	at.ByWall = true
	a := j.newAdmission(at, now)
	for i, given := range events.All() {
		if given.ID == "" || given.Time == event.Unset || given.Hold != "" {
			return nil, cell.Errorf(cell.Invalid, `event %d: a lookup needs an "id" and a "time", and takes no "hold"`, i+1)
		}
		e, d := *given, j.clocks.DateOwnTime(given.Time, at)
		try, q := a.Describe(&e, j.place(&e, &at), w)
		queries := []retryid.Query{q}
		j.ids.Screen(queries)
		first, known, err := a.Judge(&try, queries[0])
		_, old := errors.AsType[*dedupe.TooLate](err)
		if err != nil && !old {
			return nil, err
		}
		found[i] = Found{Known: known, TooOld: old, Time: j.clocks.ByPresentClock(d, at)}
		found[i].BeforeBoot = at.Blind && j.sandboxes.Down().Time != event.Unset && !j.clocks.OfThisBoot(d, at)
		if j.isJustBeforeBoot(given.Time, found[i].Time, at) {
			found[i].Time, found[i].BeforeBoot = j.clocks.ByClockOfDown(given.Time, j.sandboxes.Down().Time, at), true
		}
		found[i].State, found[i].Ended = j.sandboxes.State(running.NameOf(given)), j.sandboxes.Ended(running.NameOf(given)).Time
		if found[i].Now = at.Time; at.Blind {
			found[i].Clock = j.clocks.NameClock(at)
		}
		if first.Moved {
			found[i].MovedTo = first.Time
		}
	}
	return found, nil
}

// MayHaveID is false if the journal is sure that it remembers no event with an id.
func (j *Journal) MayHaveID(id string, now clock.Now) bool {
	if j.failed != nil || j.ReadsIDsFirst() || j.LacksIDs() {
		return true
	}
	a := j.newAdmission(j.ReadClocks(now), now)
	return a.MayKnow(id)
}

// isJustBeforeBoot reports whether a time, which an unchecked clock is near enough to have shown, lies between the last sign
// of life and the boot. It takes the time as it was given, and by that clock.
func (j *Journal) isJustBeforeBoot(given, present event.Time, at stamp.Reading) bool {
	down, boot := j.sandboxes.Down().Time, at.Time.Add(-at.Boot)
	return at.Blind && down != event.Unset && given > down && present < boot && present >= boot.Add(-j.opt.MaxSkew)
}
