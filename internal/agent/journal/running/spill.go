package running

import (
	"encoding/binary"
	"slices"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// The dropped sandboxes that memory has no room for are in a hash table on the disk. It is a series of levels, each
// with twice the buckets of the one before, and a name is in its bucket of any one. A bucket is a sector, so that
// a power cut does not tear it. With little-endian numbers, it has:
//
//	42 slots: a name's hash (8) | the number of its end, from 1, or 0 if the slot is free (4)
//	zeros (4) | CRC-32C of the rest, begun with the salt (4)
//
// The file has a copy; see buckets.go. It is synced before the list that has its Spilled, and may be ahead of that.
// A replay puts every name that has changed since into the table again, which is asked first, so what the file says
// of those does not count.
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
	// Whole says that the table knows of every running sandbox, with the help of the file.
	Whole bool `json:"whole,omitzero"`
}

// Spill is the table. The zero value keeps nothing.
type Spill struct {
	Spilled
	buckets buckets
	limit   int64
}

// NewSpill returns one with no names, whose files may grow to limit bytes. The copy goes before any name is turned away.
func NewSpill(files disk.FS, path string, limit int64) Spill {
	return Spill{buckets: buckets{fs: files, path: path}, limit: limit}
}

// Resume takes up the files that go with a Spilled. If both are gone it has no names.
func (s *Spill) Resume(from Spilled) error {
	if from.Salt == 0 {
		return nil
	}
	err := s.buckets.open(s.limit)
	if s.inUse() {
		s.Spilled = from
	}
	return err
}

func (s *Spill) inUse() bool { return len(s.buckets.files) > 0 }

func (s *Spill) whole() bool { return s.Whole && s.inUse() && !s.buckets.lossy }

// Bytes is the size of the files.
func (s *Spill) Bytes() int64 { return s.buckets.size * int64(len(s.buckets.files)) }

// Sync must come before Spilled is saved.
func (s *Spill) Sync() {
	s.Whole = s.whole()
	if s.buckets.sync(); !s.inUse() {
		s.Spilled = Spilled{}
	}
}

// Close closes the files, if there are any.
func (s *Spill) Close() error {
	err := s.buckets.close()
	*s = Spill{}
	return err
}

// slot is a place in the table, and the bucket around it.
type slot struct {
	bucket bucket
	offset int64 // of the bucket
	at     int
}

func (p *slot) end() uint32 { return le.Uint32(p.bucket[p.at+8:]) }

// find returns a name's slot, or else the first that is free for it.
func (s *Spill) find(hash uint64) (free slot, err error) {
	var p slot
	found := false
	for start, n := int64(0), int64(firstBuckets); !found || start < s.buckets.size; start, n = start+n*bucketBytes, 2*n {
		p.offset = start + int64(hash%uint64(n))*bucketBytes
		if err := s.buckets.read(&p.bucket, p.offset, s.Salt); err != nil {
			return slot{}, err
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
	if err != nil {
		s.buckets.giveUp()
		return
	}
	if p.end() == end {
		return
	}
	if p.offset+bucketBytes > max(s.limit, s.buckets.size) {
		s.Whole = false
		return
	}
	if len(s.buckets.files) == 2 && 2*(p.offset+bucketBytes) > s.limit {
		s.buckets.remove(1)
	}
	adds := p.end() == 0
	le.PutUint64(p.bucket[p.at:], hash)
	le.PutUint32(p.bucket[p.at+8:], end)
	le.PutUint32(p.bucket[sumAt:], p.bucket.sum(s.Salt))
	s.buckets.write(&p.bucket, p.offset, adds)
}

func (s *Spill) add(hash uint64, ended Moment) {
	if !s.inUse() && s.limit > 0 {
		for _, path := range s.buckets.paths() {
			s.buckets.create(path)
		}
		s.Spilled = Spilled{Salt: uint32(hash>>32) | 1, Whole: s.Whole}
	}
	if !s.inUse() {
		return
	}
	if !slices.Contains(s.Ends, ended) {
		s.Ends = append(s.Ends, ended)
	}
	s.set(hash, uint32(slices.Index(s.Ends, ended)+1))
}

func (s *Spill) remove(name Name) {
	if s.inUse() {
		s.set(name.hash(), 0)
	}
}

func (s *Spill) has(name Name) bool {
	if !s.inUse() {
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
