package journal

import (
	"github.com/larchpoint/plimsoll/event"
)

// A record is blind if it was stamped in a spell, when nothing had checked the clock.

// Unsure lists the events after seq that are at or after t here, and that another copy of the journal
// may have corrected to before t. What the clock says now, or said when this copy checked them, is no
// evidence of what it said to the other.
func (j *Journal) Unsure(seq event.Seq, t event.Time) (unsure Ranges, err error) {
	for _, s := range j.from(seq) {
		err := j.walkIf(s, seq, func(r *record) bool { return r.blind() && r.blindFrom < t }, func(at event.Seq, time event.Time) {
			if time >= t {
				unsure.Add(at-1, at)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return unsure, nil
}

// walkIf visits the readable events after seq in those of a segment's records that are wanted.
func (j *Journal) walkIf(s *segment, seq event.Seq, wanted func(*record) bool, visit func(event.Seq, event.Time)) error {
	records, err := j.records(s, seq)
	for i := 0; err == nil && i < len(records); i++ {
		if !wanted(&records[i]) {
			continue
		}
		err = j.walk(s, records[i:i+1], seq, func(r *record, c *event.Columns) error {
			for k := 0; c != nil && k < c.Len(); k++ {
				visit(max(r.first, seq+1)+event.Seq(k), c.Times[k])
			}
			return nil
		})
	}
	return err
}
