package seglog

import (
	"errors"
	"io/fs"
)

// largeShare makes a segment large if it has over this part of the log, which is twice what Fit allows a full one.
const largeShare = 8

// A segment that was written with more room, or by release 0.2, can be most of a full disk, and end with entries
// that stay needed until more have been stored. So the log can also begin inside its oldest segment, at a point of
// the index or a chunk of a volume. The file keeps its name and its records keep their places, as a copy would need room.

// FirstAfterTrim is FirstAfterDrop, except that it may be inside a large segment, for Trim.
func (l *Log) FirstAfterTrim(index uint64) (uint64, error) {
	first, err := l.FirstAfterDrop(index)
	l.mu.Lock()
	s := l.segments[max(l.segmentAt(index), 0)]
	large := s.isTrimmable() && s.totalBytes() > l.bytes/largeShare && index > first
	l.mu.Unlock()
	if large && err == nil {
		err = l.withStarts(s, func(starts points) { first = max(first, starts[starts.at(min(index, l.last))].index) })
	}
	return first, err
}

// withStarts calls use, under mu, with the places in s at which the log could begin.
// A volume whose directory is damaged has only its first entry.
func (l *Log) withStarts(s *segment, use func(points)) error {
	if s.form != formVolume {
		return l.withPoints(s, func() { use(s.points) })
	}
	starts := points{{s.first, 0}}
	err := l.withVolume(s, s.first, s.first+1, func(f volumeFile) error {
		d, err := f.directory()
		if err != nil {
			return err
		}
		for _, chunk := range d.chunks[1:] {
			starts = append(starts, point{chunk.first, chunk.offset})
		}
		return nil
	})
	if _, damaged := errors.AsType[*DamageError](err); err != nil && !damaged {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	use(starts)
	return nil
}

// Trim follows DropBefore. It durably drops the oldest segment's entries before an index from FirstAfterTrim, and
// frees their space. It fails with errors.ErrUnsupported if the file system cannot do the latter.
func (l *Log) Trim(first uint64) error {
	l.mu.Lock()
	s := l.segments[0]
	inside, unfreed := s.isTrimmable() && first > l.first() && first < l.end(0), l.unfreed
	l.mu.Unlock()
	if !inside && !unfreed {
		return nil
	}
	if inside {
		if err := l.skipTo(s, first); err != nil {
			return err
		}
	}
	// As in syncWithout, the manifest may need the space.
	err := l.Sync()
	if err == nil || outOfSpace(err) {
		err = l.freeSkipped()
	}
	if err != nil {
		return err
	}
	return l.Sync()
}

// skipTo makes the log begin at the last point of s that is not after first, if s is still the oldest segment.
func (l *Log) skipTo(s *segment, first uint64) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	return l.withStarts(s, func(starts points) {
		if l.failure != nil || l.segments[0] != s || first >= l.end(0) {
			return
		}
		from, to := starts[starts.at(l.first())], starts[starts.at(first)]
		if to.index <= l.first() {
			return
		}
		if s == l.tail() {
			l.roll() // recovery reads the last segment from its start
		}
		freed := min(to.offset-from.offset, s.bytes)
		if s.form == formVolume {
			s.freed += freed // its size says where its directory is
		} else {
			s.bytes -= freed
		}
		s.skipped, l.bytes = to.index-s.first, l.bytes-freed
		l.reshaped, l.unfreed = true, true
		l.trimRuns()
	})
}

// freeSkipped gives back the space before the log's first entry. It can be repeated.
func (l *Log) freeSkipped() (err error) {
	l.mu.Lock()
	s, first := l.segments[0], l.first()
	l.mu.Unlock()
	var start point
	if first > s.first {
		err = l.withStarts(s, func(starts points) { start = starts[starts.at(first)] })
	}
	if start.offset > 0 {
		err = l.fs.Discard(l.path(s, s.suffixes()[0]), start.offset)
	}
	if errors.Is(err, fs.ErrNotExist) { // reads report that as damage
		err = nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unfreed = err != nil && !errors.Is(err, errors.ErrUnsupported)
	return err
}
