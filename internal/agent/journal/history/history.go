package history

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
)

// View is the saved events, and how far they have landed.
type View struct {
	*wal.Log
	verified *event.Seq // the last event of the present epoch that is known to have landed
}

// New returns a view that follows the log and the seq as they change.
func New(log *wal.Log, verified *event.Seq) View { return View{log, verified} }

// At is the place after an event of the present epoch.
func (h View) At(seq event.Seq) place { return place{Epoch: h.Epoch(), Seq: seq} }

// End is the place after the last saved event.
func (h View) End() place { return h.At(h.Saved().Seq) }

// Landed reports whether none of a segment's events is left to ship. An earlier epoch's have all
// landed, been carried over or are owed.
func (h View) Landed(s *wal.Segment) bool {
	return s.Epoch() != h.Epoch() || s.End().Seq <= *h.verified
}

// Deleted is the place up to which the oldest segments are known to have gone.
func (h View) Deleted(past []lineage.Past) (through place) {
	for _, p := range append(slices.Clip(past), lineage.Past{Epoch: h.Epoch(), Saved: h.Saved()}) {
		kept := p.Saved.Seq
		if i := slices.IndexFunc(h.Segments(), func(s *wal.Segment) bool { return s.Epoch() == p.Epoch && s.Bytes() > 0 }); i >= 0 {
			kept = h.Segments()[i].Start().Seq
		}
		if kept > 0 {
			through = place{Epoch: p.Epoch, Seq: kept}
		}
	}
	return through
}

// Replay visits the readable events after one place and up to another, a record at a time. It skips
// the segments in which no record is wanted.
func (h View) Replay(after, through place, wanted func(wal.Record) bool, visit func(first place, r *wal.Record, c *event.Columns) error) error {
	return h.ReplayWithGaps(after, through, wanted, func(first place, r *wal.Record, c *event.Columns) error {
		if c == nil {
			return nil
		}
		return visit(first, r, c)
	})
}

// ReplayWithGaps also visits, with no columns, the records that are damaged or gone.
func (h View) ReplayWithGaps(after, through place, wanted func(wal.Record) bool, visit func(first place, r *wal.Record, c *event.Columns) error) error {
	for _, s := range h.Segments() {
		if !after.Before(PlaceAt(s, s.End().Seq)) || !PlaceAt(s, s.Start().Seq).Before(through) {
			continue
		}
		seq := SeqAt(s, after)
		records, err := h.Records(s, seq)
		if err == nil && slices.ContainsFunc(records, wanted) {
			err = h.Walk(s, records, seq, func(r *wal.Record, c *event.Columns) error {
				first := PlaceAt(s, max(r.First, seq+1))
				if through.Before(first) {
					return nil
				}
				if c != nil && through.Before(PlaceAt(s, r.Last())) {
					c.Truncate(int(through.Seq - first.Seq + 1))
				}
				return visit(first, r, c)
			})
		}
		if err != nil {
			return err
		}
		if h.Landed(s) && s != h.Active() {
			s.DropIndex()
		}
	}
	return nil
}

// PlaceAt is the place after an event of a segment's epoch.
func PlaceAt(s *wal.Segment, seq event.Seq) place { return place{Epoch: s.Epoch(), Seq: seq} }

// SeqAt is the seq after which the segment's events follow a place that is before its end.
func SeqAt(s *wal.Segment, p place) event.Seq {
	if p.Epoch == s.Epoch() {
		return max(s.Start().Seq, p.Seq)
	}
	return s.Start().Seq
}
