package block

import (
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// Hash is 128 bits under seeds that are secret and last as long as the process. So no daemon can aim at a collision,
// and no Hash can be stored.
type Hash [2]uint64

var (
	seeds       = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}
	multipliers = Hash{rand.Uint64() | 1, rand.Uint64() | 1}
	emptyHash   = Hash{rand.Uint64(), rand.Uint64()}
)

// hashOf takes a string as event.PackID gives it.
func hashOf(packed []byte) Hash {
	return Hash{maphash.Bytes(seeds[0], packed), maphash.Bytes(seeds[1], packed)}
}

// add makes h the hash of what it was, followed by something else.
func (h *Hash) add(next0, next1 uint64) {
	high0, low0 := bits.Mul64(h[0]^next0, multipliers[0])
	high1, low1 := bits.Mul64(h[1]^next1, multipliers[1])
	h[0], h[1] = high0^low0, high1^low1
}

func (h *Hash) addNumber(n uint64) { h.add(n, n) }

func (h *Hash) addHash(next *Hash) { h.add(next[0], next[1]) }

// Name is 96 bits of a Hash.
type Name [3]uint32

func (h *Hash) name() Name { return Name{uint32(h[0]), uint32(h[1]), uint32(h[1] >> 32)} }

// Gist is a shape, for a reader that has met most shapes before. It needs no string to find what it knows of them.
type Gist struct {
	// Name is the hash of the tenant and the sandbox.
	Name Name
	// Form is the same only for shapes that give the same fields, and have the same meters, further sizes, dimensions,
	// note and event.AssumedLabel.
	Form Hash

	Boot   event.Boot
	Change string
	Down   event.Time
	Meters int // how many

	amounts [len(sizeNames)]int64
	given   int
	fields  int // where the shape begins in Skimmer.numbers
}

// Tracked is event.Shape.Tracked.
func (g *Gist) Tracked() bool { return g.given&hasBoot != 0 }

// HasSets reports whether the shape gives further sizes or dimensions.
func (g *Gist) HasSets() bool { return g.given&(hasMoreSizes|hasDimensions) != 0 }

// Sizes returns event.Shape.Sizes, in room.
func (g *Gist) Sizes(room *[len(sizeNames)]event.Value) []event.Value {
	n := 0
	for i := range sizeNames {
		if g.given&(1<<i) != 0 {
			room[n] = event.Value{Name: sizeNames[i], Amount: g.amounts[i]}
			n++
		}
	}
	return room[:n]
}

// Take gives the Skimmer events that have been decoded already.
func (s *Skimmer) Take(c *event.Columns) {
	s.decoded, s.table = c.Shapes, nil
	for i := range resize(&s.Gists, len(c.Shapes)) {
		shape, g := &c.Shapes[i], &s.Gists[i]
		g.Boot, g.Change, g.Down, g.Meters, g.given = shape.Boot, shape.Change, shape.Down, len(shape.Meters), givenBy(shape)
		for _, size := range shape.Sizes {
			g.amounts[slices.Index(sizeNames[:], size.Name)] = size.Amount
		}
		name := emptyHash
		s.addString(&name, shape.Tenant)
		s.addString(&name, shape.Sandbox)
		g.Name, g.Form = name.name(), s.formOf(shape, g.given)
	}
}

func (s *Skimmer) formOf(shape *event.Shape, given int) Hash {
	form := emptyHash
	form.addNumber(uint64(given | len(shape.Meters)<<16 | len(shape.MoreSizes)<<32 | len(shape.Dimensions)<<48))
	for _, name := range shape.Meters {
		s.addString(&form, name)
	}
	for _, size := range shape.MoreSizes {
		s.addString(&form, size.Name)
		form.addNumber(uint64(size.Amount))
	}
	for _, d := range shape.Dimensions {
		s.addString(&form, d.Name)
		s.addString(&form, d.Text)
	}
	for _, label := range shape.Labels {
		if label.Name == event.AssumedLabel {
			s.addString(&form, label.Text)
		}
	}
	return form
}

func (s *Skimmer) addString(h *Hash, text string) {
	s.packed = event.PackID(s.packed[:0], text)
	next := hashOf(s.packed)
	h.addHash(&next)
}
