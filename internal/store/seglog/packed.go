package seglog

import (
	"errors"
	"fmt"
	"io/fs"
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

// packedBytes returns the content of a packed segment's frame. If the file is bad, all from index to end is damaged.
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
