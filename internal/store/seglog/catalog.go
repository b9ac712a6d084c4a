package seglog

import (
	"errors"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const catalogSuffix = ".cat"

// Holder returns the segment that has an entry, which may be on a shelf, and whether it is closed.
// Repairs make no difference to it. If it cannot be found, the segment is of that entry alone.
func (l *Log) Holder(index uint64) (found Segment, closed bool) {
	l.mu.Lock()
	at := l.segmentAt(index)
	if at < 0 || index > l.last {
		l.mu.Unlock()
		return Segment{First: index, Last: index}, false
	}
	s, end, closed := l.segments[at], l.end(at), at < len(l.segments)-1
	l.mu.Unlock()
	if s.isShelf() {
		shelved, _ := l.shelved(s) // a read of the entry meets the error
		if shelved == nil {
			return Segment{First: s.first, Last: end - 1}, false
		}
		if at = segmentAt(shelved, index); at+1 < len(shelved) {
			end = min(end, shelved[at+1].first)
		}
		s = shelved[at]
	}
	return Segment{First: s.first, Last: end - 1, Packed: s.isPacked(), ID: s.id}, closed
}

func (l *Log) catalogPath(s Segment) string {
	return l.path(&segment{id: s.ID, first: s.First}, catalogSuffix)
}

// OpenCatalog opens what was last given to SaveCatalog. The caller checks the content.
func (l *Log) OpenCatalog(s Segment) (disk.File, error) { return l.fs.Open(l.catalogPath(s)) }

// SaveCatalog puts a file beside a closed segment, as Holder gave it, for as long as that stays.
// It is not synced, and a reader may see a part of it.
func (l *Log) SaveCatalog(s Segment, data []byte) error {
	path := l.catalogPath(s)
	f, err := l.fs.Create(path)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, 0)
	err = errors.Join(err, f.Close())
	if now, _ := l.Holder(s.First); err != nil || now.ID != s.ID {
		_ = l.fs.Remove(path) // or else a sweep does
	}
	return err
}
