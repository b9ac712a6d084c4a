package journal

import (
	"errors"
	"io/fs"
	"slices"
	"sort"

	"github.com/larchpoint/plimsoll/event"
)

// eventLog is the saved events: which segments hold them, and how to read them. It knows nothing of
// clocks, of appends that wait, or of the store. read.go and select.go have the rest of its methods.
type eventLog struct {
	segmentDir
	segments  []*segment // earlier epochs', then from current on this epoch's, which cover every seq
	current   int
	bytes     int64
	owed      owed
	made      made
	surveyed  survey // if one is under way
	step      *stint
	doublings int // of the next borrowing's segments
}

// Saved is the position after the last synced event.
func (l *eventLog) Saved() Position {
	if len(l.segments) == 0 {
		return Position{}
	}
	return l.active().end
}

// Bytes is the size of the segments.
func (l *eventLog) Bytes() int64 { return l.bytes }

func (l *eventLog) active() *segment { return l.segments[len(l.segments)-1] }

// epoch is the present one, or zero before the first.
func (l *eventLog) epoch() event.Epoch {
	if len(l.segments) == 0 {
		return 0
	}
	return l.active().epoch
}

// from is this epoch's segments that hold an event after seq.
func (l *eventLog) from(seq event.Seq) []*segment {
	segments := l.segments[l.current:]
	return segments[sort.Search(len(segments), func(i int) bool { return segments[i].end.Seq > seq }):]
}

// earliest is at most the time of any saved event after seq.
func (l *eventLog) earliest(seq event.Seq) (event.Time, error) {
	earliest := event.MaxTime
	for _, s := range l.from(seq) {
		records, err := l.records(s, seq)
		if err != nil {
			return event.Unset, err
		}
		if s.start.Seq >= seq && len(records) > 0 {
			earliest = min(earliest, s.earliest)
			continue
		}
		for i := range records {
			earliest = min(earliest, l.earliestIn(s, records[i:i+1], seq))
		}
	}
	return earliest, nil
}

// earliestIn is at most the time of any event after seq in one record. Compaction can join sent
// events to waiting ones. If the sent ones held the bound down, a full store could never seal the
// windows whose room the others need.
func (l *eventLog) earliestIn(s *segment, one []record, seq event.Seq) event.Time {
	earliest := one[0].earliest
	if one[0].first <= seq {
		// If the record cannot be read, its own time stands, and shipping it finds the cause.
		_ = l.walk(s, one, seq, func(_ *record, c *event.Columns) error {
			if c != nil {
				earliest = slices.Min(c.Times)
			}
			return nil
		})
	}
	return earliest
}

// oldest is the index of the first segment that can have a file, and has no event that is owed or lent.
func (l *eventLog) oldest() int {
	i, lent := 0, l.lent()
	for i < l.current && (l.owed.within(l.segments[i]) || lent.within(l.segments[i])) {
		i++
	}
	if i == l.current && i+1 < len(l.segments) && l.segments[i].bytes == 0 {
		return i + 1
	}
	return i
}

// drop deletes that segment. In this epoch, one segment without a file stands for all that
// have gone.
func (l *eventLog) drop(i int) error {
	s := l.segments[i]
	if err := l.remove(s); err != nil {
		return err
	}
	if l.bytes -= s.bytes; s.loan != nil {
		l.made = made{}
	}
	if i < l.current {
		l.segments, l.current = slices.Delete(l.segments, i, i+1), l.current-1
	} else {
		l.segments = slices.Replace(l.segments, l.current, i+1, &segment{epoch: s.epoch, end: s.end})
	}
	return nil
}

func (l *eventLog) remove(s *segment) error {
	if err := l.fs.Remove(l.path(s)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// addSegment lists a file that a start has found. They must come in order.
func (j *Journal) addSegment(s *segment, present event.Epoch) error {
	l := &j.eventLog
	f, err := l.fs.Open(l.path(s))
	if err != nil {
		return err
	}
	s.bytes, err = f.Size()
	if s.loan = j.loanOf(s); s.loan != nil {
		s.bytes, s.packed = borrowedBytes, true
	}
	l.segments, l.bytes = append(l.segments, s), l.bytes+s.bytes
	if s.epoch < present {
		l.current++
	}
	return errors.Join(err, f.Close())
}
