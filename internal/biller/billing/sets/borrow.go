package sets

import "sync/atomic"

// loans delays the reuse of swept numbers for as long as a copy of some sandboxes may have them.
type loans struct {
	recent  *atomic.Int32 // counts the borrowers that have come since the last sweep; nil if none has
	earlier *atomic.Int32 // likewise for those that came before it
	swept   []*entry      // by the last sweep, and not yet freed
}

// Borrow keeps every number valid until giveBack is called, even if a Sweep finds it unused.
func (t *Table) Borrow() (giveBack func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.loans.recent == nil {
		t.loans.recent = new(atomic.Int32)
	}
	borrowers := t.loans.recent
	borrowers.Add(1)
	return func() { borrowers.Add(-1) }
}

// freeSwept frees the sets of the last sweep, unless a borrower from before it is left. It reports whether it did.
func (t *Table) freeSwept() bool {
	if t.loans.earlier != nil && t.loans.earlier.Load() > 0 {
		return false
	}
	for _, e := range t.loans.swept {
		if e.data == nil {
			t.overflow.release(e.at)
		}
		t.entries()[e.number].Store(nil)
		t.free = append(t.free, e.number)
		t.bytes.Add(-int64(entryBytes + len(e.text())))
	}
	t.loans.swept = nil
	return true
}
