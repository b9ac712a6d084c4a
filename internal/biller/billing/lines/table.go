package lines

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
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
	slots []int32      // open-addressed, and at most half full: one more than an index of cells, or 0
	large map[key]Time // what has not fitted in a cell

	words     []string
	numbers   map[string]uint32 // of the words
	wordBytes int
}

func (t *table) bytes() int64 {
	const wordOverhead, largeBytes = 64, 160
	return int64(cap(t.cells)*int(unsafe.Sizeof(cell{})) + 4*len(t.slots) + t.wordBytes + wordOverhead*len(t.words) + largeBytes*len(t.large))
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

func (t *table) add(a *addend) {
	if 2*len(t.cells) >= len(t.slots) {
		t.grow()
	}
	k := key{a.Window, a.Tenant, t.word(string(a.dimensions)), t.word(a.name), a.kind}
	slot := t.slot(&k)
	if *slot == 0 {
		t.cells = append(t.cells, cell{key: k})
		*slot = int32(len(t.cells))
	}
	c := &t.cells[*slot-1]
	for i, sum := range a.sums {
		sum.Add(wide.OfInt(c.sums[i]))
		var fits bool
		if c.sums[i], fits = sum.Int64(); !fits {
			t.addLarge(k, i, sum)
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

func (t *table) clone() table {
	return table{slices.Clone(t.cells), slices.Clone(t.slots), maps.Clone(t.large), slices.Clone(t.words), maps.Clone(t.numbers), t.wordBytes}
}

// empty drops the cells. It keeps their memory for the next window, unless most of that went unused.
func (t *table) empty() {
	if 4*len(t.cells) < cap(t.cells) {
		*t = table{}
		return
	}
	clear(t.slots)
	*t = table{cells: t.cells[:0], slots: t.slots}
}

// drain returns a source of the table's entries. Nothing can be added to the table until it has been emptied.
func (t *table) drain() source {
	ranks := t.rankWords()
	slices.SortFunc(t.cells, func(a, b cell) int {
		if a.tenant != b.tenant || a.window != b.window {
			return a.account().compare(b.account())
		}
		return cmp.Compare(ranks[a.dimensions], ranks[b.dimensions])
	})
	rest := t.cells
	return func(e *entry) (bool, error) {
		if len(rest) == 0 {
			return false, nil
		}
		first := rest[0].key
		e.Account = first.account()
		e.reset(sets.Dimensions(t.words[first.dimensions]))
		for ; len(rest) > 0 && rest[0].account() == e.Account && rest[0].dimensions == first.dimensions; rest = rest[1:] {
			a := t.addendOf(&rest[0])
			a.addTo(&e.Line)
		}
		e.join()
		return true, nil
	}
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
		l.add(&Line{Time: a.sums})
		for name, amount := range sets.Sizes(a.name).All {
			l.Sizes = append(l.Sizes, Named{name, a.sums[0].Times(amount)})
		}
	}
}
