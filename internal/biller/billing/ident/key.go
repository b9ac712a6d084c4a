// Package ident gives sandboxes their keys, and tenants and hosts their numbers.
package ident

import (
	"crypto/sha256"
	"encoding/binary"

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

// Tag is the key's tag in an Index.
func (k *Key) Tag() uint32 { return binary.LittleEndian.Uint32(k[4:]) }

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
