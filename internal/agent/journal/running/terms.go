package running

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Sizes is a sandbox's event.Event.Sizes, in a form that can be compared with ==. Its JSON is an object.
// The zero value has none.
type Sizes struct{ packed string }

// Dimensions is the same for event.Event.Dimensions.
type Dimensions struct{ packed string }

// List returns the sizes in order of name, or nil.
func (s Sizes) List() (list []event.Value) {
	for r := varint.NewReader([]byte(s.packed)); r.Len() > 0; {
		list = append(list, event.Value{Name: string(r.Sized()), Amount: r.Int()})
	}
	return list
}

// List returns the dimensions in order of name, or nil.
func (d Dimensions) List() (list []event.Label) {
	for r := varint.NewReader([]byte(d.packed)); r.Len() > 0; {
		list = append(list, event.Label{Name: string(r.Sized()), Text: string(r.Sized())})
	}
	return list
}

// FromPacked takes the sets as earlier releases stored them: each name and text with its length, and each amount as a signed varint.
func FromPacked(sizes, dimensions []byte) (Sizes, Dimensions) {
	return Sizes{string(sizes)}, Dimensions{string(dimensions)}
}

func packSizes(dst []byte, list []event.Value) []byte {
	for _, v := range list {
		dst = binary.AppendVarint(varint.AppendSized(dst, v.Name), v.Amount)
	}
	return dst
}

func packDimensions(dst []byte, list []event.Label) []byte {
	for _, l := range list {
		dst = varint.AppendSized(varint.AppendSized(dst, l.Name), l.Text)
	}
	return dst
}

// MarshalJSON implements json.Marshaler.
func (s Sizes) MarshalJSON() ([]byte, error) {
	byName := map[string]int64{}
	for _, v := range s.List() {
		byName[v.Name] = v.Amount
	}
	return json.Marshal(byName)
}

// MarshalJSON implements json.Marshaler.
func (d Dimensions) MarshalJSON() ([]byte, error) {
	byName := map[string]string{}
	for _, l := range d.List() {
		byName[l.Name] = l.Text
	}
	return json.Marshal(byName)
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Sizes) UnmarshalJSON(data []byte) error {
	list, err := unmarshalByName(data, func(name string, amount int64) event.Value { return event.Value{Name: name, Amount: amount} })
	s.packed = string(packSizes(nil, list))
	return err
}

// UnmarshalJSON implements json.Unmarshaler.
func (d *Dimensions) UnmarshalJSON(data []byte) error {
	list, err := unmarshalByName(data, func(name, text string) event.Label { return event.Label{Name: name, Text: text} })
	d.packed = string(packDimensions(nil, list))
	return err
}

// unmarshalByName returns the members of a JSON object in order of name.
func unmarshalByName[V, T any](data []byte, member func(string, V) T) (list []T, err error) {
	var byName map[string]V
	if err := json.Unmarshal(data, &byName); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		list = append(list, member(name, byName[name]))
	}
	return list, nil
}

// sets is a sandbox's sizes and dimensions. Entries share it, so it never changes.
type sets struct {
	sizes      Sizes
	dimensions Dimensions
}

func (e *entry) sets() sets {
	if e.more == nil {
		return sets{}
	}
	return *e.more
}

func (e *entry) replaceSets(next sets) {
	if next == e.sets() {
		return
	}
	e.more = nil
	if next != (sets{}) {
		e.more = new(next)
	}
}

// clearTerms is for a claim, which begins a new life.
func (t *Table) clearTerms(e *entry) {
	e.VCPUMilli, e.MemoryMiB, e.LeaseMS, e.zeroLease, e.changed = 0, 0, 0, false, event.Unset
	e.replaceSets(sets{})
}

// beforeChange prepares an entry for the terms of a tracker's take or resize. A take has only the sets that it gives,
// since another host may have changed them while the sandbox was away.
func (e *entry) beforeChange(kind event.Type, shape *event.Shape) {
	if shape.Change != "" && kind.IsTake() {
		e.replaceSets(sets{})
	}
}

// giveTerms takes those of a take or renew. A tracker's plain renew only repeats the terms that the tracker knew,
// which a late change may have overtaken. So it gives just its lease, unless the entry has had no change.
func (t *Table) giveTerms(e *entry, shape *event.Shape) {
	if shape.Tracked && shape.Change == "" && e.changed != event.Unset {
		vcpu, memory := e.VCPUMilli, e.MemoryMiB
		e.resize(shape.Sizes)
		e.VCPUMilli, e.MemoryMiB = vcpu, memory
		return
	}
	e.resize(shape.Sizes)
	if shape.MoreSizes == nil && shape.Dimensions == nil {
		return
	}
	next := e.sets()
	if t.packed = packSizes(t.packed[:0], shape.MoreSizes); shape.MoreSizes != nil && string(t.packed) != next.sizes.packed {
		next.sizes.packed = string(t.packed)
	}
	if t.packed = packDimensions(t.packed[:0], shape.Dimensions); shape.Dimensions != nil && string(t.packed) != next.dimensions.packed {
		next.dimensions.packed = string(t.packed)
	}
	e.replaceSets(next)
}

// resize takes the built-in sizes that an event gives.
func (e *entry) resize(sizes []event.Value) {
	for _, size := range sizes {
		switch size.Name {
		case event.VCPUMilli:
			e.VCPUMilli = size.Amount
		case event.MemoryMiB:
			e.MemoryMiB = size.Amount
		case event.LeaseMS:
			e.LeaseMS, e.zeroLease, e.leaseAtMost = size.Amount, size.Amount == 0, 0
		}
	}
}

// longestLease is the most milliseconds for which the entry's last event can cover its sandbox, or zero if that has no limit.
func (e *entry) longestLease() int64 {
	if e.zeroLease {
		return 1
	}
	return cmp.Or(e.leaseAtMost, e.LeaseMS)
}

// correctTerms takes the terms that an entry of only the latest events has. That entry lacks any that those events left out.
func (t *Table) correctTerms(e, right *entry) {
	if right.LeaseMS != 0 || right.zeroLease {
		e.LeaseMS, e.zeroLease = right.LeaseMS, right.zeroLease
	}
	if right.tracked || !right.onlyRenewed() {
		e.setOwner(Owner{right.tracked, right.trackerName()})
	}
	switch was, given := e.sets(), right.sets(); {
	case right.tracked && right.changed != event.Unset && right.live: // a tracker's change has all the terms
		e.VCPUMilli, e.MemoryMiB = right.VCPUMilli, right.MemoryMiB
		e.replaceSets(given)
	case !right.tracked || e.changed == event.Unset:
		e.VCPUMilli, e.MemoryMiB = cmp.Or(right.VCPUMilli, e.VCPUMilli), cmp.Or(right.MemoryMiB, e.MemoryMiB)
		e.replaceSets(sets{cmp.Or(given.sizes, was.sizes), cmp.Or(given.dimensions, was.dimensions)})
	}
}
