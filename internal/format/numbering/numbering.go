// Package numbering numbers strings in the order in which they are first seen. It does in one probe
// what takes a map two, and emptying it costs only what the last use did.
package numbering

import "hash/maphash"

const minSlots = 16

var seed = maphash.MakeSeed() // the numbers do not depend on it

// Table is open-addressed and at most half full. The zero value is empty.
type Table struct {
	slots []slot // a power of two of them
	keys  []string
}

type slot struct{ hash, number uint32 } // the number is from 1

// Number returns the number of s, from 0, and whether it had one before.
func (t *Table) Number(s string) (number int, known bool) {
	if 2*len(t.keys) >= len(t.slots) {
		t.grow()
	}
	hash, mask := uint32(maphash.String(seed, s)), uint32(len(t.slots)-1)
	for i := hash; ; i++ {
		switch at := &t.slots[i&mask]; {
		case at.number == 0:
			t.keys = append(t.keys, s)
			*at = slot{hash, uint32(len(t.keys))}
			return len(t.keys) - 1, false
		case at.hash == hash && t.keys[at.number-1] == s:
			return int(at.number - 1), true
		}
	}
}

func (t *Table) grow() {
	old := t.slots
	t.slots = make([]slot, max(minSlots, 4*len(old)))
	mask := uint32(len(t.slots) - 1)
	for _, s := range old {
		for i := s.hash; s.number != 0; i++ {
			if t.slots[i&mask].number == 0 {
				t.slots[i&mask] = s
				break
			}
		}
	}
}

// Reset forgets every string. A table that was nearly empty shrinks.
func (t *Table) Reset() {
	if len(t.slots) > 16*(len(t.keys)+minSlots) {
		t.slots = t.slots[:len(t.slots)/4]
	}
	clear(t.slots)
	clear(t.keys)
	t.keys = t.keys[:0]
}
