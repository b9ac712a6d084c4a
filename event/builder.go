package event

import (
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/numbering"
)

// Builder collects events into Columns, storing each shape once. The zero value is ready.
// It keeps the events' strings and copies their slices. The caller stops at MaxColumnEvents.
type Builder struct {
	Columns
	bytes     int
	sandboxes numbering.Table
	latest    []int32 // the newest shape of each sandbox name
	earlier   []int32 // for each shape, the one before it with that sandbox name, or -1
	scratch   Shape
	remap     []int32
}

const (
	// A sandbox whose labels change on every event must not make each Add scan them all.
	shapeSearchDepth = 8
	// What Bytes counts for an event, a shape, and an element of a shape, beside their text.
	eventOverhead, shapeOverhead, elementOverhead = 32, 104, 32
)

// Reset empties b and keeps its memory.
func (b *Builder) Reset() {
	b.Columns.Reset()
	b.sandboxes.Reset()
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
	s.Sizes, s.Meters = s.Sizes[:0], s.Meters[:0]
	for _, v := range e.Values {
		if IsSize(v.Name) {
			s.Sizes = append(s.Sizes, v)
		} else {
			s.Meters = append(s.Meters, v.Name)
			b.Amounts = append(b.Amounts, v.Amount)
		}
	}
	if e.Moved() {
		b.Moves = append(b.Moves, Move{b.Len(), e.ReportedTime, e.ClockFault})
	}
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
	name, known := b.sandboxes.Number(s.Sandbox)
	if !known {
		b.latest = append(b.latest, -1)
	}
	newest := b.latest[name]
	for ref, depth := newest, 0; ref >= 0 && depth < shapeSearchDepth; ref, depth = b.earlier[ref], depth+1 {
		have := &b.Shapes[ref]
		if have.Tenant == s.Tenant && slices.Equal(have.Sizes, s.Sizes) &&
			slices.Equal(have.Meters, s.Meters) && slices.Equal(have.Labels, s.Labels) {
			return uint16(ref)
		}
	}
	if len(b.Shapes) == MaxColumnEvents {
		panic("event: more than MaxColumnEvents in one Builder")
	}
	ref := uint16(len(b.Shapes))
	b.latest[name], b.earlier = int32(ref), append(b.earlier, newest)
	b.AddShape(Shape{
		Tenant: s.Tenant, Sandbox: s.Sandbox,
		Sizes:  pooled(&b.SizePool, s.Sizes),
		Meters: pooled(&b.MeterPool, s.Meters),
		Labels: pooled(&b.LabelPool, s.Labels),
	})
	b.bytes += s.Size() + shapeOverhead + elementOverhead*(len(s.Sizes)+len(s.Meters)+len(s.Labels))
	return ref
}

// Size is the shape's part of Event.Size.
func (s *Shape) Size() int {
	size := (&Event{Tenant: s.Tenant, Sandbox: s.Sandbox, Values: s.Sizes, Labels: s.Labels}).Size()
	for _, name := range s.Meters {
		size += len(name) + 8
	}
	return size
}

// pooled copies items to the end of the pool and returns the copy.
func pooled[T any](pool *[]T, items []T) []T {
	start := len(*pool)
	*pool = append(*pool, items...)
	return slices.Clip((*pool)[start:])
}
