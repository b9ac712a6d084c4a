package seglog

import (
	"errors"
	"slices"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// split makes a segment begin at index, which may follow the last entry. The entries from index to the end of
// their segment are copied to a new file, and the old segment then ends short. The next Sync makes that durable.
// It fails with ErrMismatch if the old segment is packed, or changes meanwhile.
func (l *Log) split(index uint64) error {
	l.installing.RLock()
	defer l.installing.RUnlock()
	old, rest, end, err := l.beginSplit(index)
	if rest == nil {
		return err
	}
	// The new file's id must be durable first. Otherwise a later tail could get the name of a file that a crash left behind.
	if err := l.Sync(); err != nil {
		return err
	}
	if err = l.copyRecords(rest, end); err == nil {
		err = l.endSplit(old, rest, end)
	}
	if err != nil {
		l.removeFiles([]*segment{rest})
	}
	return err
}

// beginSplit closes the segment that has the entry before index, and names a new segment for its entries from index
// up to end. That one is nil if there are no such entries.
func (l *Log) beginSplit(index uint64) (old, rest *segment, end uint64, err error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.failure != nil || index == l.first():
		return nil, nil, 0, l.failure
	case index < l.first() || index > l.last+1:
		return nil, nil, 0, ErrMismatch
	}
	at := l.segmentAt(index - 1)
	old, end = l.segments[at], l.end(at)
	if old == l.tail() {
		l.roll()
	}
	switch {
	case index == end:
		return nil, nil, 0, nil
	case old.form != formRecords:
		return nil, nil, 0, ErrMismatch
	}
	rest = &segment{id: l.nextID, first: index}
	l.nextID++
	l.reshaped = true
	return old, rest, end, nil
}

// copyRecords writes and syncs the file of a new segment, with the log's entries up to end.
func (l *Log) copyRecords(s *segment, end uint64) error {
	path := l.path(s, segmentSuffix)
	file, err := l.fs.Create(path)
	if err != nil {
		return err
	}
	l.pages.touch(path)
	return errors.Join(l.writeRecords(file, s, end), file.Close())
}

func (l *Log) writeRecords(file disk.File, s *segment, end uint64) error {
	var records []byte
	for next, synced := s.first, int64(0); next < end; {
		entries, err := l.Read(next, end, gatherBytes)
		if err != nil {
			return err
		}
		records = appendRecords(records[:0], s.id, s.bytes, entries)
		if _, err := file.WriteAt(records, s.bytes); err != nil {
			return err
		}
		s.bytes += int64(len(records))
		next += uint64(len(entries))
		if next == end || s.bytes-synced >= flushBytes {
			if err := file.Sync(); err != nil {
				return err
			}
			synced = s.bytes
		}
	}
	return nil
}

// endSplit puts rest after old, if old still reaches up to end.
func (l *Log) endSplit(old, rest *segment, end uint64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := l.segmentAt(rest.first)
	if rest.first <= l.first() || l.segments[at] != old || l.end(at) != end {
		return ErrMismatch
	}
	l.segments = slices.Insert(l.segments, at+1, rest)
	l.bytes += rest.bytes
	l.reshaped, l.newNames = true, true
	return nil
}
