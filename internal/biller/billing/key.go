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

// keyIndex gives keys numbers above 0, by open addressing.
type keyIndex struct {
	slots []keySlot
	used  int
}

type keySlot struct {
	key    key
	number int32
}

// reset empties the index, and makes room for about n keys.
func (x *keyIndex) reset(n int) {
	size := 1 << bits.Len(uint(n+n/2))
	if x.used = 0; size > cap(x.slots) || 8*size < cap(x.slots) {
		x.slots = make([]keySlot, size)
	} else {
		x.slots = x.slots[:size]
		clear(x.slots)
	}
}

// find returns the slot that has the key, or else the empty one where it belongs.
func (x *keyIndex) find(k *key) *keySlot {
	for i := binary.LittleEndian.Uint64(k[8:]); ; i++ {
		if slot := &x.slots[i&uint64(len(x.slots)-1)]; slot.number == 0 || slot.key == *k {
			return slot
		}
	}
}

// number returns a key's number. A new key gets the next, from 1 on.
func (x *keyIndex) number(k *key) int {
	if 4*(x.used+1) > 3*len(x.slots) {
		old := x.slots
		x.slots = make([]keySlot, max(2*len(old), 4))
		for i := range old {
			if old[i].number != 0 {
				*x.find(&old[i].key) = old[i]
			}
		}
	}
	slot := x.find(k)
	if slot.number == 0 {
		x.used++
		*slot = keySlot{*k, int32(x.used)}
	}
	return int(slot.number)
}
