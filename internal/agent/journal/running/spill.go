package running

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// The dropped sandboxes that memory has no room for are in a hash table on the disk. It is a series of levels, each
// with twice the buckets of the one before, and a name is in its bucket of any one. A bucket is a sector, so that
// a power cut does not tear it. With little-endian numbers, it has:
//
//	42 slots: a name's hash (8) | the number of its end, from 1, or 0 if the slot is free (4)
//	zeros (4) | CRC-32C of the rest, begun with the salt (4)
//
// The file is synced before the list that has its Spilled, and may be ahead of that. A replay puts every name
// that has changed since into the table again, which is asked first, so what the file says of those does not count.
const (
	bucketBytes  = 512
	slotBytes    = 12
	slotsEnd     = 42 * slotBytes
	sumAt        = bucketBytes - 4
	firstBuckets = 4096
)

var le = binary.LittleEndian

// Spilled is what gives the file its meaning. The zero value has no file.
type Spilled struct {
	Salt uint32   `json:"salt"`
	Ends []Moment `json:"ends"` // each is zero until a reboot
}

// Spill is the file. The zero value keeps nothing.
type Spill struct {
	Spilled
	fs    disk.FS
	path  string
	file  disk.File
	limit int64
	size  int64
	dirty bool
}

// NewSpill returns one with no names, whose file may grow to limit bytes.
func NewSpill(files disk.FS, path string, limit int64) Spill {
	return Spill{fs: files, path: path, limit: limit}
}

// Resume takes up the file that goes with a Spilled. One that is gone has no names.
func (s *Spill) Resume(from Spilled) error {
	if from.Salt == 0 {
		return nil
	}
	file, err := s.fs.Open(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	s.Spilled, s.file = from, file
	s.size, err = file.Size()
	return err
}

// Bytes is the size of the file.
func (s *Spill) Bytes() int64 { return s.size }

// Sync must come before Spilled is saved.
func (s *Spill) Sync() {
	if s.dirty && s.file.Sync() != nil {
		s.giveUp()
	}
	s.dirty = false
}

// Close closes the file, if there is one.
func (s *Spill) Close() (err error) {
	if s.file != nil {
		err = s.file.Close()
	}
	*s = Spill{}
	return err
}

// giveUp forgets every name, as the file may still have one that has stopped. Events matter more, so nothing else fails.
func (s *Spill) giveUp() {
	_ = s.file.Close()
	_ = s.fs.Remove(s.path) // the next list does not name it
	*s = NewSpill(s.fs, s.path, s.limit)
}

// slot is a place in the file, and the bucket around it.
type slot struct {
	bucket [bucketBytes]byte
	offset int64 // of the bucket
	at     int
}

func (p *slot) end() uint32 { return le.Uint32(p.bucket[p.at+8:]) }

// find returns a name's slot, or else the first that is free for it. A damaged bucket is empty.
func (s *Spill) find(hash uint64) (free slot, err error) {
	var p slot
	found := false
	for start, n := int64(0), int64(firstBuckets); !found || start < s.size; start, n = start+n*bucketBytes, 2*n {
		p.offset = start + int64(hash%uint64(n))*bucketBytes
		read, err := s.file.ReadAt(p.bucket[:], p.offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return slot{}, err
		}
		if read < bucketBytes || le.Uint32(p.bucket[sumAt:]) != crc.Update(s.Salt, p.bucket[:sumAt]) {
			clear(p.bucket[:])
		}
		for p.at = 0; p.at < slotsEnd; p.at += slotBytes {
			if p.end() != 0 && le.Uint64(p.bucket[p.at:]) == hash {
				return p, nil
			} else if p.end() == 0 && !found {
				free, found = p, true
			}
		}
	}
	return free, nil
}

// set gives a name the end of that number. Zero takes the name out.
func (s *Spill) set(hash uint64, end uint32) {
	p, err := s.find(hash)
	if err == nil && (p.end() == end || p.offset+bucketBytes > max(s.limit, s.size)) {
		return
	}
	replaces := err != nil || p.end() != 0
	if err == nil {
		le.PutUint64(p.bucket[p.at:], hash)
		le.PutUint32(p.bucket[p.at+8:], end)
		le.PutUint32(p.bucket[sumAt:], crc.Update(s.Salt, p.bucket[:sumAt]))
		_, err = s.file.WriteAt(p.bucket[:], p.offset)
	}
	if err == nil {
		s.size, s.dirty = max(s.size, p.offset+bucketBytes), true
	} else if replaces || !disk.IsFull(err) {
		s.giveUp()
	}
}

func (s *Spill) add(hash uint64, ended Moment) {
	if s.file == nil && s.limit > 0 {
		if file, err := s.fs.Create(s.path); err == nil {
			s.file, s.Salt = file, uint32(hash>>32)|1
		}
	}
	if s.file == nil {
		return
	}
	if !slices.Contains(s.Ends, ended) {
		s.Ends = append(s.Ends, ended)
	}
	s.set(hash, uint32(slices.Index(s.Ends, ended)+1))
}

func (s *Spill) remove(name Name) {
	if s.file != nil {
		s.set(name.hash(), 0)
	}
}

func (s *Spill) has(name Name) bool {
	if s.file == nil {
		return false
	}
	p, err := s.find(name.hash())
	return err == nil && p.end() != 0
}

func (s *Spill) anyEnded() bool {
	return slices.ContainsFunc(s.Ends, func(m Moment) bool { return m != Moment{} })
}

func (s *Spill) endOf(name Name) Moment {
	if s.anyEnded() {
		if p, err := s.find(name.hash()); err == nil && p.end() != 0 && int(p.end()) <= len(s.Ends) {
			return s.Ends[p.end()-1]
		}
	}
	return Moment{}
}

func (s *Spill) redate(next func(Moment) Moment) {
	for i := range s.Ends {
		s.Ends[i] = next(s.Ends[i])
	}
}
