package ident

import (
	"math/bits"

	"github.com/larchpoint/plimsoll/internal/sys/prefetch"
)

// Index numbers keys from 1 on, by open addressing. It has only a tag for each, which is 32 well mixed bits of the key.
// Its user keeps the keys themselves.
type Index struct {
	slots []Slot
	used  int
}

// Slot is a place in an Index.
type Slot struct {
	tag    uint32
	Number int32 // or 0
}

// Reset empties the index, and makes room for about n keys.
func (x *Index) Reset(n int) {
	size := max(1<<bits.Len(uint(n+n/2)), 4)
	x.used = 0
	if size > cap(x.slots) || 8*size < cap(x.slots) {
		x.slots = make([]Slot, size)
	} else {
		x.slots = x.slots[:size]
		clear(x.slots)
	}
}

// Bytes is the memory of the index.
func (x *Index) Bytes() int { return 8 * cap(x.slots) }

// Warm fetches the slot at which Find will begin.
func (x *Index) Warm(tag uint32) { prefetch.Value(&x.slots[tag&uint32(len(x.slots)-1)]) }

// Find returns the slot that has a key, or else the empty one where it belongs. matches says whether the key is
// the one whose number is one more than its argument.
func (x *Index) Find(tag uint32, matches func(int32) bool) *Slot {
	for i := tag; ; i++ {
		if slot := &x.slots[i&uint32(len(x.slots)-1)]; slot.Number == 0 || slot.tag == tag && matches(slot.Number-1) {
			return slot
		}
	}
}

// Guess returns the number that Find will most likely give, without reading any key.
func (x *Index) Guess(tag uint32) int32 {
	return x.Find(tag, func(int32) bool { return true }).Number
}

// Add gives the next number to a key that the index lacks. It returns what Guess did until then.
func (x *Index) Add(tag uint32) (twin int32) {
	x.used++
	slot := x.Find(tag, func(int32) bool { return true })
	if twin = slot.Number; twin == 0 {
		*slot = Slot{tag, int32(x.used)}
	} else {
		x.put(Slot{tag, int32(x.used)})
	}
	if 4*x.used > 3*len(x.slots) {
		x.grow()
	}
	return twin
}

func (x *Index) grow() {
	old := x.slots
	x.slots = make([]Slot, 2*len(old))
	for _, slot := range old {
		if slot.Number != 0 {
			x.put(slot)
		}
	}
}

func (x *Index) put(slot Slot) { *x.Find(slot.tag, func(int32) bool { return false }) = slot }
