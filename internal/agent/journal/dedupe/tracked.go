package dedupe

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
)

// This file has what the hints of a tracker's change add to the rule for ids.

// MaxRounding is how far a history may have moved the time of a change that has an id.
const MaxRounding = time.Second

// repeats reports whether an attempt is another try of the event that has its id.
func (try *attempt) repeats(first *retryid.Entry, asked retryid.Asked) bool {
	// What landed with a local id does not show who made that id. So the hash of a take, resize or stop then leaves
	// out its sets. That of a meter covers its labels, and the id and the time must do.
	sameContent := first.Content == try.content || try.Recalled && (try.namedMeter || first.Content == try.values)
	return try.hints.DerivedID || sameContent && try.hasTimeOf(first, asked)
}

// hasTimeOf reports whether an attempt may have the time of the event that has its id. An entry that says Moved lacks that time.
func (try *attempt) hasTimeOf(first *retryid.Entry, asked retryid.Asked) bool {
	near := func(t event.Time) bool { return first.Time.Sub(t).Abs() <= MaxRounding }
	return try.hints.Rounded && (first.Moved || near(try.asked) || near(try.truly)) || !first.Asked.Contradicts(asked)
}

// TimeToKeep returns the Time and Moved for the entry of a placed event. For a change that its daemon has named, that is the time
// which the daemon gave, since a rounded time must be compared with that. No reply shows where such a change has landed.
func TimeToKeep(e *event.Event) (t event.Time, moved bool) {
	if e.Moved() && trackerid.HasNamedID(e) && retime.HasRoomForFirstTime(e) {
		return e.FirstTime(), false
	}
	return e.Time, e.Moved()
}

// lostItsMeters reports whether the attempt is a stop that release 0.6.0 found too old, and saved without its meters under the same id.
func (try *attempt) lostItsMeters(first *retryid.Entry, asked retryid.Asked) bool {
	return try.withoutMeters != 0 && first.Content == try.withoutMeters && try.hasTimeOf(first, asked)
}

// findOther is find for an id that is not the attempt's own.
func (a *Admission) findOther(try *attempt, id string) (first retryid.Entry, known bool, err error) {
	q := []retryid.Query{{Key: retryid.Key(id)}}
	a.g.IDs.Screen(q)
	if first, known, err = a.find(try, q[0]); err != nil {
		return first, false, a.g.opt.ReadFailed(err, a.boot)
	}
	return first, known, nil
}

// MayKnow reports whether an id is remembered, or cannot be looked up.
func (a *Admission) MayKnow(id string) bool {
	_, known, err := a.findOther(new(attempt), id)
	return known || err != nil
}

// findFormer makes the result a duplicate's if the event has been saved under one of its former ids.
func (a *Admission) findFormer(try *attempt, result *Saved) error {
	for i, former := range try.hints.Former {
		other := *try
		first, known, err := a.findOther(&other, former.ID)
		if err != nil {
			return err
		}
		if !known || former.Shared && first.Content != try.values || trackerid.IsAnothers(former, first.Asked) {
			continue
		}
		if undone, err := a.isUndone(try, first.Position); err != nil || undone {
			return err
		}
		try.Key, try.Recalled = retryid.Key(former.ID), other.Recalled
		*result = DuplicateOf(first)
		result.Recalled = other.Recalled
		result.Former, result.MayBeAnother = uint8(i+1), former.Reading != 0 && !first.Asked.IsTime()
		return nil
	}
	return nil
}

// checkLast applies event.Hints.MustBeLast to the repeat of an event's own id, which was saved at a place.
func (a *Admission) checkLast(try *attempt, saved place) error {
	if len(try.hints.Former) > 0 {
		return nil
	}
	undone, err := a.isUndone(try, saved)
	if undone {
		return ErrIDConflict
	}
	return err
}

// isUndone reports whether a take or stop must be the last of its time, and a stop or take of that time was saved after a place.
func (a *Admission) isUndone(try *attempt, saved place) (bool, error) {
	if !try.hints.MustBeLast {
		return false, nil
	}
	undoing := []event.Type{event.Hibernate, event.Reap}
	if try.kind.IsStop() {
		undoing = []event.Type{event.Claim, event.Adopt, event.Wake}
	}
	for _, kind := range undoing {
		other, known, err := a.findOther(new(attempt), trackerid.TimedID(try.name, try.asked, trackerid.StepsOf[kind][0]))
		if err != nil || known && saved.Before(other.Position) {
			return err == nil, err
		}
	}
	return false, nil
}
