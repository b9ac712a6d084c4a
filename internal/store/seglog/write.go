package seglog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Data of at least directBytes is written from the caller's memory. Smaller records are gathered
// into writes of about gatherBytes.
const (
	directBytes = 64 << 10
	gatherBytes = 1 << 20
)

// Append adds consecutive entries. If the first is not after LastIndex, it replaces the log from
// there on. None of this is durable before Sync. After an error other than ErrFailed, such as a
// full disk, the log has taken some prefix of the entries and the call can be repeated.
func (l *Log) Append(entries []Entry) error {
	if len(entries) == 0 {
		return nil
	}
	for i, e := range entries {
		if e.Index != entries[0].Index+uint64(i) || len(e.Data) > MaxEntryBytes {
			return fmt.Errorf("log entry %d, of %d bytes, is out of order or too large", e.Index, len(e.Data))
		}
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	err := l.cutAt(entries[0].Index)
	for err == nil && len(entries) > 0 {
		var n int
		n, err = l.write(entries)
		entries = entries[n:]
	}
	return err
}

// Truncate drops the entries after index. That is not durable before Sync.
func (l *Log) Truncate(index uint64) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	return l.cutAt(index + 1)
}

// cutAt makes index the next one to be written.
func (l *Log) cutAt(index uint64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.failure != nil:
		return l.failure
	case index < l.first():
		return fmt.Errorf("appending entry %d: %w", index, ErrCompacted)
	case index > l.last+1:
		return fmt.Errorf("appending entry %d after %d: %w", index, l.last, ErrUnavailable)
	case index <= l.last:
		l.runs = l.runs[:l.runAt(index-1)+1]
		keep := l.segmentAt(index-1) + 1
		if index == l.first() { // which may be inside the oldest segment
			keep = 0
		}
		l.startSegment(keep, index)
	}
	return nil
}

// startSegment keeps the oldest segments and follows them with a new one that starts at first.
// The caller holds writing and mu.
func (l *Log) startSegment(keep int, first uint64) {
	if len(l.segments) > 0 {
		l.closed = append(l.closed, l.tail())
	}
	l.drop(keep, len(l.segments))
	l.segments = append(l.segments, &segment{id: l.nextID, first: first, points: points{{first, 0}}})
	l.nextID, l.last = l.nextID+1, first-1
}

// roll closes the last segment, unless it is empty. The caller holds writing and mu.
func (l *Log) roll() {
	if l.last >= l.tail().first {
		l.startSegment(len(l.segments), l.last+1)
	}
}

// drop removes the segments at positions i to j-1. The caller holds mu.
func (l *Log) drop(i, j int) {
	for _, s := range l.segments[i:j] {
		l.bytes -= s.totalBytes()
		l.dropped = append(l.dropped, s.withPatches()...)
	}
	l.segments, l.reshaped = slices.Delete(l.segments, i, j), true
}

// write puts some of the entries in the last segment and returns how many.
func (l *Log) write(entries []Entry) (int, error) {
	l.mu.Lock()
	s := l.tail()
	file, start, synced, limit := s.file, s.bytes, s.synced, l.limit(s)
	l.mu.Unlock()
	if file == nil {
		path := l.path(s, segmentSuffix)
		created, err := l.fs.Create(path)
		if err != nil {
			return 0, err
		}
		file = disk.Pin(l.fs, path, created)
		l.mu.Lock()
		s.file, l.newNames = file, true
		l.mu.Unlock()
	}

	n, buf, direct := 0, l.buf[:0], []byte(nil)
	for direct == nil && n < len(entries) && len(buf) < gatherBytes && (n == 0 || start+int64(len(buf)) < limit) {
		e := &entries[n]
		buf = appendHeader(buf, s.id, start+int64(len(buf)), e, synced)
		if n++; len(e.Data) >= directBytes {
			direct = e.Data
		} else {
			buf = append(buf, e.Data...)
		}
	}
	l.buf = buf
	_, err := file.WriteAt(buf, start)
	if err == nil && direct != nil {
		_, err = file.WriteAt(direct, start+int64(len(buf)))
	}
	if err != nil {
		return 0, err
	}
	l.publish(s, entries[:n])
	return n, nil
}

// publish shows readers the entries that have just been written to s.
func (l *Log) publish(s *segment, entries []Entry) {
	var backlog int64
	for _, e := range entries {
		if l.backlog != nil && l.backlog(e.Data) {
			backlog += headerBytes + int64(len(e.Data))
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	s.backlog += backlog
	l.backlogTaken += backlog
	for _, e := range entries {
		if e.Term != l.runs[len(l.runs)-1].term {
			l.runs, l.reshaped = append(l.runs, termRun{e.Index, e.Term}), true
		}
		s.points = s.points.with(point{e.Index, s.bytes})
		size := headerBytes + int64(len(e.Data))
		s.bytes, l.bytes, l.last = s.bytes+size, l.bytes+size, e.Index
	}
	if s.bytes >= l.limit(s) {
		l.roll()
	}
}

// BacklogTaken returns the bytes of the entries appended since Open that Options.Backlog has picked out.
func (l *Log) BacklogTaken() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.backlogTaken
}

// limit is the size at which s is closed. Closing takes several syncs, for which appends wait.
// The caller holds mu.
func (l *Log) limit(s *segment) int64 {
	limit := l.segmentBytes
	if s.isBacklog() {
		limit = max(limit, l.backlogBytes)
	}
	return min(limit, cmp.Or(l.mostBytes, limit))
}

// Fit keeps segments to a small part of budget from now on, as space is freed a segment at a time.
func (l *Log) Fit(budget int64) {
	const minSegments, minSegmentBytes = 16, 16 << 10
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mostBytes = max(budget/minSegments, minSegmentBytes)
}

// Reset durably empties the log, so that it continues after an entry with this index and term.
func (l *Log) Reset(index, term uint64) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	if l.failure == nil {
		l.runs = []termRun{{index, term}}
		l.startSegment(0, index+1)
	}
	old := slices.Clone(l.dropped)
	l.mu.Unlock()
	return l.syncWithout(old)
}

// FirstAfterDrop returns the first entry that DropBefore would leave.
func (l *Log) FirstAfterDrop(index uint64) (uint64, error) {
	l.mu.Lock()
	holder, first := l.segments[max(l.segmentAt(index), 0)], l.first()
	l.mu.Unlock()
	if !holder.isShelf() || index <= holder.first {
		return max(holder.first, first), nil
	}
	segments, err := l.shelved(holder)
	if segments == nil {
		return holder.first, err
	}
	return segments[segmentAt(segments, index)].first, nil
}

// DropBefore durably removes the closed segments whose entries are all before index.
func (l *Log) DropBefore(index uint64) error {
	l.mu.Lock()
	if n := l.segmentAt(index); n > 0 && l.failure == nil {
		l.drop(0, n)
		l.trimRuns()
	}
	l.mu.Unlock()
	if err := l.trimShelf(index); err != nil {
		return err
	}
	l.mu.Lock()
	old := slices.DeleteFunc(slices.Clone(l.dropped), func(s *segment) bool { return s.first >= l.first() })
	failure := l.failure
	l.mu.Unlock()
	if failure != nil || len(old) == 0 {
		return failure
	}
	return l.syncWithout(old)
}

// syncWithout is Sync after segments were dropped that nobody needs. On a full disk their files go
// first, as the manifest needs the space. A crash in between leaves segments that look missing
// until they are dropped again.
func (l *Log) syncWithout(old []*segment) error {
	err := l.Sync()
	if !outOfSpace(err) {
		return err
	}
	for _, s := range old {
		l.mu.Lock()
		file := s.file
		l.mu.Unlock()
		if file != nil {
			_ = file.Truncate(0) // removing an open file frees nothing
		}
	}
	l.removeFiles(old)
	return l.Sync()
}
