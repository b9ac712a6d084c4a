package ident

import "unsafe"

// Recent has a value for each of the last few hundred strings that it was given. It goes by their addresses and reads none of
// their bytes, so it spares a map when the same few strings come millions of times. The zero value is ready.
type Recent[V any] struct {
	slots []recentSlot[V]
	round uint32
	finds int // until it has slots
	spare V
}

type recentSlot[V any] struct {
	data   *byte
	length int32
	round  uint32
	value  V
}

// Find returns where a string's value is. If that is not known, the caller must store it there before the next call.
// The string's bytes must not change until Clear.
func (r *Recent[V]) Find(text string) (value *V, known bool) {
	const slotBits, worthwhile = 10, 256
	if r.slots == nil {
		if r.finds++; r.finds < worthwhile {
			return &r.spare, false
		}
		r.slots, r.round = make([]recentSlot[V], 1<<slotBits), 1
	}
	data := unsafe.StringData(text)
	slot := &r.slots[uint64(uintptr(unsafe.Pointer(data)))*0x9e3779b97f4a7c15>>(64-slotBits)]
	if slot.data == data && int(slot.length) == len(text) && slot.round == r.round {
		return &slot.value, true
	}
	slot.data, slot.length, slot.round = data, int32(len(text)), r.round
	return &slot.value, false
}

// Clear forgets the values.
func (r *Recent[V]) Clear() {
	if r.round++; r.round == 0 {
		r.slots = nil
	}
}
