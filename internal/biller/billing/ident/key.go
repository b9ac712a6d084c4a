// Package ident gives sandboxes their keys, and tenants and hosts their numbers.
package ident

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Key stands for a tenant's sandbox name, in every cell: the start of the SHA-256 of the tenant as a
// sized string, and then the name. The first byte is its shard.
type Key [KeyBytes]byte

// KeyBytes is the length of a Key.
const KeyBytes = 16

// KeyOf returns the key of a tenant's sandbox.
func KeyOf(tenant, sandbox string) Key { return hashName(make([]byte, 0, 128), tenant, sandbox) }

func hashName(prefix []byte, tenant, sandbox string) Key {
	hash := sha256.Sum256(append(varint.AppendSized(prefix, tenant), sandbox...))
	return Key(hash[:KeyBytes])
}

// TenantLocators returns the range of the archive that holds a tenant's sandboxes.
func TenantLocators(tenant string) (first, last int64) {
	first = int64(xxh3.HashString(tenant)>>33) << 32
	return first, first + 1<<32 - 1
}

// Locator is where the archive holds a sandbox.
func (k *Key) Locator(tenant string) int64 {
	first, _ := TenantLocators(tenant)
	return first + int64(binary.BigEndian.Uint32(k[:]))
}

// Index numbers keys from 1 on, by open addressing. Its user keeps the keys themselves.
type Index struct {
	slots []keySlot
	used  int
}

type keySlot struct {
	tag    uint32 // part of the key
	Number int32
}

func (k *Key) tag() uint32 { return binary.LittleEndian.Uint32(k[4:]) }

// Reset empties the index, and makes room for about n keys.
func (x *Index) Reset(n int) {
	size := max(1<<bits.Len(uint(n+n/2)), 4)
	x.used = 0
	if size > cap(x.slots) || 8*size < cap(x.slots) {
		x.slots = make([]keySlot, size)
	} else {
		x.slots = x.slots[:size]
		clear(x.slots)
	}
}

// Find returns the slot that has the key, or else the empty one where it belongs. keyAt gives the
// Key whose number is one more than its argument.
func (x *Index) Find(k *Key, keyAt func(int32) *Key) *keySlot {
	tag := k.tag()
	for i := tag; ; i++ {
		if slot := &x.slots[i&uint32(len(x.slots)-1)]; slot.Number == 0 || slot.tag == tag && *keyAt(slot.Number - 1) == *k {
			return slot
		}
	}
}

// Guess returns the number that Find will most likely give, without reading any key.
func (x *Index) Guess(k *Key) int32 {
	tag := k.tag()
	for i := tag; ; i++ {
		if slot := &x.slots[i&uint32(len(x.slots)-1)]; slot.Number == 0 || slot.tag == tag {
			return slot.Number
		}
	}
}

// Fill gives the next number to a key, in the slot that find has just returned. That is then invalid.
func (x *Index) Fill(slot *keySlot, k *Key) {
	x.used++
	*slot = keySlot{k.tag(), int32(x.used)}
	if 4*x.used <= 3*len(x.slots) {
		return
	}
	old := x.slots
	x.slots = make([]keySlot, 2*len(old))
	for _, s := range old {
		for i := s.tag; s.Number != 0; i++ {
			if to := &x.slots[i&uint32(len(x.slots)-1)]; to.Number == 0 {
				*to = s
				break
			}
		}
	}
}

// ReleasedKey returns the key that release 0.1 gave a sandbox in one cell.
func ReleasedKey(cell int, tenant, sandbox string) Key {
	return hashName(binary.AppendUvarint(make([]byte, 0, 128), uint64(cell)), tenant, sandbox)
}

// Shards is the number of parts that sandboxes are divided into, by the first byte of their keys.
const Shards = 256

// ShardRange is the shards from First up to End.
type ShardRange struct{ First, End int }

// AllShards is the range of every shard.
var AllShards = ShardRange{0, Shards}

// Has reports whether a sandbox is in one of the shards.
func (r ShardRange) Has(k *Key) bool { return r.First <= int(k[0]) && int(k[0]) < r.End }

// Locators returns the range of the archive that holds a tenant's sandboxes in the shards.
func (r ShardRange) Locators(tenant string) (first, last int64) {
	const perShard = 1 << 32 / Shards
	base, _ := TenantLocators(tenant)
	return base + int64(r.First)*perShard, base + int64(r.End)*perShard - 1
}

// Filter rules out most keys that were never added. It is small enough to stay in a core's cache, where an Index is not.
type Filter struct{ words []uint64 }

// Reset empties the filter, and makes room for about n keys.
func (f *Filter) Reset(n int) {
	f.words = append(f.words[:0], make([]uint64, 1<<bits.Len(uint(n/4)))...)
}

func (f *Filter) bit(k *Key) (word *uint64, mask uint64) {
	number := binary.LittleEndian.Uint32(k[8:])
	return &f.words[number/64&uint32(len(f.words)-1)], 1 << (number % 64)
}

// Add adds a key.
func (f *Filter) Add(k *Key) {
	word, mask := f.bit(k)
	*word |= mask
}

// MayHave reports false only for a key that was never added.
func (f *Filter) MayHave(k *Key) bool {
	word, mask := f.bit(k)
	return *word&mask != 0
}
