package running

import (
	"bufio"
	"errors"
	"io"
	"io/fs"
	"math"
	"path/filepath"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// A shelf is a file of records that only grows, until it is compacted. Each record is
//
//	the length of its body (4, little-endian) | body | CRC-32C of the body (4)
//
// The first record's body is how many bytes earlier files of the shelf had (8). So the count of all bytes never falls,
// and the list of sandboxes saves that count. The file is synced before the list. A file that ends before the list's
// count may have a sandbox's old terms, and is discarded whole. So is a file that fails to take a record.
const (
	lengthBytes    = 4
	frameBytes     = lengthBytes + 4
	shelfHeadBytes = frameBytes + 8
	// compactionSlack is how much a shelf grows, beyond twice its size at the last compaction, before the next.
	compactionSlack = 4 << 20
	shelfBuffer     = 64 << 10
)

var errShelfDamaged = errors.New("a record of the shelf is damaged")

// Shelf keeps the names and terms of dropped sandboxes on the disk; see shelved.go. The zero value keeps nothing.
type Shelf struct {
	fs    disk.FS
	path  string
	limit int64 // of the file's size

	file      disk.File // nil until the first record
	base      int64     // the bytes that earlier files had
	size      int64     // of the file, without unwritten
	unwritten []byte
	compactAt int64
	unsynced  bool
	resting   bool // it has failed, and takes no record until the list is next saved
}

// NewShelf returns an empty shelf whose file may grow to limit bytes.
func NewShelf(files disk.FS, path string, limit int64) Shelf {
	return Shelf{fs: files, path: path, limit: min(limit, math.MaxInt32), compactAt: compactionSlack}
}

// Bytes is the size of the file.
func (s *Shelf) Bytes() int64 { return s.size }

// Close closes the file, if there is one.
func (s *Shelf) Close() error {
	file := s.file
	if *s = (Shelf{}); file == nil {
		return nil
	}
	return file.Close()
}

func (s *Shelf) inUse() bool { return s.size > 0 || len(s.unwritten) > 0 }

func appendFramed(dst, body []byte) []byte {
	dst = append(le.AppendUint32(dst, uint32(len(body))), body...)
	return le.AppendUint32(dst, crc.Of(body))
}

// readFramed returns the body of the next record, which has at most so many bytes in all.
func readFramed(from io.Reader, most int64) ([]byte, error) {
	var length [lengthBytes]byte
	if _, err := io.ReadFull(from, length[:]); err != nil {
		return nil, err
	}
	n := int64(le.Uint32(length[:]))
	if n == 0 || n+frameBytes > most {
		return nil, errShelfDamaged
	}
	rest := make([]byte, n+frameBytes-lengthBytes)
	if _, err := io.ReadFull(from, rest); err != nil {
		return nil, err
	}
	if le.Uint32(rest[n:]) != crc.Of(rest[:n]) {
		return nil, errShelfDamaged
	}
	return rest[:n], nil
}

// add returns the offset of a new record, which is never zero. The record can be read after flush.
func (s *Shelf) add(body []byte) uint32 {
	if !s.inUse() {
		s.unwritten = appendFramed(nil, le.AppendUint64(nil, uint64(s.base)))
	}
	offset := s.size + int64(len(s.unwritten))
	s.unwritten = appendFramed(s.unwritten, body)
	return uint32(offset)
}

func (s *Shelf) flush() (err error) {
	if len(s.unwritten) == 0 {
		return nil
	}
	if s.file == nil {
		if s.file, err = s.fs.Create(s.path); err != nil {
			s.file = nil
			return err
		}
	}
	if _, err := s.file.WriteAt(s.unwritten, s.size); err != nil {
		return err
	}
	s.size += int64(len(s.unwritten))
	s.unwritten, s.unsynced = nil, true
	return nil
}

func (s *Shelf) sync() error {
	if !s.unsynced {
		return nil
	}
	if err := s.file.Sync(); err != nil {
		return err
	}
	s.unsynced = false
	return s.fs.SyncDir(filepath.Dir(s.path))
}

func (s *Shelf) read(offset uint32) ([]byte, error) {
	rest := s.size - int64(offset)
	return readFramed(io.NewSectionReader(s.file, int64(offset), rest), rest)
}

// scan visits the records in order, with the first. It returns the offset of the first that it cannot read, or the file's size.
func (s *Shelf) scan(visit func(offset uint32, body []byte)) (end int64) {
	from := bufio.NewReaderSize(io.NewSectionReader(s.file, 0, s.size), shelfBuffer)
	for {
		body, err := readFramed(from, s.size-end)
		if err != nil {
			return end
		}
		visit(uint32(end), body)
		end += int64(len(body)) + frameBytes
	}
}

// open visits the records of the file that goes with a list's count, and reports whether the file is of use.
func (s *Shelf) open(count int64, visit func(offset uint32, body []byte)) bool {
	file, err := s.fs.Open(s.path)
	if err != nil {
		return false
	}
	s.file = file
	if s.size, err = file.Size(); err != nil || s.size > math.MaxInt32 {
		return false
	}
	s.size = s.scan(func(offset uint32, body []byte) {
		if offset > 0 {
			visit(offset, body)
		} else if len(body) == shelfHeadBytes-frameBytes {
			s.base = int64(le.Uint64(body))
		}
	})
	s.compactAt, s.unsynced = s.size+compactionSlack, true
	return s.size > 0 && s.base+s.size >= count && file.Truncate(s.size) == nil
}

// compact copies to a new file each record for which keeps returns true. It tells keeps where the copy would be.
func (s *Shelf) compact(keeps func(body []byte, from, to uint32) bool) error {
	next := Shelf{fs: s.fs, path: s.path + ".tmp", limit: s.limit, base: s.base + s.size}
	var err error
	end := s.scan(func(offset uint32, body []byte) {
		to := max(next.size+int64(len(next.unwritten)), shelfHeadBytes)
		if err == nil && offset > 0 && keeps(body, offset, uint32(to)) {
			next.add(body)
		}
		if err == nil && len(next.unwritten) >= shelfBuffer {
			err = next.flush()
		}
	})
	if err == nil && end < s.size {
		err = errShelfDamaged
	}
	if err == nil {
		err = next.replace(s.path)
	}
	if err != nil {
		next.discard()
		return err
	}
	_ = s.file.Close() // it has no name now
	*s = next
	return nil
}

// replace gives the file another's path.
func (s *Shelf) replace(path string) error {
	if err := s.flush(); err != nil {
		return err
	}
	if s.file == nil {
		return fs.ErrNotExist
	}
	if err := s.file.Sync(); err != nil {
		return err
	}
	if err := s.fs.Rename(s.path, path); err != nil {
		return err
	}
	s.path, s.compactAt = path, 2*s.size+compactionSlack
	return nil
}

// discard empties the shelf. If the file cannot be removed, the count that the next list saves shows it to be out of date.
func (s *Shelf) discard() {
	if s.file != nil {
		_ = s.file.Close() // its content is not wanted
		_ = s.fs.Remove(s.path)
	}
	*s = Shelf{fs: s.fs, path: s.path, limit: s.limit, base: s.base + s.size + int64(len(s.unwritten)), compactAt: compactionSlack}
}
