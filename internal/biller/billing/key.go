package billing

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// key stands for a tenant's sandbox name, in every cell: the start of the SHA-256 of the tenant as a
// sized string, and then the name. The first byte is its shard.
type key [keyBytes]byte

const keyBytes = 16

func keyOf(tenant, sandbox string) key { return hashName(make([]byte, 0, 128), tenant, sandbox) }

func hashName(prefix []byte, tenant, sandbox string) key {
	hash := sha256.Sum256(append(varint.AppendSized(prefix, tenant), sandbox...))
	return key(hash[:keyBytes])
}

// tenantLocators returns the range of the archive that holds a tenant's sandboxes.
func tenantLocators(tenant string) (first, last int64) {
	first = int64(xxh3.HashString(tenant)>>33) << 32
	return first, first + 1<<32 - 1
}

// locator is where the archive holds a sandbox.
func (k *key) locator(tenant string) int64 {
	first, _ := tenantLocators(tenant)
	return first + int64(binary.BigEndian.Uint32(k[:]))
}

// keyIndex numbers keys from 1 on, by open addressing. Its user keeps the keys themselves.
type keyIndex struct {
	slots []keySlot
	used  int
}

type keySlot struct {
	tag    uint32 // part of the key
	number int32
}

func (k *key) tag() uint32 { return binary.LittleEndian.Uint32(k[4:]) }

// reset empties the index, and makes room for about n keys.
func (x *keyIndex) reset(n int) {
	size := max(1<<bits.Len(uint(n+n/2)), 4)
	x.used = 0
	if size > cap(x.slots) || 8*size < cap(x.slots) {
		x.slots = make([]keySlot, size)
	} else {
		x.slots = x.slots[:size]
		clear(x.slots)
	}
}

// find returns the slot that has the key, or else the empty one where it belongs. keyAt gives the
// key whose number is one more than its argument.
func (x *keyIndex) find(k *key, keyAt func(int32) *key) *keySlot {
	tag := k.tag()
	for i := tag; ; i++ {
		if slot := &x.slots[i&uint32(len(x.slots)-1)]; slot.number == 0 || slot.tag == tag && *keyAt(slot.number - 1) == *k {
			return slot
		}
	}
}

// fill gives the next number to a key, in the slot that find has just returned. That is then invalid.
func (x *keyIndex) fill(slot *keySlot, k *key) {
	x.used++
	*slot = keySlot{k.tag(), int32(x.used)}
	if 4*x.used <= 3*len(x.slots) {
		return
	}
	old := x.slots
	x.slots = make([]keySlot, 2*len(old))
	for _, s := range old {
		for i := s.tag; s.number != 0; i++ {
			if to := &x.slots[i&uint32(len(x.slots)-1)]; to.number == 0 {
				*to = s
				break
			}
		}
	}
}
