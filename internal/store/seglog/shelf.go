package seglog

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	defaultShelfSegments = 1024
	maxOpenShelves       = 8
)

// shelfSuffixes name the two copies of a shelf.
var shelfSuffixes = []string{".shelf-a", ".shelf-b"}

// openShelf is a shelf whose list is in memory.
type openShelf struct {
	id       uint64
	segments []*segment
}

// Shelve moves the oldest long run of segments at or before committed out of memory and out of the
// manifest, if there is one. Their own files stay as they are.
func (l *Log) Shelve(committed uint64) error {
	l.installing.RLock()
	defer l.installing.RUnlock()
	run, listed := l.shelvable(committed)
	if run == nil {
		return nil
	}
	shelf := &segment{id: l.newID(), first: run[0].first, form: formShelf}
	frame := encodeFrame(shelfKind, append([]uint64{shelf.id}, listed...)...)
	var err error
	for _, suffix := range shelfSuffixes {
		err = errors.Join(err, l.writeFile(l.path(shelf, suffix), frame))
	}
	if err != nil {
		return err // the next sweep removes the files
	}
	l.mu.Lock()
	if at := l.segmentAt(shelf.first); at >= 0 && at+len(run) < len(l.segments) && slices.Equal(listSegments(nil, l.segments[at:at+len(run)]), listed) {
		for _, s := range run {
			shelf.bytes += s.totalBytes()
		}
		l.segments, l.reshaped, l.newNames = slices.Replace(l.segments, at, at+len(run), shelf), true, true
	}
	l.mu.Unlock()
	return l.Sync()
}

// shelvable returns a run of segments that fills a shelf, and their list.
func (l *Log) shelvable(committed uint64) ([]*segment, []uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	from := 0
	for i, s := range l.segments[:len(l.segments)-1] {
		switch {
		case l.end(i)-1 > committed || slices.Contains(l.closed, s):
			return nil, nil
		case s.form == formShelf || s.skipped > 0:
			from = i + 1
		case i+1-from == l.shelfSegments:
			run := slices.Clone(l.segments[from : i+1])
			return run, listSegments(nil, run)
		}
	}
	return nil, nil
}

// readShelf reads one copy. It returns no segments if that is damaged or missing.
func (l *Log) readShelf(shelf *segment, suffix string) ([]*segment, error) {
	b, err := disk.ReadFile(l.fs, l.path(shelf, suffix))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) {
		return nil, err
	}
	segments, err := decodeShelf(shelf, b)
	if errors.Is(err, errBadFrame) {
		return nil, nil
	}
	return segments, err
}

func decodeShelf(shelf *segment, b []byte) ([]*segment, error) {
	n, err := decodeFrame(shelfKind, b)
	if err != nil {
		return nil, err
	} else if len(n) == 0 || n[0] != shelf.id {
		return nil, errBadFrame
	}
	segments, err := parseSegments(n[1:])
	if err == nil && (segments[0].first > shelf.first || slices.ContainsFunc(segments, (*segment).isShelf)) {
		return nil, errBadFrame
	}
	return segments, err
}

// shelved returns all that were put on a shelf, even those dropped since, or none if both copies are bad.
func (l *Log) shelved(shelf *segment) (segments []*segment, err error) {
	l.mu.Lock()
	if i := slices.IndexFunc(l.shelves, func(o openShelf) bool { return o.id == shelf.id }); i >= 0 {
		segments = l.shelves[i].segments
	}
	l.mu.Unlock()
	if segments != nil {
		return segments, nil
	}
	for _, suffix := range shelfSuffixes {
		if segments, err = l.readShelf(shelf, suffix); segments != nil {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.shelves = append(slices.Delete(l.shelves, 0, max(len(l.shelves)+1-maxOpenShelves, 0)), openShelf{shelf.id, segments})
			return segments, nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// mendShelf rewrites a bad copy of the shelf that starts at index, if one does. It does not write
// in place, since a copy that could not be read may be the only good one.
func (l *Log) mendShelf(index uint64) error {
	l.mu.Lock()
	shelf := l.segments[max(l.segmentAt(index), 0)]
	l.mu.Unlock()
	if !shelf.isShelf() || shelf.first != index {
		return nil
	}
	segments, err := l.shelved(shelf)
	for _, suffix := range shelfSuffixes {
		if good, _ := l.readShelf(shelf, suffix); good == nil && segments != nil {
			frame := encodeFrame(shelfKind, listSegments([]uint64{shelf.id}, segments)...)
			err = errors.Join(err, disk.Replace(l.fs, l.path(shelf, suffix), frame))
		}
	}
	return err
}

// trimShelf drops the segments before index from the first shelf, if it holds index.
func (l *Log) trimShelf(index uint64) error {
	l.mu.Lock()
	shelf := l.segments[0]
	holds := shelf.isShelf() && l.segmentAt(index) == 0
	l.mu.Unlock()
	if !holds {
		return nil
	}
	segments, err := l.shelved(shelf)
	if segments == nil {
		return err
	}
	from, to := segmentAt(segments, shelf.first), segmentAt(segments, index)
	l.mu.Lock()
	defer l.mu.Unlock()
	if from == to || l.segments[0] != shelf || l.segmentAt(index) != 0 {
		return nil
	}
	rest := *shelf
	rest.first = segments[to].first
	for _, s := range segments[from:to] {
		rest.bytes, l.bytes = rest.bytes-s.totalBytes(), l.bytes-s.totalBytes()
		l.dropped = append(l.dropped, s.withPatches()...)
	}
	l.segments[0], l.reshaped = &rest, true
	l.trimRuns()
	return nil
}
