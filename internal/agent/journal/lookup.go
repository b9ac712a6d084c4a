package journal

import (
	"errors"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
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
	// State is that of its sandbox, which the list may have dropped. Ended is as in the list.
	State running.State `json:"state,omitzero"`
	Ended event.Time    `json:"ended,omitzero"`
	// Now and Clock are the list's Time and Clock.
	Now   event.Time `json:"now"`
	Clock Clock      `json:"clock,omitzero"`
	// Later is set for at most one event of a sandbox, if others that have overtaken it may need correcting and the journal still has them all.
	Later *Later `json:"later,omitzero"`
}

// Lookup takes normalized events that each have an id and a time, and changes nothing. A known one may be waiting for its sync.
func (j *Journal) Lookup(events Events, now clock.Now) ([]Found, error) {
	if err := j.Refusal(); err != nil {
		return nil, err
	}
	j.NoteAlive(now)
	at, w, found := j.read(now), getScratch(), make([]Found, events.Len())
	defer w.release()
	at.byWall = true
	a := j.newAdmission(at, now)
	for i, given := range events.All() {
		if given.ID == "" || given.Time == event.Unset || given.Hold != "" {
			return nil, cell.Errorf(cell.Invalid, `event %d: a lookup needs an "id" and a "time", and takes no "hold"`, i+1)
		}
		e, d := *given, j.dateOwnTime(given.Time, at)
		try, q := a.describe(&e, j.place(&e, &at), w)
		queries := []retryid.Query{q}
		j.ids.Screen(queries)
		first, known, err := a.judge(&try, queries[0])
		_, old := errors.AsType[*tooLate](err)
		if err != nil && !old {
			return nil, err
		}
		found[i] = Found{Known: known, TooOld: old, Time: j.byPresentClock(d, at)}
		found[i].BeforeBoot = at.blind && j.sandboxes.Down().Time != event.Unset && !j.spells.ofThisBoot(d, at)
		if j.isJustBeforeBoot(given.Time, found[i].Time, at) {
			found[i].Time, found[i].BeforeBoot = j.byClockOfDown(given.Time, at), true
		}
		found[i].State, found[i].Ended = j.sandboxes.State(running.NameOf(given)), j.sandboxes.Ended(running.NameOf(given)).Time
		if found[i].Now = at.time; at.blind {
			found[i].Clock = Clock{j.opt.BootID, clock.OffsetOf(at.time, at.boot)}
		}
		if first.Moved {
			found[i].MovedTo = first.Time
		}
	}
	j.findLater(events, found, at)
	return found, nil
}

// isJustBeforeBoot reports whether a time, which an unchecked clock is near enough to have shown, lies between the last sign
// of life and the boot. It takes the time as it was given, and by that clock.
func (j *Journal) isJustBeforeBoot(given, present event.Time, at reading) bool {
	down, boot := j.sandboxes.Down().Time, at.time.Add(-at.boot)
	return at.blind && down != event.Unset && given > down && present < boot && present >= boot.Add(-j.opt.MaxSkew)
}

// byClockOfDown puts such a time on the clock of the last sign of life, if the wall clock had stepped ahead of that and can have given it.
func (j *Journal) byClockOfDown(given event.Time, at reading) event.Time {
	for _, w := range slices.Backward(j.spells.Walls) {
		if w.BootID == j.opt.BootID {
			continue
		}
		t := j.byPresentClock(j.dateByWall(given, &w, at), at)
		if given.Sub(t) > j.opt.MaxSkew && t >= j.sandboxes.Down().Time.Add(-j.opt.MaxSkew) {
			return t
		}
		break
	}
	return given
}

// byPresentClock puts a time on the clock that the journal has now, unless it is by that of an earlier boot.
func (j *Journal) byPresentClock(d dating, at reading) event.Time {
	by := d.Delta
	if p, _ := j.spells.clockOf(d.Via); d.Via != event.Unset && p != nil && p.BootID == j.opt.BootID {
		present := clock.OffsetOf(at.time, at.boot)
		if last := j.spells.lastOf(j.opt.BootID); at.unchecked && last.Offset.Within(sameClock, present) {
			present = last.Offset // a reading wavers, and an event that is said again must get its exact time
		}
		by += present - p.Offset
	}
	return max(d.given+event.Time(by), 1)
}

// ofThisBoot reports whether a time is by a clock that has not been checked since the boot.
func (s *spells) ofThisBoot(d dating, at reading) bool {
	if d.Via != event.Unset {
		p, _ := s.clockOf(d.Via)
		return p != nil && p.BootID == s.bootID
	}
	// A past time that this boot's clock has not shown is from before it began.
	return d.present && (d.Doubt == readThere || d.Doubt == readNear && d.given > at.wall)
}

// dateByJournal takes a time for one that the journal gave, whatever the wall clock has shown. That is a true time,
// unless the journal's own clock is yet to be checked. Until a boot's is, the wall clock's is the only time that it has, so
// such a time is from before the boot.
func (j *Journal) dateByJournal(t event.Time, at reading) dating {
	if slices.ContainsFunc(j.spells.Walls, func(w wall) bool { return w.Unchecked }) {
		var kept walls
		for _, w := range j.spells.Walls {
			if w.Offset = w.Kept; !at.blind || w.BootID != j.opt.BootID {
				kept = append(kept, w)
			}
		}
		by := at
		if by.wall = at.time; at.blind {
			by.wall = 0
		}
		if w, _ := kept.showed(t, by, j.opt.MaxSkew); w != nil && w.Unchecked {
			return j.dateByWall(t, w, at)
		}
	}
	return dating{given: t, read: t}
}
