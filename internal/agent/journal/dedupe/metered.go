package dedupe

import (
	"errors"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
)

// A tracker makes a change's id from its sandbox, step and time, so other usage may have that id already. A history can omit or
// reorder such changes, and only the journal knows what it has saved. So the journal compares a resize, or a change that has meters, with the
// event that has its id. If they differ, it goes on to the change's next id; see trackerid.NthID.

// metered is a tracker's event with event.Hints.Amounts, and its id as the tracker gave it.
type metered struct {
	event.Event
	scratch *Scratch
}

// admitMetered is Admit for such an event.
func (a *Admission) admitMetered(try *attempt, q retryid.Query, result *Saved) error {
	e := try.metered.Event
	if near := e.Hints.Neighbour; near != nil {
		other, otherTry, first := e, *try, Saved{}
		other.Time, other.ID, otherTry.twin = near.Time, near.ID, 0
		if _, err := a.findChange(&otherTry, &other, a.retry(&otherTry, &other), &first); err != nil && !errors.Is(err, ErrIDConflict) {
			return err
		}
		if first.Duplicate {
			*try, *result = otherTry, first
			return nil
		}
	}
	free, err := a.findChange(try, &e, q, result)
	if err != nil || result.Duplicate {
		return err
	}
	return a.add(try, free, askedOfMetered(&e, result.IDsTaken), result)
}

// findChange goes through an event's ids. It makes the result a duplicate's, or else gives the event the first id that is free.
func (a *Admission) findChange(try *attempt, e *event.Event, q retryid.Query, result *Saved) (free retryid.Query, err error) {
	for given := *e; ; q = a.retry(try, e) {
		first, known, err := a.Judge(try, q)
		if err != nil || !known {
			return q, err
		}
		if same, err := a.isSameChange(try, e, &first); err != nil {
			return q, err
		} else if same {
			*result = DuplicateOf(first)
			return q, nil
		}
		result.IDsTaken++
		if e.ID = trackerid.NthID(&given, result.IDsTaken); e.ID == "" || retryid.Key(e.ID) == q.Key {
			return q, ErrIDConflict
		}
	}
}

// retry prepares an attempt for its event's new id.
func (a *Admission) retry(try *attempt, e *event.Event) retryid.Query {
	next := []retryid.Query{{Key: retryid.Key(e.ID)}}
	a.g.IDs.Screen(next)
	try.Key, try.content, try.Recalled = next[0].Key, try.metered.scratch.ContentHash(e), false
	return next[0]
}

// askedOfMetered keeps the reading, unless the id covers it.
func askedOfMetered(e *event.Event, idsTaken uint8) retryid.Asked {
	if idsTaken > 0 && trackerid.HasMarkedID(e) {
		return retryid.AskedByTracker
	}
	return retryid.AskedWithReading(e.Time, e.Hints.Reading)
}

// isSameChange reports whether an event repeats the one that has its id. Another copy of the journal may have given that id
// to this event's amounts, and first then becomes the entry of that copy.
func (a *Admission) isSameChange(try *attempt, e *event.Event, first *retryid.Entry) (bool, error) {
	reading, byAmounts := first.Asked.Reading(e.Time)
	switch {
	case trackerid.ReadingsDiffer(reading, e.Hints.Reading) && !trackerid.MayBeAltered(reading, e.Hints.Reading, e.Hints.Slack):
		return false, nil
	case e.Hints.Neighbour != nil && e.Time < e.Hints.Neighbour.Time && trackerid.GainedNanoseconds(reading, e.Hints.Reading):
		return false, nil // no float is most of a microsecond off
	case first.Content == try.content || !e.Type.IsTake() && !e.Type.IsStop() && e.ID != trackerid.PlainID(e):
		return true, nil
	case !byAmounts:
		return a.isSameAsFormer(try, e, first)
	case a.recalledUpTo == event.Unset:
		return false, nil
	}
	landed, known, err := a.g.IDs.FindRecalled(first.Key)
	if err != nil {
		return false, a.g.opt.ReadFailed(err, a.boot)
	}
	if known = known && landed.Content == try.content; known {
		*first, try.Recalled = landed, true
	}
	return known, nil
}

// isSameAsFormer is isSameChange for an entry of release 0.4.0, whose hash covers the labels, or of release 0.3, whose hash covers
// a lease and size too. If the event itself is gone, the tracker's word decides, as it did in those releases.
func (a *Admission) isSameAsFormer(try *attempt, e *event.Event, first *retryid.Entry) (bool, error) {
	if first.Content == try.metered.scratch.hash(e, e.Labels) {
		return true, nil
	}
	if saved, found := a.g.opt.ReadEvent(first.Position); found && saved.ID == e.ID {
		return trackerid.Amounts(&saved, e.Tracked) == trackerid.Amounts(e, e.Tracked), nil
	}
	if !e.Hints.FollowsOther && !try.derived {
		return false, ErrIDConflict
	}
	return !e.Hints.FollowsOther, nil
}
