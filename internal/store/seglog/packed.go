package seglog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Unpacked gives the entries of a packed segment, counted from 0. Calls may overlap, and the data
// is the caller's.
type Unpacked interface {
	Entry(i int) (kind uint8, data []byte, err error)
}

// maxUnpacked limits how many packed segments are open, however many readers there are.
const maxUnpacked = 3

// Pack durably replaces a closed segment, as Segments listed it, with the bytes that
// Options.Unpack turns back into its entries. The caller has checked that it does, and that the
// entries are committed. A segment that has gone or changed meanwhile is left alone.
func (l *Log) Pack(old Segment, packed []byte) error { return l.pack([]Segment{old}, packed) }

// pack is Pack for some consecutive segments.
func (l *Log) pack(old []Segment, packed []byte) error {
	l.installing.RLock()
	defer l.installing.RUnlock()
	s := &segment{id: l.newID(), first: old[0].First, form: formPacked}
	err := l.install(s, packSuffix, packFrame(s, packed), func() bool {
		at := l.positionOf(old)
		if at < 0 {
			return false
		}
		l.drop(at, at+len(old))
		l.segments = slices.Insert(l.segments, at, s)
		return true
	})
	if err != nil {
		return err
	}
	return l.Sync()
}

// positionOf returns the position of some consecutive closed segments, or -1 if they are not as Segments listed them. The caller holds mu.
func (l *Log) positionOf(listed []Segment) int {
	at := l.segmentAt(listed[0].First)
	if listed[0].First < l.first() || at+len(listed) >= len(l.segments) {
		return -1
	}
	for i, was := range listed {
		if s := l.segments[at+i]; s.isShelf() || s.id != was.ID || l.end(at+i) != was.Last+1 {
			return -1
		}
	}
	return at
}

func packFrame(s *segment, packed []byte) []byte {
	frame := append(make([]byte, 0, len(packed)+32), packKind...)
	return sealed(append(le.AppendUint64(append(frame, formatVersion), s.id), packed...))
}

// packedBytes returns what was given to Pack. If the file is bad, all from index to end is damaged.
func (l *Log) packedBytes(s *segment, index, end uint64) ([]byte, error) {
	path := l.path(s, packSuffix)
	b, err := disk.ReadFile(l.fs, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) {
		return nil, err
	}
	if b, err = frameBody(packKind, b); errors.Is(err, ErrVersion) {
		return nil, err
	} else if err != nil || len(b) < 8 || le.Uint64(b) != s.id {
		return nil, &DamageError{From: index, To: end - 1, Path: path}
	}
	return b[8:], nil
}

func (l *Log) unpack(s *segment, index, end uint64) (Unpacked, error) {
	packed, err := l.packedBytes(s, index, end)
	if err != nil {
		return nil, err
	} else if l.openPacked == nil {
		return nil, errors.New("the log was opened without a way to unpack its segments")
	}
	open, err := l.openPacked(packed)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", l.path(s, packSuffix), err)
	}
	return open, nil
}

func (l *Log) readPacked(s *segment, end uint64, r *reading) error {
	u, err := l.unpacker.begin(s.id, func() (Unpacked, error) { return l.unpack(s, r.next, end) })
	if err != nil {
		return err
	}
	defer l.unpacker.end(u)
	return l.readUnpacked(u.content, s.first, end, r)
}

// readUnpacked reads up to end from entries that begin at the index first.
func (l *Log) readUnpacked(u Unpacked, first, end uint64, r *reading) (err error) {
	for ; r.next < min(end, r.hi); r.next++ {
		e := Entry{Index: r.next}
		if e.Term, err = l.Term(e.Index); err != nil {
			return err
		}
		if e.Type, e.Data, err = r.sieve(u, int(e.Index-first)); err != nil {
			return fmt.Errorf("unpacking entry %d of the log in %s: %w", e.Index, l.dir, err)
		}
		if !r.fits(len(e.Data)) {
			return nil
		}
		r.entries = append(r.entries, e)
	}
	return nil
}
