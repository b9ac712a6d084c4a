package billing

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// No sandbox is ever forgotten. One that is reaped, or long dormant, becomes a record in a parcel,
// and the archive only gains parcels. It is read only for a sandbox whose bill may depend on its
// past, so most are written once and never looked at. A key's records apply from the oldest on.
//
//	parcel   version (1) | records | CRC-32C (4)
//	record   key (16) | length (varint) | partial (1) | histories
//
// A record that is not partial replaces those before it. See save.go for the histories.

// retire moves a sandbox to the shard's records if it has been reaped, and reports whether it did.
func (c *closer) retire(key Key, partial bool, hosts []history) bool {
	reaped := false
	for i := range hosts {
		reaped = reaped || hosts[i].reaped
	}
	if !reaped || lapseOf(hosts) > c.end {
		return false
	}
	c.record(key, partial, hosts)
	return true
}

func (c *closer) record(key Key, partial bool, hosts []history) {
	c.room = c.book.appendHistories(appendBool(c.room[:0], partial), hosts)
	c.shard.retired = varint.AppendSized(append(c.shard.retired, key[:]...), c.room)
}

// retireDormant takes the longest dormant sandboxes out of a shard that has too many.
func (c *closer) retireDormant() {
	sh, limit, dormant := c.shard, c.book.MaxDormant/Shards, 0
	for i := range sh.heads {
		if sh.heads[i].lapse <= c.end {
			dormant++
		}
	}
	if dormant > limit {
		lapses := make([]event.Time, len(sh.heads))
		for i := range lapses {
			lapses[i] = sh.heads[i].lapse
		}
		slices.Sort(lapses)
		cut := lapses[dormant-limit/4*3-1]
		for i := len(sh.heads) - 1; i >= 0; i-- {
			if h, sb := &sh.heads[i], &sh.sandboxes[i]; h.lapse <= cut {
				c.hosts = sh.histories(c.hosts[:0], h.key, sb)
				c.record(h.key, sb.partial, c.hosts)
				sh.remove(i)
			}
		}
	}
	if cap(sh.heads) > 2*len(sh.heads)+16 {
		sh.resize()
	}
}

// recall bills the waiting sandboxes, each with its past.
func (c *closer) recall() error {
	if len(c.waiting) == 0 {
		return nil
	}
	keys, pasts := make([]Key, len(c.waiting)), make(map[Key][]history, len(c.waiting))
	for i, v := range c.waiting {
		keys[i], pasts[v.key] = v.key, nil
	}
	if c.shard.archived {
		err := c.book.Recall(keys, func(parcel []byte) error {
			records, err := unseal(parcel)
			return cmp.Or(err, c.book.remember(records, pasts))
		})
		if err != nil {
			return err
		}
	}
	if err := c.book.remember(c.shard.retired, pasts); err != nil {
		return err
	}
	for _, v := range c.waiting {
		hosts := pasts[v.key]
		if len(v.hosts) > 0 {
			hosts = resume(hosts, v.hosts[0])
		}
		c.collect(v.group)
		c.admit(false, hosts)
	}
	return nil
}

// remember applies those of the records whose keys are in pasts.
func (b *Book) remember(records []byte, pasts map[Key][]history) error {
	return eachRecord(records, func(key Key, body, _ []byte) bool {
		past, wanted := pasts[key]
		if !wanted {
			return true
		}
		r := varint.NewReader(body)
		partial, hosts := r.UpTo(1) == 1, b.readHistories(&r, nil)
		if !r.Done() || partial && len(hosts) > 1 {
			return false
		} else if partial {
			hosts = resume(past, hosts[0])
		}
		pasts[key] = hosts
		return true
	})
}

// resume adds a partial sandbox's history to its past. It replaces all of its host's but the epochs.
func resume(past []history, h history) []history {
	i := findHost(past, h.host)
	if i < 0 {
		return append(past, h)
	}
	past[i].reached(h.last)
	past[i].summary = h.summary
	return past
}

// eachRecord calls visit with each record's key, what follows its length, and all of it. Visit
// reports whether the record is well formed.
func eachRecord(records []byte, visit func(key Key, body, whole []byte) bool) error {
	for r := varint.NewReader(records); r.Len() > 0; records = records[len(records)-r.Len():] {
		key, body := r.Take(keyBytes), r.Sized()
		if len(body) == 0 || !visit(Key(key), body, records[:len(records)-r.Len()]) {
			return fmt.Errorf("%w: an archived sandbox is malformed", ErrBadState)
		}
	}
	return nil
}

// Branches is how many ways SplitParcels divides.
const Branches = 16

// Branch returns the part that SplitParcels gives a key at a depth, which starts from 0.
func (k Key) Branch(depth int) int { return int(k[1+depth/2] >> (4 * (1 - depth%2)) & 15) }

// SplitParcels joins parcels, which are given oldest first, and divides them by Key.Branch. A part
// with no records is nil. It drops the records that a later one replaces.
func SplitParcels(parcels [][]byte, depth int) (parts [Branches][]byte, err error) {
	var records [Branches][][]byte
	var sizes [Branches]int
	whole := map[Key]int{} // where the last record that is not partial is
	for _, parcel := range parcels {
		body, err := unseal(parcel)
		if err == nil {
			err = eachRecord(body, func(key Key, body, record []byte) bool {
				i := key.Branch(depth)
				if body[0] == 0 {
					whole[key] = len(records[i])
				}
				records[i], sizes[i] = append(records[i], record), sizes[i]+len(record)
				return true
			})
		}
		if err != nil {
			return parts, err
		}
	}
	for i := range parts {
		if len(records[i]) == 0 {
			continue
		}
		parts[i] = append(make([]byte, 0, 1+sizes[i]+crc32.Size), formatVersion)
		for j, record := range records[i] {
			if j >= whole[Key(record)] {
				parts[i] = append(parts[i], record...)
			}
		}
		parts[i] = seal(parts[i])
	}
	return parts, nil
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func seal(body []byte) []byte {
	return binary.BigEndian.AppendUint32(body, crc32.Checksum(body, castagnoli))
}

// unseal returns what lies between a version and a checksum.
func unseal(sealed []byte) ([]byte, error) {
	switch end := len(sealed) - crc32.Size; {
	case end < 1 || binary.BigEndian.Uint32(sealed[end:]) != crc32.Checksum(sealed[:end], castagnoli):
		return nil, fmt.Errorf("%w: it is missing, or its checksum is wrong", ErrBadState)
	case sealed[0] != formatVersion:
		return nil, fmt.Errorf("%w: it has format version %d, and this release reads version %d", ErrBadState, sealed[0], formatVersion)
	default:
		return sealed[1:end], nil
	}
}
