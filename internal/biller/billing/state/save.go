package state

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// A saved Book is a file of pages, each with some whole parts. Numbers are varints, a text is a
// length and bytes, and archive.go gives the form of a record. Departures, as in departures.go, begin with version 8 of the tables.
//
//	part        number | text: a shard, numbered from 0; then the unnamed shard; then the totals
//	shard       Bloom filter text | count | count × (whole + 2 × claimed | horizon | due | older steps text | record) | departures
//	totals      3 × count | count | count × (tenant text | usage) | count | count × (account | usage) |
//	            count | count × (account | count | count × (name text | sum)) | count | count × unresolved |
//	            [count | count × (account | reason text | sandbox text | amount)]
//	account     window | tenant text
//	usage       events | 3 × sum, each as three words
//	unresolved  window | 5 × text
const (
	unnamedPart = ident.Shards + iota
	totalsPart
	parts
)

// Snapshot is a Store's sandboxes as they were at one moment.
type Snapshot struct {
	File int64

	store   *Store // only for its encoding
	images  [ident.Shards]image
	left    [ident.Shards]Departures
	copies  copies
	unnamed []byte // that part
	lasts   []int  // the last part of each page
}

// Snapshot archives the retired sandboxes, and begins a new file with the others. The numbers of the sets must stay
// borrowed until it has been written.
func (st *Store) Snapshot() (*Snapshot, error) {
	const bytesPerPage = 1 << 20
	if err := st.archive(st.Guard.Beside); err != nil {
		return nil, err
	}
	st.Measure()
	s := &Snapshot{File: st.NewFile(), store: st}
	st.lastSaved, s.copies.budget = s.File, st.Budget
	bytes := 0
	for part := range st.Shards {
		sh, m := &st.Shards[part], &s.images[part]
		sh.preserve() // for the last Snapshot, if that is still being written
		sh.image, m.shard, m.copies = m, sh, &s.copies
		s.left[part] = st.Departures[part].clone()
		if bytes += sh.savedBytes() + s.left[part].savedBytes(); bytes >= bytesPerPage {
			s.lasts, bytes = append(s.lasts, part), 0
		}
	}
	s.lasts = append(s.lasts, totalsPart)
	if st.Unnamed.Len() > 0 || st.Unnamed.abandoned != nil {
		s.unnamed = st.appendShard(nil, &st.Unnamed)
	}
	return s, nil
}

// DisownSaves says that no checkpoint will name the Snapshots so far, so no merge may read them.
func (st *Store) DisownSaves() { st.mayForget = false }

// Write writes the file, with the Book's encoded totals, and returns its bytes. It may overlap with the Store's methods.
func (s *Snapshot) Write(pool spread.Pool, pages history.Store, totals []byte) (int64, error) {
	var written atomic.Int64
	rooms := make([]pageRoom, max(pool.Workers, 1)) // or a large book would make gigabytes of garbage
	err := pool.All(len(s.lasts), func(worker, i int) error {
		first := 0
		if i > 0 {
			first = s.lasts[i-1] + 1
		}
		page, err := s.page(&rooms[worker], first, s.lasts[i], totals)
		if err != nil {
			return err
		}
		page.Passing = true
		written.Add(int64(len(page.Data)))
		return pages.Put([]history.Page{page})
	})
	return written.Load(), err
}

// Close follows Write, or takes its place.
func (s *Snapshot) Close() {
	for i := range s.images {
		s.images[i].drop()
	}
	if s.copies.file != nil {
		_ = s.copies.file.Close() // nothing in it matters any more
	}
	s.unnamed = nil
}

// savedBytes is about what a shard takes in a page.
func (sh *Shard) savedBytes() int { return int(sh.HeldBytes()) + sh.stowed.packed }

type pageRoom struct {
	content, part []byte
	encoder
}

// page encodes some consecutive parts.
func (s *Snapshot) page(room *pageRoom, first, last int, totals []byte) (_ history.Page, err error) {
	room.content, room.Store = room.content[:0], s.store
	for number := first; number <= last; number++ {
		part := totals
		if number == unnamedPart {
			part = s.unnamed
		} else if number < unnamedPart {
			if room.part, err = s.images[number].appendTo(room.part[:0], &room.encoder); err != nil {
				return history.Page{}, err
			}
			if left := &s.left[number]; left.savedBytes() > 0 {
				if len(room.part) == 0 {
					room.part = appendShardHead(room.part, nil, 0)
				}
				room.part = left.append(room.part)
			}
			part = room.part
		}
		if len(part) > 0 {
			room.content = varint.AppendSized(binary.AppendUvarint(room.content, uint64(number)), part)
		}
	}
	if last == totalsPart {
		return history.NewPage(s.File, int64(first), history.End, room.content), nil
	}
	return history.NewPage(s.File, int64(first), int64(last), room.content), nil
}

func (st *Store) appendShard(dst []byte, sh *Shard) []byte {
	e := encoder{Store: st}
	dst = appendShardHead(slices.Grow(dst, sh.savedBytes()), sh.abandoned, sh.Len())
	for sb := range sh.all {
		dst = e.appendSandbox(dst, sb)
	}
	return dst
}

func appendShardHead(dst []byte, abandoned *[abandonedBytes]byte, count int) []byte {
	if abandoned == nil {
		dst = append(dst, 0)
	} else {
		dst = varint.AppendSized(dst, abandoned[:])
	}
	return binary.AppendUvarint(dst, uint64(count))
}

// encoder is scratch space for giving sandboxes their saved form.
type encoder struct {
	*Store
	sandbox Sandbox
	steps   []rules.Step
	list    []byte
}

// appendPacked encodes a few sandboxes, whose tenants' names it fetches together.
func (e *encoder) appendPacked(dst []byte, some []Packed) []byte {
	tenants := e.Tenants.All()
	for _, p := range some {
		warm.Name(tenants[p.Tenant()])
	}
	for _, p := range some {
		e.sandbox.unpack(p)
		dst = e.appendSandbox(dst, &e.sandbox)
	}
	return dst
}

func (e *encoder) appendSandbox(dst []byte, sb *Sandbox) []byte {
	dst = append(dst, bit(sb.Whole)|bit(sb.Claimed)<<1)
	dst = binary.AppendUvarint(dst, uint64(sb.Horizon))
	dst = binary.AppendUvarint(dst, uint64(sb.Due))
	dst = varint.AppendSized(dst, sb.Older())
	e.steps = sb.AppendSteps(e.steps[:0])
	e.list = e.EncodeSteps(e.list[:0], e.steps, 0)
	return AppendRecord(dst, &sb.Key, e.Tenants.Value(sb.Tenant), sb.Name(), e.list)
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// fillShard adds the sandboxes of an encoded shard to one in memory, and returns its filter.
func (st *Store) fillShard(sh *Shard, r *varint.Reader) (abandoned *[abandonedBytes]byte) {
	return st.readShard(r, func(sb *Sandbox, tenant string) {
		sb.Tenant = st.TenantNumber(tenant)
		sh.Add(sb)
	})
}

// eachPart has a function read each part of a saved Book, several at once.
func (st *Store) eachPart(file int64, read func(part int, r *varint.Reader) error) error {
	return history.EachPage(st.Pages, file, st.Pool, pageReader(read))
}

// pageReader returns a function that has each part of a page read.
func pageReader(read func(part int, r *varint.Reader) error) func(content []byte) error {
	return func(content []byte) error {
		for page := varint.NewReader(content); page.Len() > 0; {
			part := page.UpTo(parts - 1)
			r := varint.NewReader(page.Sized())
			if err := read(part, &r); err != nil {
				return err
			}
			if page.Bad() || !r.Done() {
				return ErrMalformed
			}
		}
		return nil
	}
}

// readShard gives a shard's sandboxes to a function, which must keep neither argument. It returns the shard's filter.
// The sandboxes are tangled, so the next slice bills each by the rules.
func (st *Store) readShard(r *varint.Reader, add func(sb *Sandbox, tenant string)) (abandoned *[abandonedBytes]byte) {
	if filter := r.Sized(); len(filter) > 0 && r.Check(len(filter) == abandonedBytes) {
		abandoned = (*[abandonedBytes]byte)(slices.Clone(filter))
	}
	sb := Sandbox{Settled: event.MaxTime}
	var found Record
	for range r.UpTo(r.Len()) {
		flags := r.UpTo(3)
		sb.Whole, sb.Claimed = flags&1 != 0, flags&2 != 0
		sb.Horizon = event.Time(r.Uint())
		sb.Due = event.Time(r.Uint())
		older := r.Sized()
		st.decodeRecord(r, &found)
		if !r.Check(len(found.Steps) > 0) || r.Bad() {
			break
		}
		last := len(found.Steps) - 1
		sb.Key, sb.Others, sb.Tail = found.Key, found.Steps[:last], found.Steps[last]
		sb.NameBytes, sb.Text = int32(len(found.Name)), append(append(sb.Text[:0], found.Name...), older...)
		add(&sb, found.Tenant)
	}
	return abandoned
}

// Load fills a new Store from the file of a Snapshot, and has a function read the totals.
func (st *Store) Load(file int64, readTotals func(*varint.Reader)) error {
	defer st.Measure()
	return st.eachPart(file, func(part int, r *varint.Reader) error {
		if part == totalsPart {
			readTotals(r)
			return nil
		}
		sh := st.shardAt(part)
		if sh.abandoned = st.fillShard(sh, r); sh.Unnamed {
			return nil
		}
		st.Departures[part].read(r)
		return st.Fit(sh, 0)
	})
}
