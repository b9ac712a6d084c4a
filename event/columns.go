package event

import (
	"cmp"
	"iter"
	"slices"
	"strings"
)

// Shape is the part of an event that a sandbox repeats from one event to the next.
type Shape struct {
	Tenant  string
	Sandbox string
	Sizes   []Value  // the built-in sizes (lease_ms, memory_mib and vcpu_milli) in Event.Values, by name
	Meters  []string // the names of the event's other values, in order
	Labels  []Label  // by name

	// Only events that need level 2 have the rest. As in an Event, a nil slice differs from an empty one.
	MoreSizes  []Value // Event.Sizes, by name
	Dimensions []Label // by name
	Boot       Boot
	Change     string
	Tracked    bool
	Note       NoteKind

	// Only events that need level 3 have these.
	Tracker string
	Down    Time
}

// OnlyMeters reports whether the shape's events have a meter, are not tracked, and give no lease, size or dimension.
func (s *Shape) OnlyMeters() bool {
	return len(s.Meters) > 0 && !s.Tracked && len(s.Sizes) == 0 && s.MoreSizes == nil && s.Dimensions == nil
}

// Move records that the event at Index did not keep its own time, or is guessed. A guessed event that kept its
// time has that time as Reported.
type Move struct {
	Index      int
	Reported   Time
	ClockFault bool
	Guessed    bool
}

// Moved reports whether the event, which has the given time, did not keep its own.
func (m *Move) Moved(t Time) bool { return !m.Guessed || m.Reported != t }

// AppendMove appends the Move of an event that has the given index, if the event needs one.
func (e *Event) AppendMove(moves []Move, index int) []Move {
	switch {
	case e.Moved():
		return append(moves, Move{index, e.ReportedTime, e.ClockFault, e.Guessed})
	case e.Guessed:
		return append(moves, Move{Index: index, Reported: e.Time, Guessed: true})
	}
	return moves
}

// Columns is a run of one producer's consecutive events, held by field. Work that depends only
// on the shape can be done once for all the events that share it.
type Columns struct {
	Times  []Time
	Types  []Type
	Refs   []uint16 // an index into Shapes for each event
	Shapes []Shape  // two entries may be equal
	// Amounts has the meters of the first event, then those of the second, and so on:
	// len(Shapes[Refs[i]].Meters) of them for event i.
	Amounts []int64
	Moves   []Move // by Index
	IDs     IDs

	// Storage for the slices in Shapes, kept so that a Columns can be reused without allocating.
	// A shape's MoreSizes follow its Sizes in SizePool, and its Dimensions follow its Labels in LabelPool.
	SizePool  []Value
	MeterPool []string
	LabelPool []Label
	poolRoom  int
}

// MaxColumnEvents is the most events that one Columns holds.
const MaxColumnEvents = 1 << 16

// Len is the number of events.
func (c *Columns) Len() int { return len(c.Times) }

// Reset empties c and keeps its memory. Strings taken from c stay valid; slices do not.
func (c *Columns) Reset() {
	clear(c.Shapes) // or those beyond the next length would keep the text of one block after another
	c.Times, c.Types, c.Refs, c.Shapes, c.Amounts, c.Moves = c.Times[:0], c.Types[:0], c.Refs[:0], c.Shapes[:0], c.Amounts[:0], c.Moves[:0]
	c.SizePool, c.MeterPool, c.LabelPool = c.SizePool[:0], c.MeterPool[:0], c.LabelPool[:0]
	c.IDs.reset()
}

// AddShape appends a shape whose slices are the newest additions to the pools.
func (c *Columns) AddShape(s Shape) {
	c.Shapes = append(c.Shapes, s)
	room := cap(c.SizePool) + cap(c.MeterPool) + cap(c.LabelPool)
	if room == c.poolRoom {
		return
	}
	// The shapes would keep alive every array that a pool has outgrown, at four times its size.
	c.poolRoom = room
	sizes, meters, labels := c.SizePool, c.MeterPool, c.LabelPool
	for i := range c.Shapes {
		s := &c.Shapes[i]
		sizes = repoint(&s.MoreSizes, repoint(&s.Sizes, sizes))
		meters = repoint(&s.Meters, meters)
		labels = repoint(&s.Dimensions, repoint(&s.Labels, labels))
	}
}

// repoint makes items the start of the pool, which has a copy of them, and returns the rest of the pool.
// A nil slice stays nil, and an empty one stays empty.
func repoint[T any](items *[]T, pool []T) (rest []T) {
	n := len(*items)
	if n > 0 {
		*items = pool[:n:n]
	} else if *items != nil {
		*items = []T{}
	}
	return pool[n:]
}

// Drop removes the first n events.
func (c *Columns) Drop(n int) {
	amounts := 0
	for _, ref := range c.Refs[:n] {
		amounts += len(c.Shapes[ref].Meters)
	}
	c.Amounts = slices.Delete(c.Amounts, 0, amounts)
	c.Times = slices.Delete(c.Times, 0, n)
	c.Types = slices.Delete(c.Types, 0, n)
	c.Refs = slices.Delete(c.Refs, 0, n)
	c.Moves = slices.DeleteFunc(c.Moves, func(m Move) bool { return m.Index < n })
	for i := range c.Moves {
		c.Moves[i].Index -= n
	}
	c.IDs.drop(n)
}

// Truncate keeps the first n events.
func (c *Columns) Truncate(n int) {
	for _, ref := range c.Refs[n:] {
		c.Amounts = c.Amounts[:len(c.Amounts)-len(c.Shapes[ref].Meters)]
	}
	c.Times, c.Types, c.Refs = c.Times[:n], c.Types[:n], c.Refs[:n]
	c.Moves = slices.DeleteFunc(c.Moves, func(m Move) bool { return m.Index >= n })
	c.IDs.truncate(n)
}

// All yields each event with its index. The event and its slices are valid until the next one
// is yielded; Clone keeps them.
func (c *Columns) All() iter.Seq2[int, *Event] {
	return func(yield func(int, *Event) bool) {
		var e Event
		var id []byte
		amounts, moves := c.Amounts, c.Moves
		for i, ref := range c.Refs {
			shape := &c.Shapes[ref]
			values := append(e.Values[:0], shape.Sizes...)
			if len(shape.Meters) > 0 {
				for j, name := range shape.Meters {
					values = append(values, Value{name, amounts[j]})
				}
				amounts = amounts[len(shape.Meters):]
				slices.SortFunc(values, func(a, b Value) int { return cmp.Compare(a.Name, b.Name) })
			}
			id = c.IDs.AppendText(id[:0], i)
			e = Event{
				ID: string(id), Type: c.Types[i], Tenant: shape.Tenant, Sandbox: shape.Sandbox,
				Time: c.Times[i], Values: values, Labels: shape.Labels,
				Sizes: shape.MoreSizes, Dimensions: shape.Dimensions,
				Tracked: shape.Tracked, Boot: shape.Boot, Change: shape.Change, Note: shape.Note,
				Tracker: shape.Tracker, Down: shape.Down,
			}
			if len(moves) > 0 && moves[0].Index == i {
				if moves[0].Moved(e.Time) {
					e.ReportedTime, e.ClockFault = moves[0].Reported, moves[0].ClockFault
				}
				e.Guessed = moves[0].Guessed
				moves = moves[1:]
			}
			if !yield(i, &e) {
				return
			}
		}
	}
}

// Clone returns a copy of e that shares no memory with it. Empty Values and Labels become nil.
func (e *Event) Clone() Event {
	out := *e
	out.Tenant, out.Sandbox = strings.Clone(e.Tenant), strings.Clone(e.Sandbox)
	out.Boot, out.Change = Boot(strings.Clone(string(e.Boot))), strings.Clone(e.Change)
	out.Tracker = strings.Clone(e.Tracker)
	out.Values, out.Labels = cloneValues(nil, e.Values), cloneLabels(nil, e.Labels)
	if e.Sizes != nil {
		out.Sizes = cloneValues([]Value{}, e.Sizes)
	}
	if e.Dimensions != nil {
		out.Dimensions = cloneLabels([]Label{}, e.Dimensions)
	}
	return out
}

func cloneValues(dst, values []Value) []Value {
	for _, v := range values {
		dst = append(dst, Value{strings.Clone(v.Name), v.Amount})
	}
	return dst
}

func cloneLabels(dst, labels []Label) []Label {
	for _, l := range labels {
		dst = append(dst, Label{strings.Clone(l.Name), strings.Clone(l.Text)})
	}
	return dst
}

// IsSize reports whether the value of that name is a built-in size, and so belongs in Shape.Sizes.
func IsSize(name string) bool { return name == LeaseMS || name == MemoryMiB || name == VCPUMilli }
