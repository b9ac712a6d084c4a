package sets

import (
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
)

// Number stands for a set in a Table. The empty set is 0. Numbers are never stored in the database.
type Number uint32

// Table numbers sets. Daemons can make up any number of them, so Sweep frees those that are no longer used,
// and their numbers are given out again. The zero value is ready, and it is safe for concurrent use.
type Table struct {
	recent   [1024]atomic.Pointer[entry] // by hash, so that a common set is found without the lock
	byNumber atomic.Pointer[[]atomic.Pointer[entry]]
	bytes    atomic.Int64

	mu     sync.Mutex
	byText map[string]*entry
	last   Number // the highest that has been given out
	free   []Number
}

type entry struct {
	text   string
	number Number
	until  atomic.Int64 // the latest time of an event that has the set, or swept
}

const (
	swept = -1
	// entryBytes is the memory of a set, apart from its text.
	entryBytes = 96
)

// hold keeps an entry until the events up to a time are billed. It reports false if the entry has been swept.
func (e *entry) hold(until event.Time) bool {
	for {
		held := e.until.Load()
		if held == swept {
			return false
		}
		if held >= int64(until) || e.until.CompareAndSwap(held, int64(until)) {
			return true
		}
	}
}

// Number returns the number of a set, given its bytes. No Sweep frees the number until a later time than until has been billed.
func (t *Table) Number(text []byte, until event.Time) Number {
	if len(text) == 0 {
		return 0
	}
	slot := &t.recent[xxh3.Hash(text)%uint64(len(t.recent))]
	if e := slot.Load(); e != nil && e.text == string(text) && e.hold(until) {
		return e.number
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	e := t.byText[string(text)]
	if e == nil {
		e = t.add(string(text))
	}
	e.hold(until)
	slot.Store(e)
	return e.number
}

func (t *Table) add(text string) *entry {
	e := &entry{text: text}
	if n := len(t.free); n > 0 {
		e.number, t.free = t.free[n-1], t.free[:n-1]
	} else {
		t.last++
		e.number = t.last
	}
	if old := t.entries(); int(e.number) >= len(old) {
		grown := make([]atomic.Pointer[entry], 2*e.number)
		for i := range old {
			grown[i].Store(old[i].Load())
		}
		t.byNumber.Store(&grown)
	}
	if t.byText == nil {
		t.byText = map[string]*entry{}
	}
	t.entries()[e.number].Store(e)
	t.byText[text] = e
	t.bytes.Add(int64(entryBytes + len(text)))
	return e
}

func (t *Table) entries() []atomic.Pointer[entry] {
	if entries := t.byNumber.Load(); entries != nil {
		return *entries
	}
	return nil
}

// Text returns the bytes of the set with a number.
func (t *Table) Text(n Number) string {
	if n == 0 {
		return ""
	}
	return t.entries()[n].Load().text
}

// Len is how many sets the table has.
func (t *Table) Len() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.byText)
}

// Bytes is the memory of the table's sets.
func (t *Table) Bytes() int64 { return t.bytes.Load() }

// Sweep frees the sets that no event from billed on has, and that inUse does not pass to keep. Only callers
// of Number who give a time from billed on may overlap with it.
func (t *Table) Sweep(billed event.Time, inUse func(keep func(Number))) {
	kept := make([]bool, max(len(t.entries()), 1))
	inUse(func(n Number) { kept[n] = true })
	t.mu.Lock()
	defer t.mu.Unlock()
	for text, e := range t.byText {
		until := e.until.Load()
		if until >= int64(billed) || int(e.number) >= len(kept) || kept[e.number] || !e.until.CompareAndSwap(until, swept) {
			continue
		}
		delete(t.byText, text)
		t.entries()[e.number].Store(nil)
		t.free = append(t.free, e.number)
		t.bytes.Add(-int64(entryBytes + len(text)))
	}
}
