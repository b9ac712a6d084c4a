package biller

import (
	"sync/atomic"
	"time"
)

// labour is what a leader tells a standby of its work. It is safe for concurrent use.
type labour struct {
	billing    atomic.Bool  // whether the closing stage is billing or saving
	rereading  atomic.Int32 // how many of its tasks wait for a cell meanwhile
	billed     atomic.Bool  // whether it has done some of that since the last report
	advancedAt atomic.Int64 // when a close last came nearer, in Unix nanoseconds
}

// advance notes that a close has come nearer.
func (l *labour) advance() { l.advancedAt.Store(time.Now().UnixNano()) }

// bill notes that the closing stage is busy, until done is called.
func (l *labour) bill() (done func()) {
	was := l.billing.Swap(true)
	return func() {
		l.billing.Store(was)
		l.billed.Store(true)
		l.advance()
	}
}

// reread notes that billing waits for a cell, until done is called. That is no work, as a standby may reach a cell that the leader cannot.
func (l *labour) reread() (done func()) {
	l.rereading.Add(1)
	return func() { l.rereading.Add(-1) }
}

// isClosing reports whether a finished bill, or a checkpoint that must come before any, is yet to be committed.
func (w *writer) isClosing() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.windows) > 0 || w.awaited
}

// working is a vigil.Working. A close counts for however long it takes, provided that it keeps coming nearer.
func (w *writer) working() (working, closing bool) {
	closing = w.isClosing()
	l := &w.labour
	if closing {
		working = time.Since(time.Unix(0, l.advancedAt.Load())) < deferencesForWork*w.deference
	} else {
		working = l.billed.Swap(false) || l.billing.Load() && l.rereading.Load() == 0
	}
	return working, closing
}
