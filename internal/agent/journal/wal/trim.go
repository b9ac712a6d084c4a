package wal

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// ByEpoch is a set of events of several epochs.
type ByEpoch map[event.Epoch]runs.Ranges

// within reports whether a segment has a file, and holds any of the events.
func (b ByEpoch) within(s *Segment) bool {
	return s.bytes > 0 && len(b[s.epoch].Within(runs.Between(s.start.Seq, s.end.Seq))) > 0
}

// KeepOwed names the events of earlier epochs that the store still waits for. They could not be read when their epoch
// ended, but the device may yet give them, so Oldest passes over their segments.
func (l *Log) KeepOwed(events ByEpoch) { l.owed = events }

// Oldest is the next segment to trim: the oldest that can have a file, and that holds no event which is owed, borrowed or
// wanted. It can be the active segment, which must be closed before it is trimmed. The present epoch is trimmed only
// from its start, so Oldest returns nil if that has wanted events.
func (l *Log) Oldest(wanted ByEpoch) *Segment {
	i, lent := 0, l.lent()
	for i < l.current && (l.owed.within(l.segments[i]) || lent.within(l.segments[i]) || wanted.within(l.segments[i])) {
		i++
	}
	if i == l.current && i+1 < len(l.segments) && l.segments[i].bytes == 0 {
		i++
	}
	if wanted.within(l.segments[i]) {
		return nil
	}
	return l.segments[i]
}

// Trim deletes the segment that Oldest returned. The log does not know what else is built from the segment's
// events, so the caller must first have made all of that durable.
func (l *Log) Trim(s *Segment) error {
	i := slices.Index(l.segments, s)
	if err := l.remove(s); err != nil {
		return err
	}
	l.bytes -= s.bytes
	if s.loan != nil {
		*l.made = made{}
	}
	if i < l.current {
		l.segments, l.current = slices.Delete(l.segments, i, i+1), l.current-1
	} else { // one segment without a file stands for all that have gone from this epoch
		l.segments = slices.Replace(l.segments, l.current, i+1, &Segment{epoch: s.epoch, end: s.end})
	}
	return nil
}

// remove deletes a segment's file, if it has one.
func (d directory) remove(s *Segment) error {
	if err := d.fs.Remove(d.Path(s)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
