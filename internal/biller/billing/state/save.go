package state

import (
	"encoding/binary"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// A saved Book is a file of pages, each with some whole parts. Numbers are varints, a text is a
// length and bytes, and archive.go gives the form of a record.
//
//	part        number | text: a shard, numbered from 0; then the unnamed shard; then the totals
//	shard       Bloom filter text | count | count × (whole + 2 × claimed | horizon | due | older steps text | record)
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

// Save writes the sandboxes and the Book's encoded totals as a new file, and returns that and its bytes.
func (st *Store) Save(totals []byte) (file, written int64, err error) {
	if err := st.archive(st.Guard.Beside); err != nil {
		return 0, 0, err
	}
	file = st.NewFile()
	st.lastSaved = file
	err = st.Guard.Beside(func() (err error) {
		written, err = st.writeParts(file, totals)
		return err
	})
	st.Measure()
	return file, written, err
}

func (st *Store) writeParts(file int64, totals []byte) (written int64, err error) {
	const bytesPerPage = 1 << 20
	var bounds []int // the last part of each page
	bytes := 0
	for part := range totalsPart {
		if bytes += st.shardAt(part).savedBytes(); bytes >= bytesPerPage {
			bounds = append(bounds, part)
			bytes = 0
		}
	}
	bounds = append(bounds, totalsPart)
	// A few pages at a time, so that they need little memory. Each uses the room of an earlier one, or a large book would make gigabytes of garbage.
	rooms := make([]pageRoom, st.Pool.Workers)
	for at := 0; at < len(bounds); at += st.Pool.Workers {
		pages := make([]history.Page, min(st.Pool.Workers, len(bounds)-at))
		err := st.Pool.All(len(pages), func(_, i int) (err error) {
			first := 0
			if at+i > 0 {
				first = bounds[at+i-1] + 1
			}
			pages[i], err = st.page(&rooms[i], file, first, bounds[at+i], totals)
			pages[i].Passing = true
			return err
		})
		if err != nil {
			return 0, err
		}
		for _, page := range pages {
			written += int64(len(page.Data))
		}
		if err := st.Pages.Put(pages); err != nil {
			return 0, err
		}
	}
	return written, nil
}

// savedBytes is about what a shard takes in a page.
func (sh *Shard) savedBytes() int { return int(sh.HeldBytes()) + sh.stowed.packed }

type pageRoom struct{ content, part []byte }

// page encodes some consecutive parts.
func (st *Store) page(kept *pageRoom, file int64, first, last int, totals []byte) (history.Page, error) {
	content, room := kept.content[:0], kept.part
	defer func() { kept.content, kept.part = content, room }()
	for part := first; part <= last; part++ {
		if part == totalsPart {
			room = append(room[:0], totals...)
		} else if sh := st.shardAt(part); sh.stowed.count > 0 {
			twin := sh.Clone()
			if err := st.Fetch(twin); err != nil {
				return history.Page{}, err
			}
			room = st.appendShard(room[:0], twin)
		} else if sh.Len() > 0 || sh.abandoned != nil {
			room = st.appendShard(room[:0], sh)
		} else {
			continue
		}
		content = varint.AppendSized(binary.AppendUvarint(content, uint64(part)), room)
	}
	if last == totalsPart {
		return history.NewPage(file, int64(first), history.End, content), nil
	}
	return history.NewPage(file, int64(first), int64(last), content), nil
}

func (st *Store) appendShard(dst []byte, sh *Shard) []byte {
	var steps []rules.Step
	var list []byte
	dst = slices.Grow(dst, sh.savedBytes())
	if sh.abandoned == nil {
		dst = append(dst, 0)
	} else {
		dst = varint.AppendSized(dst, sh.abandoned[:])
	}
	dst = binary.AppendUvarint(dst, uint64(sh.Len()))
	for sb := range sh.all {
		dst = append(dst, bit(sb.Whole)|bit(sb.Claimed)<<1)
		dst = binary.AppendUvarint(dst, uint64(sb.Horizon))
		dst = binary.AppendUvarint(dst, uint64(sb.Due))
		dst = varint.AppendSized(dst, sb.Older())
		steps = sb.AppendSteps(steps[:0])
		list = st.EncodeSteps(list[:0], steps, 0)
		dst = AppendRecord(dst, &sb.Key, st.Tenants.Value(sb.Tenant), sb.Name(), list)
	}
	return dst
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

// Load fills a new Store from a file that Save wrote, and has a function read the totals.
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
		return st.Fit(sh, 0)
	})
}
