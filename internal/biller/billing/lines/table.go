package lines

import (
	"math/bits"
	"slices"
	"strings"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

// kind says what a cell's sums are.
type kind uint32

const (
	timeKind  kind = iota // a Time, at the sets.Sizes that the cell has for a name
	meterKind             // the meter with that name, in the first sum
	sizeKind              // the further size with that name, likewise
)

// addend is an amount on its way to a cell.
type addend struct {
	Account
	kind       kind
	dimensions sets.Dimensions
	name       string
	sums       Time
}

type key struct {
	window           event.Time
	tenant           uint32
	dimensions, name uint32 // in table.words
	kind             kind
}

func (k *key) account() Account { return Account{k.window, k.tenant} }

func (k *key) hash() uint64 {
	high, low := bits.Mul64(uint64(k.tenant)<<32^uint64(k.dimensions)^0x9e3779b97f4a7c15, uint64(k.window)^uint64(k.name)<<32^uint64(k.kind)^0xd6e8feb86659fd93)
	return high ^ low
}

// cell is part of a line. It has no pointer, and holds only sums that fit in 64 bits.
type cell struct {
	key
	sums [len(Time{})]int64
}

// table is a hash table of cells.
type table struct {
	cells []cell
	tags  tags.Column  // in step with cells
	slots []int32      // open-addressed, and at most half full: one more than an index of cells, or 0
	large map[key]Time // what has not fitted in a cell

	words     []string
	numbers   map[string]uint32 // of the words
	wordBytes int
}

func (t *table) bytes() int64 {
	const wordOverhead, largeBytes = 64, 160
	return int64(cap(t.cells)*int(unsafe.Sizeof(cell{})) + cap(t.tags) + 4*len(t.slots) + t.wordBytes + wordOverhead*len(t.words) + largeBytes*len(t.large))
}

func (t *table) word(text string) uint32 {
	number, known := t.numbers[text]
	if !known {
		if t.numbers == nil {
			t.numbers = map[string]uint32{}
		}
		number, text = uint32(len(t.words)), strings.Clone(text)
		t.words, t.numbers[text] = append(t.words, text), number
		t.wordBytes += len(text)
	}
	return number
}

// slot returns the slot that has a key, or else the empty one where it belongs.
func (t *table) slot(k *key) *int32 {
	for i := k.hash(); ; i++ {
		if slot := &t.slots[i&uint64(len(t.slots)-1)]; *slot == 0 || t.cells[*slot-1].key == *k {
			return slot
		}
	}
}

// add adds at most warm.Together amounts. Each loop is short, so that its look-ups wait for memory together.
func (t *table) add(addends []addend) {
	for 2*(len(t.cells)+len(addends)) > len(t.slots) {
		t.grow()
	}
	var keys [warm.Together]key
	var likely [warm.Together]int32
	for i := range addends {
		a := &addends[i]
		keys[i] = key{a.Window, a.Tenant, t.word(string(a.dimensions)), t.word(a.name), a.kind}
	}
	for i := range addends {
		likely[i] = t.slots[keys[i].hash()&uint64(len(t.slots)-1)]
	}
	for _, slot := range likely[:len(addends)] {
		warm.Slice(t.cells[max(slot, 1)-1 : slot])
	}
	for i := range addends {
		t.addToCell(&keys[i], &addends[i].sums)
	}
}

func (t *table) addToCell(k *key, sums *Time) {
	slot := t.slot(k)
	if *slot == 0 {
		t.cells = append(memory.RoomForOne(t.cells), cell{key: *k})
		t.tags.Add(k.tenant)
		*slot = int32(len(t.cells))
	}
	c := &t.cells[*slot-1]
	for i := range sums {
		amount, fits := sums[i].Int64()
		if sum := c.sums[i] + amount; fits && (sum < c.sums[i]) == (amount < 0) {
			c.sums[i] = sum
		} else {
			t.addLarge(*k, i, sums[i])
		}
	}
}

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

// remove takes out some tenants' cells, and gives what they had to a function.
func (t *table) remove(goes func(tenant uint32) bool, take func(addend)) {
	count := len(t.cells)
	for i := count - 1; i >= 0; i-- {
		if c := &t.cells[i]; goes(c.tenant) {
			take(t.addendOf(c))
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

func (t *table) fillSlots() {
	for i := range t.cells {
		*t.slot(&t.cells[i].key) = int32(i + 1)
	}
}

// addendOf returns all that has been added to a cell.
func (t *table) addendOf(c *cell) addend {
	a := addend{Account: c.account(), kind: c.kind, dimensions: sets.Dimensions(t.words[c.dimensions]), name: t.words[c.name]}
	if t.large != nil {
		a.sums = t.large[c.key]
	}
	for i, small := range c.sums {
		a.sums[i].Add(wide.OfInt(small))
	}
	return a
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
func (t *table) drain() source {
	rest := t.inOrder()
	return func(e *entry) (bool, error) {
		if len(rest) == 0 {
			return false, nil
		}
		first := &t.cells[rest[0]]
		e.Account = first.account()
		e.reset(sets.Dimensions(t.words[first.dimensions]))
		for ; len(rest) > 0; rest = rest[1:] {
			c := &t.cells[rest[0]]
			if c.tenant != first.tenant || c.window != first.window || c.dimensions != first.dimensions {
				break
			}
			a := t.addendOf(c)
			a.addTo(&e.Line)
		}
		e.join()
		return true, nil
	}
}

// inOrder returns the indices of the cells, by tenant, window and dimensions.
func (t *table) inOrder() []int32 {
	order, ranks, tenants := make([]int32, len(t.cells)), make([]uint32, len(t.cells)), make([]uint32, len(t.cells))
	wordRanks, hasAdjustments := t.rankWords(), false
	for i := range t.cells {
		c := &t.cells[i]
		order[i], ranks[i], tenants[i] = int32(i), wordRanks[c.dimensions], c.tenant/Stripes
		hasAdjustments = hasAdjustments || c.window != t.cells[0].window
	}
	order = sortedBy(order, ranks)
	if hasAdjustments {
		order = sortedBy(order, t.rankWindows())
	}
	return sortedBy(order, tenants)
}

// sortedBy is a stable counting sort of indices, by the small number that each has.
func sortedBy(order []int32, numbers []uint32) []int32 {
	if len(order) < 2 {
		return order
	}
	starts, sorted := make([]int32, slices.Max(numbers)+2), make([]int32, len(order))
	for _, number := range numbers {
		starts[number+1]++
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	for _, index := range order {
		sorted[starts[numbers[index]]] = index
		starts[numbers[index]]++
	}
	return sorted
}

// rankWindows returns, for each cell, the place of its window among those of the table.
func (t *table) rankWindows() []uint32 {
	var windows []event.Time
	for i := range t.cells {
		if i == 0 || t.cells[i].window != t.cells[i-1].window {
			windows = append(windows, t.cells[i].window)
		}
	}
	slices.Sort(windows)
	windows = slices.Compact(windows)
	ranks := make([]uint32, len(t.cells))
	for i := range ranks {
		rank, _ := slices.BinarySearch(windows, t.cells[i].window)
		ranks[i] = uint32(rank)
	}
	return ranks
}

// rankWords returns the place of each word in their order.
func (t *table) rankWords() []uint32 {
	order, ranks := make([]uint32, len(t.words)), make([]uint32, len(t.words))
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortFunc(order, func(a, b uint32) int { return strings.Compare(t.words[a], t.words[b]) })
	for rank, word := range order {
		ranks[word] = uint32(rank)
	}
	return ranks
}

func (a *addend) addTo(l *Line) {
	switch a.kind {
	case meterKind:
		l.Meters = append(l.Meters, Named{a.name, a.sums[0]})
	case sizeKind:
		l.Sizes = append(l.Sizes, Named{a.name, a.sums[0]})
	case timeKind:
		for i := range l.Time {
			l.Time[i].Add(a.sums[i])
		}
		for name, amount := range sets.Sizes(a.name).All {
			l.Sizes = append(l.Sizes, Named{name, a.sums[0].Times(amount)})
		}
	}
}
