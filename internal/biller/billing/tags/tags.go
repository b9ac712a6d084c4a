// Package tags finds a few tenants' records among millions, at two bytes for each record.
//
// The biller files records by sandbox or by host, and writes them all again in each slice. Keeping them sorted by tenant
// as well would slow every close. So each list of records only has a Column beside it, with the low half of each
// record's tenant number. One pass over the Column serves any number of tenants, and reads no other record than theirs
// and those of the tenants that share a tag with them.
package tags

import (
	"encoding/binary"
	"iter"
	"slices"
)

// Bytes is the length of a tag.
const Bytes = 2

// Column has a tag for each record of a list, in the list's order.
type Column []byte

// Add appends the tag of a tenant's record.
func (c *Column) Add(tenant uint32) { *c = binary.LittleEndian.AppendUint16(*c, uint16(tenant)) }

// Set gives the record at an index to a tenant.
func (c *Column) Set(i int, tenant uint32) {
	binary.LittleEndian.PutUint16((*c)[i*Bytes:], uint16(tenant))
}

// Remove drops the tag at an index, and puts the last tag in its place.
func (c *Column) Remove(i int) {
	last := len(*c) - Bytes
	copy((*c)[i*Bytes:], (*c)[last:])
	*c = (*c)[:last]
}

// Len is the number of tags.
func (c *Column) Len() int { return len(*c) / Bytes }

// Wanted is a set of tenants, by number. It is safe for concurrent use.
type Wanted struct {
	byTag   [1 << 16]byte // 1 if a wanted tenant has the tag
	tenants []uint64      // a bit for each tenant; nil if every tenant with such a tag is wanted
}

// Only returns the set of the given tenants.
func Only(tenants ...uint32) *Wanted {
	w := &Wanted{tenants: make([]uint64, slices.Max(append(slices.Clip(tenants), 0))/64+1)}
	for _, tenant := range tenants {
		w.byTag[uint16(tenant)] = 1
		w.tenants[tenant/64] |= 1 << (tenant % 64)
	}
	return w
}

// Share divides all tenants into so many shares, and returns the nth, counting from 0.
func Share(n, shares int) *Wanted {
	w := new(Wanted)
	for tag := n; tag < len(w.byTag); tag += shares {
		w.byTag[tag] = 1
	}
	return w
}

// Has reports whether a tenant is in the set.
func (w *Wanted) Has(tenant uint32) bool {
	if w.tenants == nil {
		return w.byTag[uint16(tenant)] != 0
	}
	return int(tenant/64) < len(w.tenants) && w.tenants[tenant/64]&(1<<(tenant%64)) != 0
}

// In yields the index of each record that may be a wanted tenant's. The caller must check the record's tenant with Has.
func (w *Wanted) In(c Column) iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := w.skip(c); len(rest) > 0; rest = w.skip(rest[Bytes:]) {
			if !yield((len(c) - len(rest)) / Bytes) {
				return
			}
		}
	}
}

// skip returns a Column from its first wanted tag on.
func (w *Wanted) skip(c Column) Column {
	for len(c) >= 8*Bytes && w.anyOfFour(binary.LittleEndian.Uint64(c))|w.anyOfFour(binary.LittleEndian.Uint64(c[4*Bytes:])) == 0 {
		c = c[8*Bytes:]
	}
	for len(c) > 0 && w.byTag[binary.LittleEndian.Uint16(c)] == 0 {
		c = c[Bytes:]
	}
	return c
}

func (w *Wanted) anyOfFour(tags uint64) byte {
	return w.byTag[uint16(tags)] | w.byTag[uint16(tags>>16)] | w.byTag[uint16(tags>>32)] | w.byTag[tags>>48]
}
