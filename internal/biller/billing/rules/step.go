package rules

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/varint"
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

// Terms are a lease and sizes, each of which may be missing. What is missing is zero.
type Terms struct {
	Lease event.Time
	Size  [Dimensions]int64
	Given uint8 // a bit for each size, and then LeaseBit
}

// The bits of Terms.Given.
const (
	LeaseBit = 1 << Dimensions
	SizeBits = LeaseBit - 1
	allTerms = 2*LeaseBit - 1
)

// TermsOf reads the sizes of a shape.
func TermsOf(sizes []event.Value) (t Terms) {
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
	return t
}

// Leased reports whether the terms have a lease.
func (t *Terms) Leased() bool { return t.Given&LeaseBit != 0 }

// Sized reports whether the terms have vcpu_milli.
func (t *Terms) Sized() bool { return t.Given&(1<<VCPU) != 0 }

// Complete reports whether the terms have a lease and every size.
func (t *Terms) Complete() bool { return t.Given == allTerms }

// Reach is how long an event covers if nothing follows it.
func (t *Terms) Reach() event.Time {
	if t.Leased() {
		return t.Lease
	}
	return AssumedLease
}

// Equal is ==, which the compiler would not inline.
func (t *Terms) Equal(u *Terms) bool {
	return int64(t.Lease^u.Lease)|(t.Size[VCPU]^u.Size[VCPU])|(t.Size[Memory]^u.Size[Memory])|int64(t.Given^u.Given) == 0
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
	t.Given |= given.Given
}

// IsTake reports whether an event is a claim, wake or adopt.
func IsTake(kind event.Type) bool { return kind != event.Renew && !IsStop(kind) }

// IsStop reports whether an event is a hibernate or reap.
func IsStop(kind event.Type) bool { return kind == event.Hibernate || kind == event.Reap }

// Step is an event, the renews that came next for its sandbox in its journal, and perhaps the stop
// after those. The renews give the same terms as the first event, and no place falls.
//
// A step keeps the places of its first event, its last two renews and its stop. Other renews are
// hidden: where the rules depend on one, Bill says so.
type Step struct {
	Place         event.Time // of the first event
	Before, Until event.Time // of the last two events but the stop; Place if there are fewer
	StopAt        event.Time
	Seq, LastSeq  event.Seq // of the first event, and of the last but the stop
	Terms
	Host       uint32 // a number that the caller gives each Host
	Epoch      event.Epoch
	GapMS      uint32 // no two neighbours, the stop apart, are further from each other
	Renews     uint32 // after the first event
	Kind, Stop event.Type
	Flags      Flags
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

// Join adds a step of renews that came next in the journal, and reports whether it could.
func (s *Step) Join(next *Step) bool {
	const longest = AssumedLease // so that finding hidden renews never reads much more of a cell
	switch {
	case s.Flags != 0 || s.Stop != 0 || IsStop(s.Kind) || next.Kind != event.Renew || !s.Equal(&next.Terms):
		return false
	case next.Place < s.Until || next.Place-s.Until > s.Reach() || next.Place-s.Place > longest:
		return false
	}
	s.Widen(max(next.Place-s.Until, next.Gap()))
	s.Before = next.Before
	if next.Renews == 0 {
		s.Before = s.Until
	}
	s.Until, s.LastSeq = next.Until, next.LastSeq
	s.Stop, s.StopAt = next.Stop, next.StopAt
	s.Renews += 1 + next.Renews
	return true
}

// Split returns a step for each event but the stop, given their places.
func (s *Step) Split(places []event.Time) []Step {
	steps := make([]Step, len(places))
	for i, place := range places {
		seq := s.Seq + event.Seq(i) // no other event of the sandbox lies between, so the order is right
		steps[i] = Step{
			Place: place, Before: place, Until: place, Seq: seq, LastSeq: seq,
			Terms: s.Terms, Host: s.Host, Epoch: s.Epoch, Kind: event.Renew, Flags: s.Flags & (Reread | Labelled),
		}
	}
	last := &steps[len(steps)-1]
	steps[0].Kind = s.Kind
	last.Seq, last.LastSeq = s.LastSeq, s.LastSeq
	last.Stop, last.StopAt = s.Stop, s.StopAt
	return steps
}

// ShownRenews is how many renews at a step's end it keeps the places of.
const ShownRenews = 2

// Sighting is where one event is, in its journal and in time.
type Sighting struct {
	Seq   event.Seq
	Place event.Time
}

// Peel is Split for the end of a step, given consecutive events of its sandbox in its journal. The
// first part may still hide renews. It returns nil unless the events show one that the step hides.
func (s *Step) Peel(known []Sighting) []Step {
	end := 1 + slices.IndexFunc(known, func(k Sighting) bool { return k.Seq == s.LastSeq })
	known = known[max(end-1-int(s.Renews), 0):end]
	if s.Renews <= ShownRenews || len(known) <= ShownRenews || s.Flags&^Archived != 0 {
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
		if s.Flags&Labelled != 0 {
			return 2 * uint64(s.Renews)
		}
		return 2*uint64(s.Renews) + 1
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

// sameTerms is the bit of an encoded step that says that it has the epoch and terms of its base.
const sameTerms = 1 << 6

// Append encodes all of a step but its host, as it differs from a base. Numbers are varints, and
// brackets are left out if empty.
//
//	kind + 8 × stop + 64 × same terms | [epoch | terms given + 8 × flags | [lease in ms] | 2 × [size]] |
//	place − base's last | seq − base's last | renews | [until − place | until − before | last seq − seq | gap in ms] | [stop − until]
func (s *Step) Append(dst []byte, base *Step) []byte {
	return s.AppendAfter(dst, base.Last(), base.LastSeq, s.Epoch == base.Epoch && s.Flags == base.Flags && s.Equal(&base.Terms))
}

// AppendAfter is Append, given the base's Last and LastSeq, and whether it has the same epoch, flags and terms.
func (s *Step) AppendAfter(dst []byte, last event.Time, lastSeq event.Seq, same bool) []byte {
	kinds := byte(s.Kind) | byte(s.Stop)<<3
	if same {
		dst = append(dst, kinds|sameTerms)
	} else {
		dst = s.appendTerms(append(dst, kinds))
	}
	dst = binary.AppendVarint(dst, int64(s.Place-last))
	dst = binary.AppendVarint(dst, int64(s.Seq-lastSeq))
	dst = binary.AppendUvarint(dst, uint64(s.Renews))
	if s.Renews > 0 {
		dst = binary.AppendUvarint(dst, uint64(s.Until-s.Place))
		dst = binary.AppendUvarint(dst, uint64(s.Until-s.Before))
		dst = binary.AppendUvarint(dst, uint64(s.LastSeq-s.Seq))
		dst = binary.AppendUvarint(dst, uint64(s.GapMS))
	}
	if s.Stop != 0 {
		dst = binary.AppendUvarint(dst, uint64(s.StopAt-s.Until))
	}
	return dst
}

func (s *Step) appendTerms(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.Epoch)), uint64(s.Given)|uint64(s.Flags)<<3)
	if s.Leased() {
		dst = binary.AppendUvarint(dst, uint64(s.Lease)/1000)
	}
	for d, size := range s.Size {
		if s.Given&(1<<d) != 0 {
			dst = binary.AppendVarint(dst, size)
		}
	}
	return dst
}

// Read decodes what Append wrote, into the step that was its base. It leaves Host as it is.
func (s *Step) Read(r *varint.Reader) {
	last, kinds := s.Last(), r.Uint()
	s.Kind, s.Stop = event.Type(kinds&7), event.Type(kinds>>3&7)
	if kinds&sameTerms == 0 {
		s.readTerms(r)
	}
	s.Place = last + event.Time(r.Int())
	s.Seq = s.LastSeq + event.Seq(r.Int())
	s.Renews = uint32(r.Uint())
	s.Before, s.Until, s.LastSeq = s.Place, s.Place, s.Seq
	s.GapMS, s.StopAt = 0, 0
	if s.Renews > 0 {
		s.Until += event.Time(r.Uint())
		s.Before = s.Until - event.Time(r.Uint())
		s.LastSeq += event.Seq(r.Uint())
		s.GapMS = uint32(r.Uint())
	}
	if s.Stop != 0 {
		s.StopAt = s.Until + event.Time(r.Uint())
	}
	r.Check(s.Kind.Valid() && (s.Stop == 0 || IsStop(s.Stop)))
}

func (s *Step) readTerms(r *varint.Reader) {
	s.Epoch = event.Epoch(r.Uint())
	bits := r.Uint()
	s.Terms, s.Flags = Terms{Given: uint8(bits & allTerms)}, Flags(bits>>3)
	if s.Leased() {
		s.Lease = event.Time(r.Limit(r.Uint(), math.MaxInt/1000)) * 1000
	}
	for d := range s.Size {
		if s.Given&(1<<d) != 0 {
			s.Size[d] = r.Int()
		}
	}
}
