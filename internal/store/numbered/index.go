package numbered

// index numbers 64-bit hashes in the order in which they are first seen, in half the memory of a map.
// Two things with one hash get one number. The Writer's check then fails, and it stores their entries whole.
type index struct {
	slots  []uint32 // a number plus 1; open-addressed, a power of two long, and at most half full
	hashes []uint64 // by number
}

const minSlots = 8

// number returns the number of a hash, and whether it had one before.
func (x *index) number(hash uint64) (number uint32, known bool) {
	if 2*len(x.hashes) >= len(x.slots) {
		x.slots = make([]uint32, max(minSlots, 2*len(x.slots)))
		for i, old := range x.hashes {
			*x.slotOf(old) = uint32(i + 1)
		}
	}
	slot := x.slotOf(hash)
	if known = *slot != 0; !known {
		x.hashes = append(x.hashes, hash)
		*slot = uint32(len(x.hashes))
	}
	return *slot - 1, known
}

func (x *index) slotOf(hash uint64) *uint32 {
	for at := hash >> 32; ; at++ {
		slot := &x.slots[at&uint64(len(x.slots)-1)]
		if *slot == 0 || x.hashes[*slot-1] == hash {
			return slot
		}
	}
}
