package seglog

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"sort"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	nameFormat    = "%016x-%08x"
	segmentSuffix = ".seg"
	packSuffix    = ".pack"
	volumeSuffix  = ".vol"
	indexSuffix   = ".idx"
	// pointStride is the least distance in bytes between two points of an index.
	pointStride = 16 << 10
	// maxCachedIndexes limits how many closed segments have their index in memory.
	maxCachedIndexes = 64
)

// segment is one file of the log, or a shelf of them. Log.mu guards the fields after length.
type segment struct {
	id, first uint64
	form      form
	length    uint64 // of a patch, in entries; of a volume's directory, in bytes

	patches []*segment // oldest first; the newest that has an entry is read
	skipped uint64     // entries that Trim has dropped; only the oldest segment can have any
	freed   int64      // of a volume's bytes, those that held the skipped entries
	bytes   int64
	backlog int64        // how many of the bytes, as far as they were written since Open
	synced  uint64       // the last index known to be durable in this file
	points  points       // nil if not in memory
	file    *disk.Pinned // from the first write until the sync after the last; readers open their own
}

func (s *segment) withPatches() []*segment { return append([]*segment{s}, s.patches...) }

// totalBytes includes the patches.
func (s *segment) totalBytes() int64 {
	total := s.bytes - s.freed
	for _, p := range s.patches {
		total += p.bytes
	}
	return total
}

func (s *segment) isBacklog() bool { return s.backlog > s.bytes-s.bytes/8 }

func (s *segment) isPacked() bool { return s.form == formPacked || s.form == formVolume }

func (s *segment) isTrimmable() bool { return s.form == formRecords || s.form == formVolume }

func (s *segment) isShelf() bool { return s.form == formShelf }

// nameIndex is the index in the names of its files. A shelf has none, as retention moves its first.
func (s *segment) nameIndex() uint64 {
	if s.isShelf() {
		return 0
	}
	return s.first
}

func (s *segment) name() string { return fmt.Sprintf(nameFormat, s.nameIndex(), s.id) }

func (s *segment) suffixes() []string {
	switch s.form {
	case formPacked:
		return []string{packSuffix, catalogSuffix}
	case formVolume:
		return []string{volumeSuffix, catalogSuffix}
	case formShelf:
		return shelfSuffixes
	}
	return []string{segmentSuffix, indexSuffix, catalogSuffix}
}

func (l *Log) path(s *segment, suffix string) string { return filepath.Join(l.dir, s.name()+suffix) }

// point is where a record starts.
type point struct {
	index  uint64
	offset int64
}

// points is a sparse index, in order. The first is always the start of the segment.
type points []point

// at returns the position of the last point at or before index.
func (p points) at(index uint64) int {
	return sort.Search(len(p), func(i int) bool { return p[i].index > index }) - 1
}

// with adds q unless a point shortly before it serves as well.
func (p points) with(q point) points {
	i := p.at(q.index)
	if q.offset-p[i].offset < pointStride {
		return p
	}
	return slices.Insert(p, i+1, q)
}

func encodeIndex(s *segment, p points) []byte {
	n := []uint64{s.id}
	for _, q := range p[1:] {
		n = append(n, q.index, uint64(q.offset))
	}
	return encodeFrame(indexKind, n...)
}

func decodeIndex(s *segment, b []byte) (points, error) {
	n, err := decodeFrame(indexKind, b)
	if err != nil || len(n)%2 != 1 || n[0] != s.id {
		return nil, errBadFrame
	}
	p := points{{s.first, 0}}
	for pair := range slices.Chunk(n[1:], 2) {
		q, before := point{pair[0], int64(pair[1])}, p[len(p)-1]
		if q.index <= before.index || q.offset <= before.offset {
			return nil, errBadFrame
		}
		p = append(p, q)
	}
	return p, nil
}

// doubt says that a read failed, and so entries up to an index may be intact though a scan missed them.
type doubt struct {
	upTo  uint64
	cause error // nil if every read succeeded
}

// scan visits each intact header of s, in order of index, and returns an index of them.
// A missing file has none.
func (l *Log) scan(s *segment, visit func(*scanner, header)) (p points, d doubt, err error) {
	p = points{{s.first, 0}}
	f, err := l.fs.Open(l.path(s, segmentSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return p, d, nil
	} else if err != nil {
		return nil, d, err
	}
	size, err := f.Size()
	c, next := &scanner{file: f, id: s.id}, s.first
	c.scan(size, func(h header) {
		if h.index < next {
			return
		}
		if q := (point{h.index, c.offset}); h.index > next {
			p = append(p, q) // the only way to reach the records behind a hole
		} else {
			p = p.with(q)
		}
		next = h.index + 1
		if visit(c, h); c.unread != nil {
			d, c.unread = doubt{h.index, c.unread}, nil
		}
	})
	if c.unread != nil {
		d = doubt{math.MaxUint64, c.unread}
	}
	return p, d, errors.Join(err, f.Close())
}

// loadIndex reads a closed segment's index, or rebuilds it.
func (l *Log) loadIndex(s *segment) (points, error) {
	if b, err := disk.ReadFile(l.fs, l.path(s, indexSuffix)); err == nil {
		if p, err := decodeIndex(s, b); err == nil {
			return p, nil
		}
	}
	p, d, err := l.scan(s, func(*scanner, header) {})
	if err == nil && d.cause == nil && len(p) > 1 {
		l.saveIndex(s, encodeIndex(s, p))
	}
	return p, err
}

// saveIndex neither syncs nor reports failure, since an index can be rebuilt.
func (l *Log) saveIndex(s *segment, frame []byte) {
	if f, err := l.fs.Create(l.path(s, indexSuffix)); err == nil {
		_, _ = f.WriteAt(frame, 0)
		_ = f.Close()
	}
}

// cache lets a closed segment's index stay in memory for a while. The caller holds mu.
func (l *Log) cache(s *segment) {
	if l.cached = append(l.cached, s); len(l.cached) > maxCachedIndexes {
		l.cached[0].points = nil
		l.cached = slices.Delete(l.cached, 0, 1)
	}
}

// withPoints calls use, under mu, once the index of s is in memory.
func (l *Log) withPoints(s *segment, use func()) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.points == nil {
		l.mu.Unlock()
		p, err := l.loadIndex(s)
		l.mu.Lock()
		if err != nil {
			return err
		}
		if s.points == nil {
			s.points = p
			l.cache(s)
		}
	}
	use()
	return nil
}
