package core

import (
	"hash/maphash"
	"slices"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// EntryHash stands for an unresolved entry that the database has, since a window can have millions. It holds only within one process.
type EntryHash uint64

var hashSeed = maphash.MakeSeed()

// HashOf returns that of an entry.
func HashOf(u billing.Unresolved) EntryHash { return EntryHash(maphash.Comparable(hashSeed, u)) }

// JoinHashes returns a set in order, given one and some more. It changes neither.
func JoinHashes(set, more []EntryHash) []EntryHash {
	if len(more) == 0 || slices.Equal(set, more) {
		return set
	}
	all := slices.Concat(set, more)
	slices.Sort(all)
	return slices.Compact(all)
}

func (c *Closer) isRecorded(u billing.Unresolved) bool {
	_, found := slices.BinarySearch(c.recorded, HashOf(u))
	return found
}
