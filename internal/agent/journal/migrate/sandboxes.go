// Package migrate converts the files that only earlier releases of the journal wrote.
//
// Up to release 0.5, the list of sandboxes held about 16,000 in full. Of the next 100,000 it had only hashes, and their names and
// terms were on a shelf. The hashes of any more were in a spill. Neither file is ever behind the list that names it, but
// either can be ahead. That does no harm, since a start replays the events after the list.
package migrate

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/varint"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	shelfFile, spillFile, spillCopyFile = "running.shelf", "running.dropped", "running.dropped.copy"
	// dimensionsFile had the dimensions of stopped sandboxes. Nothing needs those, as every meter now gives its own.
	dimensionsFile = "running.dimensions"
)

var le = binary.LittleEndian

// Crowd is what an old list says of its side files. The zero value has none.
type Crowd struct {
	Shelved int64 `json:"shelved,omitzero"` // how many bytes the shelf had ever had
	Spilled struct {
		Salt  uint32           `json:"salt"`
		Ends  []running.Moment `json:"ends"`
		Whole bool             `json:"whole,omitzero"` // the spill has every sandbox that the list has no trace of
	} `json:"spilled,omitzero"`
}

// Sandboxes is the running and lately stopped sandboxes of a list.
type Sandboxes struct {
	Named    []running.Stored
	Nameless []running.Nameless
	// Lacking says that a running sandbox may be in neither.
	Lacking bool
}

// HasFiles reports whether Convert has anything to do.
func (c *Crowd) HasFiles() bool { return c.Shelved > 0 || c.Spilled.Salt != 0 }

// Convert returns a list's sandboxes together with those of its side files. It changes no file.
func (c *Crowd) Convert(files disk.FS, dir string, list Sandboxes) (Sandboxes, error) {
	var data [3][]byte
	for i, name := range []string{shelfFile, spillFile, spillCopyFile} {
		var err error
		if data[i], err = disk.ReadFile(files, filepath.Join(dir, name)); err != nil && !badsector.IsLoss(err) {
			return Sandboxes{}, err
		}
	}
	shelf, known := readShelf(data[0], c.Shelved), map[uint64]bool{}
	all := Sandboxes{Named: slices.Clone(list.Named), Lacking: list.Lacking}
	for i := range all.Named {
		s := &all.Named[i]
		known[s.Hash()] = true
		if was := shelf[s.Hash()]; s.Tracked && was.Tracked && s.LastEvent == event.Renew.String() {
			s.Changed = cmp.Or(s.Changed, was.Changed) // which the renew that brought it back did not read
		}
	}
	spilledLeaseMS := int64(running.NoLease)
	for _, set := range list.Nameless {
		if len(set.Hashes) == 0 { // such a set stands for the spill
			spilledLeaseMS = set.LeaseMS
		}
		left := running.Nameless{Ended: set.Ended, LeaseMS: set.LeaseMS}
		for hashes := set.Hashes; len(hashes) >= 8; hashes = hashes[8:] {
			known[le.Uint64(hashes)] = true
			if s, shelved := shelf[le.Uint64(hashes)]; shelved {
				s.Ended, s.EndedIn = set.Ended.Time, set.Ended.Spell
				all.Named = append(all.Named, s)
			} else {
				left.Hashes = append(left.Hashes, hashes[:8]...)
			}
		}
		all.Nameless = append(all.Nameless, left)
	}
	if c.Spilled.Salt != 0 {
		spilled, intact := c.readSpill(data[1], data[2], known, spilledLeaseMS)
		all.Nameless, all.Lacking = append(all.Nameless, spilled...), !intact || !c.Spilled.Whole
	}
	return all, nil
}

// RemoveFiles must wait until a list that names no side file is durable.
func RemoveFiles(files disk.FS, dir string) (err error) {
	for _, name := range []string{shelfFile, spillFile, spillCopyFile, dimensionsFile} {
		err = errors.Join(err, frames.RemoveIfThere(files, filepath.Join(dir, name)))
	}
	return err
}

// recordAge is how much older than its sandbox's last renew a record of the shelf can be.
const recordAge = time.Hour

// readShelf returns each sandbox's last record, by hash. It returns none if the file ends before the list's count of bytes,
// since the records may then have old terms. Each record is
//
//	the length of its body (4, little-endian) | body | CRC-32C of the body (4)
//
// The first body is how many bytes earlier files of the shelf had (8).
func readShelf(data []byte, count int64) map[uint64]running.Stored {
	records := map[uint64]running.Stored{}
	var reached int64
	for len(data) >= 8 && int64(le.Uint32(data)) <= int64(len(data)-8) {
		body := data[4:][:le.Uint32(data)]
		if data = data[4+len(body):]; len(body) == 0 || le.Uint32(data) != crc.Of(body) {
			break
		}
		if reached == 0 && len(body) == 8 {
			reached = int64(le.Uint64(body))
		} else if s, intact := readRecord(body); intact {
			records[s.Hash()] = s
		}
		data, reached = data[4:], reached+int64(len(body)+8)
	}
	if count == 0 || reached < count {
		return nil
	}
	return records
}

func readRecord(body []byte) (s running.Stored, intact bool) {
	r := varint.NewReader(body)
	s.Tenant, s.Sandbox.Sandbox = string(r.Sized()), string(r.Sized())
	s.Sizes, s.Dimensions = running.FromPacked(r.Sized(), r.Sized())
	s.VCPUMilli, s.MemoryMiB, s.LeaseMS, s.Tracked = r.Int(), r.Int(), r.Int(), r.Int() == 1
	s.Spell, s.Time, s.Changed = event.Time(r.Int()), event.Time(r.Int()), event.Time(r.Int())
	s.LastEvent = string(r.Sized())
	if s.LeaseMS > 0 {
		s.LeaseAtMost = min(s.LeaseMS, running.NoLease-recordAge.Milliseconds()) + recordAge.Milliseconds()
	}
	return s, r.Done()
}

// A spill is a series of buckets, in two files of which either will do. With little-endian numbers, a bucket has
//
//	42 slots: a name's hash (8) | the number of its end, from 1, or 0 if the slot is free (4)
//	zeros (4) | CRC-32C of the rest, begun with the salt (4)
//
// A bucket that was never written is all zeros.
const bucketBytes, slotBytes, slotsEnd, sumAt = 512, 12, 42 * 12, 508

// readSpill returns the sandboxes that are not known already, and reports whether none was lost to damage.
func (c *Crowd) readSpill(first, second []byte, known map[uint64]bool, leaseMS int64) (sets []running.Nameless, intact bool) {
	byEnd, intact := map[uint32][]byte{}, len(first)+len(second) > 0
	for at := 0; at < max(len(first), len(second)); at += bucketBytes {
		bucket, damaged := c.bucketAt(at, first, second)
		intact = intact && !damaged
		for slot := range slices.Chunk(bucket, slotBytes) {
			if end := le.Uint32(slot[8:]); end != 0 && !known[le.Uint64(slot)] {
				byEnd[end] = append(byEnd[end], slot[:8]...)
			}
		}
	}
	for _, end := range slices.Sorted(maps.Keys(byEnd)) {
		set := running.Nameless{Hashes: byEnd[end], LeaseMS: leaseMS}
		if int(end) <= len(c.Spilled.Ends) { // or else it was added after the list
			set.Ended = c.Spilled.Ends[end-1]
		}
		sets = append(sets, set)
	}
	return sets, intact
}

// bucketAt returns the slots of the first intact bucket at an offset. With none, it reports whether there ever was one.
func (c *Crowd) bucketAt(offset int, files ...[]byte) (slots []byte, damaged bool) {
	for _, file := range files {
		bucket := file[min(offset, len(file)):min(offset+bucketBytes, len(file))]
		if len(bucket) == bucketBytes && le.Uint32(bucket[sumAt:]) == crc.Update(c.Spilled.Salt, bucket[:sumAt]) {
			return bucket[:slotsEnd], false
		}
		damaged = damaged || slices.ContainsFunc(bucket, func(b byte) bool { return b != 0 })
	}
	return nil, damaged
}
