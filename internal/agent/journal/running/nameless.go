package running

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
)

// A crowded journal of release 0.5 or earlier kept only hashes of some running sandboxes' names. A table that takes such
// a list over keeps each hash until the sandbox's next event, so that a reboot still ends the sandbox. It adds no more.

// Nameless is some of those sandboxes, as the list stores them.
type Nameless struct {
	Ended   Moment `json:"ended,omitzero"`    // zero until a reboot
	Hashes  []byte `json:"hashes"`            // as Name.Hash gives them; 8 bytes each, little-endian
	LeaseMS int64  `json:"lease_ms,omitzero"` // the longest of their leases, or NoLease
}

// namelessSet is a Nameless in memory. It is never empty.
type namelessSet struct {
	ended   Moment
	leaseMS int64
	hashes  map[uint64]bool
}

// Hash stands for a name in stored files.
func (n Name) Hash() uint64 { return xxh3.HashStringSeed(n.Sandbox, xxh3.HashString(n.Tenant)) }

// findNameless returns the set that has a name.
func (t *Table) findNameless(name Name) (set namelessSet, found bool) {
	for _, set := range t.nameless {
		if set.hashes[name.Hash()] {
			return set, true
		}
	}
	return namelessSet{}, false
}

// takeNameless gives a new entry what is known of it, if it was nameless.
func (t *Table) takeNameless(e *entry) {
	if set, found := t.findNameless(e.name()); found {
		e.leaseAtMost = set.leaseMS
		delete(set.hashes, e.name().Hash())
		t.nameless = slices.DeleteFunc(t.nameless, func(set namelessSet) bool { return len(set.hashes) == 0 })
	}
}

// redateNameless replaces each set's end.
func (t *Table) redateNameless(next func(Moment) Moment) {
	for i := range t.nameless {
		t.nameless[i].ended = next(t.nameless[i].ended)
	}
}

// Nameless returns what the list must save for RestoreNameless.
func (t *Table) Nameless() (all []Nameless) {
	for _, set := range t.nameless {
		hashes := make([]byte, 0, 8*len(set.hashes))
		for _, hash := range slices.Sorted(maps.Keys(set.hashes)) {
			hashes = binary.LittleEndian.AppendUint64(hashes, hash)
		}
		all = append(all, Nameless{set.ended, hashes, set.leaseMS})
	}
	return all
}

// RestoreNameless follows Restore, and takes what Nameless returned.
func (t *Table) RestoreNameless(all []Nameless) {
	for _, stored := range all {
		set := namelessSet{stored.Ended, stored.LeaseMS, map[uint64]bool{}}
		for hashes := stored.Hashes; len(hashes) >= 8; hashes = hashes[8:] {
			set.hashes[binary.LittleEndian.Uint64(hashes)] = true
		}
		if len(set.hashes) > 0 {
			t.nameless = append(t.nameless, set)
		}
	}
}
