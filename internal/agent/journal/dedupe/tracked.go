package dedupe

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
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
	// The entry of a moved event no longer has its time.
	rounded := try.hints.Rounded && (first.Moved || first.Time.Sub(try.truly).Abs() <= MaxRounding)
	return try.hints.DerivedID || sameContent && (rounded || !first.Asked.Contradicts(asked))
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
