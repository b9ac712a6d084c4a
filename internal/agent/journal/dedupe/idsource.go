package dedupe

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/history"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
)

// idSource is where a start finds the ids that their own files lack.
type idSource struct {
	history history.View
	kept    *KeptFiles
	state   *lineage.State
	ended   event.Time // every event had been saved by then
}

// replay implements retryid.Source. If a record does not say that a time was the caller's own,
// a retry of that event may give any.
func (s idSource) replay(after, through place, visit func(*retryid.Entry, retryid.Age, bool) error) error {
	err := s.kept.each(func(e *retryid.Entry, savedAt event.Time) error {
		if !after.Before(e.Position) || through.Before(e.Position) {
			return nil
		}
		after = e.Position
		return visit(e, retryid.Age{Saved: savedAt}, true)
	})
	if err != nil {
		return err
	}
	w := GetScratch()
	defer w.Release()
	hasIDs := func(r wal.Record) bool { return r.Is(wal.FlagIDs) }
	return s.history.Replay(after, through, hasIDs, func(first place, r *wal.Record, c *event.Columns) error {
		for i, e := range c.All() {
			at := place{Epoch: first.Epoch, Seq: first.Seq + event.Seq(i)}
			if e.ID == "" {
				continue
			}
			age := retryid.Age{Saved: r.SavedAt, Dated: e.ReportedTime}
			if r.Blind() {
				age.Saved = retryid.Unknown
			}
			entry := retryid.Entry{Key: retryid.Key(e.ID), Position: at, Content: w.ContentHash(e), Asked: AskedIn(r, e)}
			entry.Time, entry.Moved = TimeToKeep(e)
			// A carried event's id keeps its first entry. If that entry may be a forsaken event's, this event must replace it.
			carried := (at.Epoch != s.history.Epoch() || at.Seq <= s.state.Carried) && len(s.state.Forsaken) == 0
			if err := visit(&entry, age, carried); err != nil {
				return err
			}
		}
		return nil
	})
}

// lacks implements retryid.Source.
func (s idSource) lacks(after, through place) (gap retryid.Gap, err error) {
	reached := after
	for _, seg := range s.history.Segments() {
		start, end := history.PlaceAt(seg, seg.Start().Seq), history.PlaceAt(seg, seg.End().Seq)
		if !after.Before(end) || !reached.Before(through) {
			continue
		}
		if reached.Before(start) && !s.joins(reached, start) {
			gap.Last = start
		}
		if reached = end; seg.Bytes() == 0 {
			if seg.Events() > 0 {
				gap.Last = end
			}
			continue
		}
		records, err := s.history.Records(seg, history.SeqAt(seg, after))
		if err != nil {
			return gap, err
		}
		for _, r := range records {
			if r.IsHole() && !through.Before(history.PlaceAt(seg, r.First)) {
				gap = retryid.Gap{Last: history.PlaceAt(seg, r.Last()), Damaged: true}
			}
		}
	}
	if through.Before(gap.Last) {
		gap.Last = through
	}
	return gap, nil
}

// joins reports whether one place is the end of an epoch, and another the start of the next.
func (s idSource) joins(end, start place) bool {
	next, saved := s.state.Enrolment, event.Seq(0)
	for _, p := range s.state.Past {
		if p.Epoch == start.Epoch {
			next = p.Enrolment
		}
	}
	if end.Epoch != 0 {
		i := slices.IndexFunc(s.state.Past, func(p lineage.Past) bool { return p.Epoch == end.Epoch })
		if i < 0 {
			return false
		}
		saved = s.state.Past[i].Saved.Seq
	}
	return start.Seq == 0 && next.Parent == end.Epoch && saved <= end.Seq
}

// savedBy implements retryid.Source, by the next record that a checked clock has dated.
func (s idSource) savedBy(through place) (event.Time, error) {
	for _, seg := range s.history.Segments() {
		if seg.Bytes() == 0 || !through.Before(history.PlaceAt(seg, seg.End().Seq)) {
			continue
		}
		records, err := s.history.Records(seg, history.SeqAt(seg, through))
		if err != nil {
			return 0, err
		}
		if i := slices.IndexFunc(records, func(r wal.Record) bool { return !r.IsHole() && !r.Blind() }); i >= 0 {
			return min(records[i].SavedAt.Add(retryid.MaxAhead), s.ended), nil
		}
	}
	return s.ended, nil
}

// AskedIn is the time that the caller gave an event of a record, if the record shows that.
func AskedIn(r *wal.Record, e *event.Event) retryid.Asked {
	return AskedIf(r.Dating() == wal.FlagOwnTimes, e)
}

// AskedIf gives nothing for an event that may have lost its first time for want of room.
func AskedIf(ownTime bool, e *event.Event) retryid.Asked {
	if e.ID != "" && trackerid.MeterID(e, retryid.Key(e.ID)) != "" {
		return retryid.AskedByTracker
	}
	if !ownTime || !retime.HasRoomForFirstTime(e) {
		return 0
	}
	return retryid.AskedFor(e.FirstTime())
}
