package rules

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
)

const (
	// Slack is how far apart two events must be before their order is trusted over clock skew.
	Slack = event.Time(1e6)
	// AssumedLease is the lease of a stay that has none, and the longest gap within a Step.
	AssumedLease = 3600 * Slack
)

// The sizes that are charged for.
const (
	VCPU = iota
	Memory
	Dimensions
)

// The sets that terms include. An event replaces each of them whole.
const (
	MoreSizes    = iota // a sets.Sizes
	DimensionSet        // a sets.Dimensions
	setKinds
)

// Sets has the number of each set in a sets.Table.
type Sets [setKinds]sets.Number

// Sizes returns the further sizes, given the table that numbered them.
func (s Sets) Sizes(table *sets.Table) sets.Sizes { return sets.Sizes(table.Text(s[MoreSizes])) }

// Dimensions returns the dimensions, given the table that numbered them.
func (s Sets) Dimensions(table *sets.Table) sets.Dimensions {
	return sets.Dimensions(table.Text(s[DimensionSet]))
}

// Terms are a lease, sizes and dimensions, each of which may be missing. What is missing is zero.
type Terms struct {
	Lease event.Time
	Size  [Dimensions]int64
	Sets  Sets
	Given uint8 // a bit for each size, then LeaseBit, and then a bit for each set
}

// The bits of Terms.Given.
const (
	LeaseBit = 1 << Dimensions
	SizeBits = LeaseBit - 1
	allTerms = 2*LeaseBit - 1 // but for the sets

	firstSetBit = 2 * LeaseBit
	SetBits     = (1<<setKinds - 1) * firstSetBit
)

// TermsOf reads the sizes of a shape.
func TermsOf(sizes []event.Value) (t Terms) {
	t.Set(sizes)
	return t
}

// Set is TermsOf in place, for terms that are zero.
func (t *Terms) Set(sizes []event.Value) {
	for _, v := range sizes {
		switch v.Name {
		case event.LeaseMS:
			t.Lease = event.Time(min(max(v.Amount, 0), int64(event.MaxTime)/1000) * 1000)
			t.Given |= LeaseBit
		case event.VCPUMilli:
			t.Size[VCPU] = v.Amount
			t.Given |= 1 << VCPU
		case event.MemoryMiB:
			t.Size[Memory] = v.Amount
			t.Given |= 1 << Memory
		}
	}
}

// SetSets gives the terms the further sizes and dimensions of a shape. It numbers them in a table, which keeps them
// until a time has been billed. It works in room, and returns that for the next call.
func (t *Terms) SetSets(shape *event.Shape, table *sets.Table, until event.Time, room []byte) []byte {
	if shape.MoreSizes != nil {
		room = sets.AppendSizes(room[:0], shape.MoreSizes)
		t.Sets[MoreSizes] = table.Number(room, until)
		t.Given |= firstSetBit << MoreSizes
	}
	if shape.Dimensions != nil {
		room = sets.AppendDimensions(room[:0], shape.Dimensions)
		t.Sets[DimensionSet] = table.Number(room, until)
		t.Given |= firstSetBit << DimensionSet
	}
	return room
}

// Leased reports whether the terms have a lease.
func (t *Terms) Leased() bool { return t.Given&LeaseBit != 0 }

// unleased returns the terms without their lease.
func (t *Terms) unleased() Terms {
	return Terms{Size: t.Size, Sets: t.Sets, Given: t.Given &^ LeaseBit}
}

// costsAs reports whether a second is billed alike under both terms. So a term that is 0 or empty equals a missing one.
func (t *Terms) costsAs(u *Terms, table *sets.Table) bool {
	return t.Size == u.Size && t.Sets[DimensionSet] == u.Sets[DimensionSet] &&
		t.Sets.Sizes(table).NonZero() == u.Sets.Sizes(table).NonZero()
}

// Sized reports whether the terms have vcpu_milli.
func (t *Terms) Sized() bool { return t.Given&(1<<VCPU) != 0 }

// Complete reports whether the terms have a lease, both built-in sizes, and the sets with some bits of Given.
func (t *Terms) Complete(setBits uint8) bool { return (allTerms|setBits)&^t.Given == 0 }

// Reach is how long an event covers if nothing follows it.
func (t *Terms) Reach() event.Time {
	if t.Leased() {
		return t.Lease
	}
	return AssumedLease
}

// Equal is ==, which the compiler would not inline.
func (t *Terms) Equal(u *Terms) bool {
	return int64(t.Lease^u.Lease)|(t.Size[VCPU]^u.Size[VCPU])|(t.Size[Memory]^u.Size[Memory])|int64(t.Given^u.Given) == 0 && t.Sets == u.Sets
}

// Update takes on what an event gives.
func (t *Terms) Update(given *Terms) {
	if given.Leased() {
		t.Lease = given.Lease
	}
	for d := range t.Size {
		if given.Given&(1<<d) != 0 {
			t.Size[d] = given.Size[d]
		}
	}
	for i := range t.Sets {
		if given.Given&(firstSetBit<<i) != 0 {
			t.Sets[i] = given.Sets[i]
		}
	}
	t.Given |= given.Given
}

// IsTake reports whether an event is a claim, wake or adopt.
func IsTake(kind event.Type) bool { return kind.IsTake() }

// IsStop reports whether an event is a hibernate or reap.
func IsStop(kind event.Type) bool { return kind.IsStop() }

// Step is an event, the renews that came next for its sandbox in its journal, and perhaps the stop
// after those. The renews give the same terms as the first event, all have one boot, and no place
// falls. Usage events may lie between them. A note is a step by itself.
//
// A step keeps the places of its first event, its last two renews and its stop. Other renews are
// hidden: where the rules depend on one, Bill says so.
type Step struct {
	Place         event.Time // of the first event
	Before, Until event.Time // of the last two events but the stop; Place if there are fewer
	StopAt        event.Time
	Down          event.Time // of the first event. No later event of a step has one.
	Seq, LastSeq  event.Seq  // of the first event, and of the last but the stop
	Terms
	Host       uint32 // a number that the caller gives each Host
	Epoch      event.Epoch
	GapMS      uint32 // no two neighbours, the stop apart, are further from each other
	Renews     uint32 // after the first event
	Kind, Stop event.Type
	Flags      Flags
	Marks      Marks
	// Change is that of the first event, and StopChange that of the stop. No later renew of a step has one.
	Change, StopChange Change
	Boot               Boot
}

// StepOf returns the step of one event that is no usage event, but for its Host and Epoch. It numbers the event's sets in a table.
func StepOf(kind event.Type, shape *event.Shape, place event.Time, seq event.Seq, level int, table *sets.Table) Step {
	s := Step{Place: place, Before: place, Until: place, Seq: seq, LastSeq: seq, Kind: kind, Down: shape.Down, Boot: BootOf(shape, level), Change: ChangeOf(shape)}
	switch {
	case !IsStop(kind):
		s.Set(shape.Sizes)
		s.SetSets(shape, table, event.Unset, nil)
		s.Marks = RereadMarks(kind, shape, level)
	case event.IsAssumed(shape.Labels):
		s.Flags, s.Marks = Assumed, StopMarks(kind, shape)
	}
	return s
}

// Flags say where a Step comes from.
type Flags uint8

const (
	// StandIn marks an adopt that never happened. It gives the terms in force after earlier steps,
	// which have been put away.
	StandIn Flags = 1 << iota
	// Archived marks a step that the archive has.
	Archived
	// Vague marks a step whose hidden renews were wanted, and were not to be had.
	Vague
	// Summary marks a step that an upgrade made up from what an older biller had kept.
	Summary
	// Borrowed marks a summary whose terms may be those of an earlier life of the name.
	Borrowed
	// Reread marks a step that an upgrade read again from a cell, and that no earlier release has billed by.
	Reread
	// Assumed marks a stop that has event.AssumedLabel. It is a step by itself.
	Assumed
	// Labelled marks a step whose stop has been read again for that label, or was not to be had.
	Labelled
)

// OnlyCarriesMeters reports whether every event of the step is a renew that only carries meters.
func (s *Step) OnlyCarriesMeters() bool {
	return s.Kind == event.Renew && s.Stop == 0 && s.Marks&OnlyMeters != 0
}

// Events counts the step's events.
func (s *Step) Events() uint64 { return 1 + uint64(s.Renews) + uint64(min(s.Stop, 1)) }

// Last is the place of the step's last event.
func (s *Step) Last() event.Time {
	if s.Stop != 0 {
		return s.StopAt
	}
	return s.Until
}

// Gap is GapMS as a time.
func (s *Step) Gap() event.Time { return event.Time(s.GapMS) * 1000 }

// Widen makes GapMS allow for a gap of at most AssumedLease.
func (s *Step) Widen(gap event.Time) { s.GapMS = max(s.GapMS, uint32(uint64(gap+999)/1000)) }

// TakesRenews reports whether any renews can be joined to the step.
func (s *Step) TakesRenews() bool {
	return s.Flags == 0 && s.Stop == 0 && !IsStop(s.Kind) && s.Kind != event.Note && s.Marks&WakeRead == 0
}

// Join adds a step of renews that came next in the journal, and reports whether it could.
func (s *Step) Join(next *Step) bool {
	if !s.TakesRenews() || next.Kind != event.Renew || !s.Equal(&next.Terms) || next.Boot != s.Boot || next.Change != (Change{}) || next.Down != event.Unset {
		return false
	}
	return s.Lengthen(next, s.Reach())
}

// Lengthen is Join for steps that are known to fit but for their places, given how long each renew covers.
func (s *Step) Lengthen(next *Step, reach event.Time) bool {
	const longest = AssumedLease // so that finding hidden renews never reads much more of a cell
	if next.Place < s.Until || next.Place-s.Until > reach || next.Place-s.Place > longest {
		return false
	}
	s.Widen(max(next.Place-s.Until, next.Gap()))
	s.Before = next.Before
	if next.Renews == 0 {
		s.Before = s.Until
	}
	s.Until, s.LastSeq = next.Until, next.LastSeq
	s.Stop, s.StopAt, s.StopChange = next.Stop, next.StopAt, next.StopChange
	s.Marks.Add(next.Marks)
	s.Renews += 1 + next.Renews
	return true
}

// Split returns a step for each event but the stop, given their places. If the step has SomeMeters,
// the caller must give each part its own marks.
func (s *Step) Split(places []event.Time) []Step {
	steps := make([]Step, len(places))
	for i, place := range places {
		seq := s.Seq + event.Seq(i) // no other event of the sandbox lies between, so the order is right
		steps[i] = Step{
			Place: place, Before: place, Until: place, Seq: seq, LastSeq: seq,
			Terms: s.Terms, Host: s.Host, Epoch: s.Epoch, Kind: event.Renew, Flags: s.Flags & (Reread | Labelled),
			Boot: s.Boot, Marks: s.Marks & meterMarks,
		}
	}
	last := &steps[len(steps)-1]
	steps[0].Kind, steps[0].Change, steps[0].Marks, steps[0].Down = s.Kind, s.Change, s.Marks, s.Down
	last.Seq, last.LastSeq = s.LastSeq, s.LastSeq
	last.Stop, last.StopAt, last.StopChange = s.Stop, s.StopAt, s.StopChange
	return steps
}

// ShownRenews is how many renews at a step's end it keeps the places of.
const ShownRenews = 2

// Sighting is where one event is, in its journal and in time.
type Sighting struct {
	Seq   event.Seq
	Place event.Time
}

// Peelable reports whether Peel can take renews off the step.
func (s *Step) Peelable() bool {
	return s.Renews > ShownRenews && s.Flags&^Archived == 0 && s.Marks&SomeMeters == 0
}

// Peel is Split for the end of a step, given consecutive events of its sandbox in its journal. The
// first part may still hide renews. It returns nil unless the events show one that the step hides.
func (s *Step) Peel(known []Sighting) []Step {
	end := 1 + slices.IndexFunc(known, func(k Sighting) bool { return k.Seq == s.LastSeq })
	known = known[max(end-1-int(s.Renews), 0):end]
	if len(known) <= ShownRenews || !s.Peelable() {
		return nil
	}
	places := make([]event.Time, len(known))
	for i := range known {
		places[i] = known[i].Place
	}
	if places[0] < s.Place || places[len(places)-1] != s.Until || !slices.IsSorted(places) {
		return nil // they are of another life of the cell
	}
	parts := s.Split(places)[ShownRenews-1:]
	for i := range parts {
		seq := known[ShownRenews-1+i].Seq
		parts[i].Seq, parts[i].LastSeq = seq, seq
	}
	head := &parts[0]
	head.Kind, head.Place, head.Before, head.Seq = s.Kind, s.Place, places[0], s.Seq
	head.Change, head.Marks, head.Down = s.Change, s.Marks, s.Down
	head.Renews, head.GapMS = s.Renews-uint32(len(parts)-1), s.GapMS
	return parts
}

// DropSplit removes from a name's steps those that are also there in the parts that Split, Peel or Label made.
func DropSplit(steps []Step) []Step {
	type first struct {
		host  uint32
		epoch event.Epoch
		seq   event.Seq
	}
	if len(steps) < 2 {
		return steps
	}
	hidden := func(s *Step) uint64 {
		unread := 4 * uint64(s.Renews)
		if s.Flags&Labelled == 0 {
			unread += 2
		}
		if s.Marks&WakeRead == 0 {
			unread++
		}
		return unread
	}
	least := map[first]uint64{}
	for i := range steps {
		s := &steps[i]
		if n, ok := least[first{s.Host, s.Epoch, s.Seq}]; s.Seq > 0 && (!ok || hidden(s) < n) {
			least[first{s.Host, s.Epoch, s.Seq}] = hidden(s)
		}
	}
	return slices.DeleteFunc(steps, func(s Step) bool { return s.Seq > 0 && hidden(&s) > least[first{s.Host, s.Epoch, s.Seq}] })
}
