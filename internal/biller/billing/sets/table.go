package sets

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
)

// Number stands for a set in a Table. The empty set is 0. Numbers are never stored in the database.
type Number uint32

// Table numbers sets. Daemons can make up any number of them, so Sweep frees those that are no longer used,
// and their numbers are given out again. The zero value is ready, and it is safe for concurrent use.
type Table struct {
	// Once the table takes MaxBytes, the text of each further set goes to a file that Scratch makes, unless that is nil.
	MaxBytes int64
	Scratch  func() (memory.Scratch, error)

	recent   [1024]atomic.Pointer[entry] // by hash, so that a common set is found without the lock
	byNumber atomic.Pointer[[]atomic.Pointer[entry]]
	bytes    atomic.Int64

	mu       sync.Mutex
	byHash   []Number // open-addressed, and at most half full
	last     Number   // the highest that has been given out
	free     []Number
	overflow overflow
	loans    loans
}

// entry takes 32 bytes. With a string it would take 48, and there may be one for each sandbox.
type entry struct {
	data   *byte // of the text, or nil if the file has that
	at     extent
	hash   uint32
	number Number
	until  atomic.Int64 // the latest time of an event that has the set, or swept
}

// text returns "" if the file has it.
func (e *entry) text() string {
	if e.data == nil {
		return ""
	}
	return unsafe.String(e.data, e.at.length)
}

func hashOf(text []byte) uint32 { return uint32(xxh3.Hash(text)) }

const (
	swept = -1
	// entryBytes is the memory of a set, apart from its text.
	entryBytes = 56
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
	hash := hashOf(text)
	recent := &t.recent[hash%uint32(len(t.recent))]
	if e := recent.Load(); e != nil && e.text() == string(text) && e.hold(until) {
		return e.number
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if 2*t.len() >= len(t.byHash) {
		t.reindex()
	}
	slot := t.slot(hash, func(e *entry) bool { return e.hash == hash && t.textOf(e) == string(text) })
	if *slot == 0 {
		*slot = t.add(t.newEntry(text, hash))
	}
	e := t.entries()[*slot].Load()
	e.hold(until)
	recent.Store(e)
	return e.number
}

// slot returns the first slot for a hash that is empty, or whose entry matches.
func (t *Table) slot(hash uint32, matches func(*entry) bool) *Number {
	for i := uint64(hash); ; i++ {
		if slot := &t.byHash[i%uint64(len(t.byHash))]; *slot == 0 || matches(t.entries()[*slot].Load()) {
			return slot
		}
	}
}

// reindex keeps the old index if its size still suits. A second one would be a tenth of a full table's memory.
func (t *Table) reindex() {
	if size := 3*t.len() + 16; 2*t.len() < len(t.byHash) && len(t.byHash) <= 2*size {
		clear(t.byHash)
	} else {
		t.byHash = make([]Number, size)
	}
	for e := range t.all {
		*t.slot(e.hash, func(*entry) bool { return false }) = e.number
	}
}

func (t *Table) newEntry(text []byte, hash uint32) *entry {
	if t.Scratch != nil && t.Bytes() > t.MaxBytes {
		at, err := t.overflow.put(text, t.Scratch)
		if err == nil {
			return &entry{hash: hash, at: at}
		}
		t.overflow.fail(err)
	}
	return &entry{hash: hash, data: unsafe.StringData(string(text)), at: extent{length: uint32(len(text))}}
}

// add gives an entry its number.
func (t *Table) add(e *entry) Number {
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
	t.entries()[e.number].Store(e)
	t.bytes.Add(int64(entryBytes + len(e.text())))
	return e.number
}

func (t *Table) entries() []atomic.Pointer[entry] {
	if entries := t.byNumber.Load(); entries != nil {
		return *entries
	}
	return nil
}

func (t *Table) all(yield func(*entry) bool) {
	entries := t.entries()
	for i := range entries {
		if e := entries[i].Load(); e != nil && e.until.Load() != swept && !yield(e) {
			return
		}
	}
}

// Text returns the bytes of the set with a number. Nothing made from them may be committed unless Err is nil afterwards.
func (t *Table) Text(n Number) string {
	if n == 0 {
		return ""
	}
	return t.textOf(t.entries()[n].Load())
}

func (t *Table) textOf(e *entry) string {
	if e.data == nil {
		return t.overflow.get(e.at, e.hash)
	}
	return e.text()
}

// Err returns why the scratch file could not be written or read, if that has ever happened.
func (t *Table) Err() error {
	if err := t.overflow.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// Close closes the scratch file. The table cannot be used afterwards.
func (t *Table) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.overflow.file != nil {
		_ = t.overflow.file.Close() // nothing in it matters any more
	}
}

// Len is how many sets the table has.
func (t *Table) Len() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.len()
}

func (t *Table) len() int { return int(t.last) - len(t.free) - len(t.loans.swept) }

// Bytes is the memory of the table's sets.
func (t *Table) Bytes() int64 { return t.bytes.Load() }

// Sweep frees the sets that no event from billed on has, and that inUse does not pass to keep. Only borrowers,
// and callers of Number who give a time from billed on, may overlap with it.
func (t *Table) Sweep(billed event.Time, inUse func(keep func(Number))) {
	kept := make([]atomic.Bool, max(len(t.entries()), 1))
	inUse(func(n Number) {
		if !kept[n].Load() { // several cores may call it, and mostly for the same few
			kept[n].Store(true)
		}
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.freeSwept() {
		return
	}
	for e := range t.all {
		until := e.until.Load()
		if until >= int64(billed) || int(e.number) >= len(kept) || kept[e.number].Load() || !e.until.CompareAndSwap(until, swept) {
			continue
		}
		t.loans.swept = append(t.loans.swept, e)
	}
	t.loans.earlier, t.loans.recent = t.loans.recent, nil
	t.freeSwept()
	t.reindex()
}
