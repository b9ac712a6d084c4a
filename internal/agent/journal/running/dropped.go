package running

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

// MaxDropped is how many running sandboxes a table keeps in memory after it has dropped them. Each takes about 20 bytes.
const MaxDropped = 100_000

// Dropped is some running sandboxes of which only the hashes of their names are left, and the end that they share.
type Dropped struct {
	Ended  Moment `json:"ended,omitzero"` // zero until a reboot
	Hashes []byte `json:"hashes"`         // 8 bytes each, little-endian
	// LeaseMS is the longest of their leases, or noLease. With no hashes, it is of those that memory had no room for.
	LeaseMS int64 `json:"lease_ms,omitzero"`
}

// noLease stands for the lease of a sandbox that runs until it is stopped. Those have sets of their own.
const noLease = math.MaxInt64

// droppedSet is a Dropped in memory.
type droppedSet struct {
	leaseMS int64
	ended   Moment
	hashes  map[uint64]shelved
	shelved int // how many of those have a record
}

// put adds a hash, or replaces the place of its record.
func (s *droppedSet) put(hash uint64, at shelved) {
	if s.hashes[hash].offset != 0 {
		s.shelved--
	}
	if s.hashes[hash] = at; at.offset != 0 {
		s.shelved++
	}
}

// hash is the same in every process, unlike key.
func (n Name) hash() uint64 { return xxh3.HashStringSeed(n.Sandbox, xxh3.HashString(n.Tenant)) }

// dropped is all that a table has dropped. No name is in two sets, or in one and in the table.
type dropped []droppedSet

// add returns the set that has the hash, or nil if there was no room.
func (d *dropped) add(hash uint64, ended Moment, leaseMS int64) *droppedSet {
	count := 0
	for _, set := range *d {
		count += len(set.hashes)
	}
	if count >= MaxDropped {
		return nil
	}
	i := slices.IndexFunc(*d, func(set droppedSet) bool {
		return set.ended == ended && (set.leaseMS == noLease) == (leaseMS == noLease)
	})
	if i < 0 {
		i, *d = len(*d), append(*d, droppedSet{ended: ended, hashes: map[uint64]shelved{}})
	}
	set := &(*d)[i]
	set.hashes[hash], set.leaseMS = shelved{}, max(set.leaseMS, leaseMS)
	return set
}

// setOf returns the set that has a hash, or nil.
func (d dropped) setOf(hash uint64) *droppedSet {
	for i := range d {
		if _, has := d[i].hashes[hash]; has {
			return &d[i]
		}
	}
	return nil
}

func (d dropped) endOf(name Name) Moment {
	if set := d.setOf(name.hash()); set != nil {
		return set.ended
	}
	return Moment{}
}

func (d dropped) has(name Name) bool { return len(d) > 0 && d.setOf(name.hash()) != nil }

func (d dropped) anyEnded() bool {
	return slices.ContainsFunc(d, func(set droppedSet) bool { return set.ended != Moment{} })
}

// remove returns the longest lease of the name's set and the place of the name's record, or zeros if the name is in no set.
func (d *dropped) remove(hash uint64) (leaseMS int64, at shelved) {
	set := d.setOf(hash)
	if set == nil {
		return 0, shelved{}
	}
	leaseMS, at = set.leaseMS, set.hashes[hash]
	set.put(hash, shelved{})
	delete(set.hashes, hash)
	*d = slices.DeleteFunc(*d, func(set droppedSet) bool { return len(set.hashes) == 0 })
	return leaseMS, at
}

// redate replaces each set's end.
func (d dropped) redate(next func(Moment) Moment) {
	for i := range d {
		d[i].ended = next(d[i].ended)
	}
}

// drop keeps a trace of a running sandbox that makes way. The disk may lose one, so State does not take one that it lacks for stopped.
func (t *Table) drop(e *entry) {
	hash, ended, leaseMS := e.name().hash(), Moment{cmp.Or(e.raised.Sound, e.Ended), e.EndedIn}, e.longestLease()
	if t.drops++; leaseMS <= 0 {
		leaseMS = noLease
	}
	t.forgot = true
	if set := t.dropped.add(hash, ended, leaseMS); set != nil {
		set.put(hash, t.shelve(e))
		return
	}
	t.Spill.Whole = t.Spill.whole() || !t.untraced
	t.Spill.add(hash, ended)
	t.untraced, t.spilledLeaseMS = true, max(t.spilledLeaseMS, leaseMS)
}

// Leased is List, with the longest lease that it can have for each sandbox that lost its own in a drop.
func (t *Table) Leased() []Sandbox {
	list := t.List()
	for i := range list {
		if list[i].LeaseMS == 0 {
			list[i].LeaseMS = t.find(list[i].Name).leaseAtMost
		}
	}
	return list
}

// Drops counts the running sandboxes that have made way since the table was made.
func (t *Table) Drops() int { return t.drops }

// Unlisted is about how many of those, and of the lost, may have a lease of over so many milliseconds, or none.
func (t *Table) Unlisted(overMS int64) (count int) {
	for _, set := range t.dropped {
		if set.leaseMS > overMS {
			count += len(set.hashes)
		}
	}
	if t.spilledLeaseMS > overMS {
		count++
	}
	if t.lost.LeaseMS > overMS {
		count += min(t.lost.Count, MaxDropped)
	}
	return count
}

func (t *Table) redateDropped(next func(Moment) Moment) {
	t.dropped.redate(next)
	t.Spill.redate(next)
}

// Dropped returns what is left of the running sandboxes that made way.
func (t *Table) Dropped() []Dropped {
	var all []Dropped
	for _, set := range t.dropped {
		hashes := make([]byte, 0, 8*len(set.hashes))
		for _, hash := range slices.Sorted(maps.Keys(set.hashes)) {
			hashes = binary.LittleEndian.AppendUint64(hashes, hash)
		}
		all = append(all, Dropped{set.ended, hashes, set.leaseMS})
	}
	if t.spilledLeaseMS > 0 {
		all = append(all, Dropped{LeaseMS: t.spilledLeaseMS})
	}
	return all
}

// State is what a table takes a sandbox to be doing, whether or not it lists it.
type State string

// One that has never had an event is Stopped.
const (
	Unknown State = ""
	Live    State = "running"
	Stopped State = "stopped"
)

// State is Unknown only if some running sandbox may have been forgotten without a trace.
func (t *Table) State(name Name) State {
	switch e := t.find(name); {
	case e != nil && e.live, t.dropped.has(name), e == nil && t.Spill.has(name):
		return Live
	case e == nil && t.untraced:
		return Unknown
	}
	return Stopped
}

// Untraced reports whether State can be Unknown.
func (t *Table) Untraced() bool { return t.untraced }

// MayHaveLost reports whether the table knows nothing of a sandbox, and is known to have lost trace of some.
func (t *Table) MayHaveLost(name Name) bool { return t.State(name) == Unknown && !t.Spill.whole() }

// Traced reports whether Dropped has all that make the table Incomplete.
func (t *Table) Traced() bool { return t.forgot && !t.untraced }

// RestoreDropped follows Restore, and takes what Dropped and Traced returned.
func (t *Table) RestoreDropped(all []Dropped, traced bool) {
	t.untraced = t.forgot && !traced
	for _, set := range all {
		if len(set.Hashes) == 0 {
			t.spilledLeaseMS = set.LeaseMS
		}
		for hashes := set.Hashes; len(hashes) >= 8; hashes = hashes[8:] {
			t.dropped.add(binary.LittleEndian.Uint64(hashes), set.Ended, set.LeaseMS)
		}
	}
}
