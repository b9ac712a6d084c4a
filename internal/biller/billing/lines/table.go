package lines

import (
	"runtime"
	"unsafe"

	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

type key struct {
	tenant uint32
	kind   uint32 // in a dictionary
}

func (k key) hash() uint64 {
	return (uint64(k.kind)<<32 | uint64(k.tenant/Stripes)) * 0x9e3779b97f4a7c15 >> 32
}

// cell is part of a line, or an amount on its way there. It has no pointer, and holds only sums that fit in 64 bits.
type cell struct {
	key
	sums [len(Time{})]int64
}

// table is a hash table of cells.
type table struct {
	dictionary *dictionary
	cells      []cell
	tags       tags.Column  // in step with cells
	slots      []int32      // open-addressed, and at most half full: one more than an index of cells, or 0
	large      map[key]Time // what has not fitted in a cell
}

func (t *table) bytes() int64 {
	const largeBytes = 160
	return int64(cap(t.cells)*int(unsafe.Sizeof(cell{})) + cap(t.tags) + 4*len(t.slots) + largeBytes*len(t.large))
}

// slot returns the slot that has a key, or else the empty one where it belongs.
func (t *table) slot(k key) *int32 {
	for i := k.hash(); ; i++ {
		if slot := &t.slots[i&uint64(len(t.slots)-1)]; *slot == 0 || t.cells[*slot-1].key == k {
			return slot
		}
	}
}

// add adds at most warm.Together amounts. Each loop is short, so that its look-ups wait for memory together.
func (t *table) add(amounts []cell) {
	for 2*(len(t.cells)+len(amounts)) > len(t.slots) {
		t.grow()
	}
	var likely [warm.Together]int32
	for i := range amounts {
		likely[i] = t.slots[amounts[i].hash()&uint64(len(t.slots)-1)]
	}
	if len(t.cells) > 0 {
		for _, slot := range likely[:len(amounts)] {
			runtime.KeepAlive(t.cells[max(slot, 1)-1].tenant + 1)
		}
	}
	for i := range amounts {
		t.addToCell(&amounts[i])
	}
}

func (t *table) addToCell(amount *cell) {
	slot := t.slot(amount.key)
	if *slot == 0 {
		t.cells = append(memory.RoomForOne(t.cells), *amount)
		t.tags.Add(amount.tenant)
		*slot = int32(len(t.cells))
		return
	}
	c := &t.cells[*slot-1]
	for i, more := range amount.sums {
		if sum := c.sums[i] + more; (sum < c.sums[i]) == (more < 0) {
			c.sums[i] = sum
		} else {
			t.addLarge(c.key, i, wide.OfInt(more))
		}
	}
}

// addLarge adds to one sum of a cell that the table has.
func (t *table) addLarge(k key, i int, sum wide.Sum) {
	if t.large == nil {
		t.large = map[key]Time{}
	}
	large := t.large[k]
	large[i].Add(sum)
	t.large[k] = large
}

func (t *table) grow() {
	t.slots = make([]int32, max(2*len(t.slots), 16))
	t.fillSlots()
}

// remove takes out some tenants' cells, and gives them to a Clerk.
func (t *table) remove(goes func(tenant uint32) bool, to *Clerk) {
	count := len(t.cells)
	for i := count - 1; i >= 0; i-- {
		if c := &t.cells[i]; goes(c.tenant) {
			t.copyTo(to, c)
			delete(t.large, c.key)
			*c = t.cells[len(t.cells)-1]
			t.cells = t.cells[:len(t.cells)-1]
			t.tags.Remove(i)
		}
	}
	if len(t.cells) < count {
		clear(t.slots)
		t.fillSlots()
	}
}

// fillSlots fills slots that are empty.
func (t *table) fillSlots() {
	for i := range t.cells {
		at := t.cells[i].hash()
		for t.slots[at&uint64(len(t.slots)-1)] != 0 {
			at++
		}
		t.slots[at&uint64(len(t.slots)-1)] = int32(i + 1)
	}
}

// read gives all that has been added to a cell.
func (t *table) read(c *cell, sums *Time) {
	for i := range c.sums {
		sums[i].SetInt(c.sums[i])
	}
	if t.large != nil {
		for i, large := range t.large[c.key] {
			sums[i].Add(large)
		}
	}
}

func (t *table) copyTo(to *Clerk, c *cell) {
	var sums Time
	t.read(c, &sums)
	to.add(c.tenant, t.dictionary.kinds.Value(c.kind), &sums)
}

// empty drops the cells. It keeps their memory for the next window, unless most of that went unused.
func (t *table) empty() {
	if 4*len(t.cells) < cap(t.cells) {
		*t = table{}
		return
	}
	clear(t.slots)
	*t = table{cells: t.cells[:0], tags: t.tags[:0], slots: t.slots}
}

// drain returns a source of the table's entries. Nothing can be added to the table meanwhile.
func (t *table) drain() source { return t.sorted().from(0) }
