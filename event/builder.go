package event

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/internal/format/numbering"
)

// Builder collects events into Columns, storing each shape once. The zero value is ready.
// It keeps the events' strings and copies their slices. The caller stops at MaxColumnEvents.
type Builder struct {
	Columns
	bytes     int
	sandboxes numbering.Table
	latest    []int32           // the newest shape of each sandbox name
	earlier   []int32           // for each shape, the one before it with that sandbox name, or -1
	unnamed   map[uint64]uint16 // the shapes with no sandbox, by the hash of their canonical form
	canonical []byte
	scratch   Shape
	remap     []int32
}

const (
	// A sandbox whose labels change on every event must not make each Add scan them all.
	shapeSearchDepth = 8
	// What Bytes counts for an event, a shape, and an element of a shape, beside their text.
	eventOverhead, shapeOverhead, elementOverhead = 32, 192, 32
)

// Reset empties b and keeps its memory.
func (b *Builder) Reset() {
	b.Columns.Reset()
	b.sandboxes.Reset()
	clear(b.unnamed)
	b.bytes, b.latest, b.earlier = 0, b.latest[:0], b.earlier[:0]
}

// Bytes is about the memory that the events take, and at least the size of their encoding.
func (b *Builder) Bytes() int {
	return b.bytes + eventOverhead*b.Len() + 10*len(b.Amounts) + len(b.IDs.Packed)
}

// Add appends a normalized event that has a time.
func (b *Builder) Add(e *Event) {
	s := &b.scratch
	s.Tenant, s.Sandbox, s.Labels = e.Tenant, e.Sandbox, e.Labels
	s.MoreSizes, s.Dimensions = e.Sizes, e.Dimensions
	s.Tracked, s.Boot, s.Change, s.Note = e.Tracked, e.Boot, e.Change, e.Note
	s.Tracker, s.Down = e.Tracker, e.Down
	s.Sizes, s.Meters = s.Sizes[:0], s.Meters[:0]
	for _, v := range e.Values {
		if IsSize(v.Name) {
			s.Sizes = append(s.Sizes, v)
		} else {
			s.Meters = append(s.Meters, v.Name)
			b.Amounts = append(b.Amounts, v.Amount)
		}
	}
	b.Moves = e.AppendMove(b.Moves, b.Len())
	b.IDs.Packed = PackID(b.IDs.Packed, e.ID)
	b.IDs.end(b.Len())
	b.Refs = append(b.Refs, b.intern(s))
	b.Types = append(b.Types, e.Type)
	b.Times = append(b.Times, e.Time)
}

// AddColumns appends all of c's events.
func (b *Builder) AddColumns(c *Columns) {
	base := b.Len()
	b.remap = slices.Grow(b.remap[:0], len(c.Shapes))[:len(c.Shapes)]
	for i := range b.remap {
		b.remap[i] = -1
	}
	for i, ref := range c.Refs {
		if b.remap[ref] < 0 {
			b.remap[ref] = int32(b.intern(&c.Shapes[ref]))
		}
		b.Refs = append(b.Refs, uint16(b.remap[ref]))
		b.IDs.Packed = append(b.IDs.Packed, c.IDs.At(i)...)
		b.IDs.end(base + i)
	}
	for _, m := range c.Moves {
		m.Index += base
		b.Moves = append(b.Moves, m)
	}
	b.Amounts = append(b.Amounts, c.Amounts...)
	b.Types = append(b.Types, c.Types...)
	b.Times = append(b.Times, c.Times...)
}

// intern returns the index of a shape equal to s, adding a copy if it finds none.
func (b *Builder) intern(s *Shape) uint16 {
	if s.Sandbox == "" {
		return b.internUnnamed(s)
	}
	name, known := b.sandboxes.Number(s.Sandbox)
	if !known {
		b.latest = append(b.latest, -1)
	}
	newest := b.latest[name]
	for ref, depth := newest, 0; ref >= 0 && depth < shapeSearchDepth; ref, depth = b.earlier[ref], depth+1 {
		if b.Shapes[ref].equalButForSandbox(s) {
			return uint16(ref)
		}
	}
	ref := b.addCopy(s, newest)
	b.latest[name] = int32(ref)
	return ref
}

// internUnnamed is intern for usage with no sandbox. Every tenant's shapes would share one chain, of
// which intern searches only the end.
func (b *Builder) internUnnamed(s *Shape) uint16 {
	b.canonical = s.appendCanonical(b.canonical[:0])
	hash := xxh3.Hash(b.canonical)
	if ref, known := b.unnamed[hash]; known && b.Shapes[ref].equalButForSandbox(s) {
		return ref
	}
	if b.unnamed == nil {
		b.unnamed = map[uint64]uint16{}
	}
	ref := b.addCopy(s, -1)
	b.unnamed[hash] = ref
	return ref
}

func (s *Shape) equalButForSandbox(o *Shape) bool {
	if s.Tenant != o.Tenant || !slices.Equal(s.Sizes, o.Sizes) || !slices.Equal(s.Meters, o.Meters) || !slices.Equal(s.Labels, o.Labels) {
		return false
	}
	if s.lacksLevel2Fields() && o.lacksLevel2Fields() { // the usual case, which needs no further call
		return true
	}
	return s.Change == o.Change && s.Boot == o.Boot && s.Tracked == o.Tracked && s.Note == o.Note &&
		s.Tracker == o.Tracker && s.Down == o.Down && sameSet(s.MoreSizes, o.MoreSizes) && sameSet(s.Dimensions, o.Dimensions)
}

func (s *Shape) lacksLevel2Fields() bool {
	return !s.Tracked && s.Note == 0 && s.Change == "" && s.Boot == "" && s.MoreSizes == nil && s.Dimensions == nil && s.Down == Unset
}

// sameSet is slices.Equal, except that a nil slice differs from an empty one.
func sameSet[T comparable](a, b []T) bool { return (a == nil) == (b == nil) && slices.Equal(a, b) }

// addCopy adds a copy of s and returns its index. earlier is the last shape of the same sandbox name, or -1.
func (b *Builder) addCopy(s *Shape, earlier int32) uint16 {
	if len(b.Shapes) == MaxColumnEvents {
		panic("event: more than MaxColumnEvents in one Builder")
	}
	own := *s
	own.Sizes = pooled(&b.SizePool, s.Sizes)
	own.Meters = pooled(&b.MeterPool, s.Meters)
	own.Labels = pooled(&b.LabelPool, s.Labels)
	if s.MoreSizes != nil {
		own.MoreSizes = pooled(&b.SizePool, s.MoreSizes)
	}
	if s.Dimensions != nil {
		own.Dimensions = pooled(&b.LabelPool, s.Dimensions)
	}
	b.AddShape(own)
	b.earlier = append(b.earlier, earlier)
	b.bytes += s.Size() + shapeOverhead + elementOverhead*(len(s.Sizes)+len(s.Meters)+len(s.Labels)+len(s.MoreSizes)+len(s.Dimensions))
	return uint16(len(b.Shapes) - 1)
}

// Size is the shape's part of Event.Size.
func (s *Shape) Size() int {
	size := len(s.Tenant) + len(s.Sandbox) + valuesSize(s.Sizes) + labelsSize(s.Labels)
	for _, name := range s.Meters {
		size += len(name) + 8
	}
	return size + valuesSize(s.MoreSizes) + labelsSize(s.Dimensions) + trackedSize(s.Tracked, s.Change)
}

// pooled copies items to the end of the pool and returns the copy, which is never nil.
func pooled[T any](pool *[]T, items []T) []T {
	if len(items) == 0 {
		return []T{}
	}
	start := len(*pool)
	*pool = append(*pool, items...)
	return slices.Clip((*pool)[start:])
}
