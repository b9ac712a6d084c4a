package biller

import (
	"sync/atomic"
	"time"
)

// labour is what a leader tells a standby of its work.
type labour struct {
	billing   activity     // the closing stage bills or saves
	writing   activity     // a commit or a stream waits for the database
	rereading atomic.Int32 // how many of the closing stage's tasks wait for a cell
}

// activity is work that goes in steps. It is safe for concurrent use.
type activity struct {
	underway   atomic.Int32
	ended      atomic.Bool  // a step, since the last report
	advancedAt atomic.Int64 // in Unix nanoseconds
}

// begin notes a step, which lasts until end is called.
func (a *activity) begin() (end func()) {
	a.underway.Add(1)
	return func() {
		a.ended.Store(true)
		a.underway.Add(-1)
	}
}

// advance notes that a close has come nearer.
func (a *activity) advance() { a.advancedAt.Store(time.Now().UnixNano()) }

// report says whether there has been a step since the last report, and an advance within some time.
func (a *activity) report(within time.Duration) bool {
	return (a.ended.Swap(false) || a.underway.Load() > 0) && a.hasAdvanced(within)
}

func (a *activity) hasAdvanced(within time.Duration) bool {
	return time.Since(time.Unix(0, a.advancedAt.Load())) < within
}

// bill notes a step of the closing stage.
func (l *labour) bill() (end func()) {
	l.billing.advance()
	return l.billing.begin()
}

// reread notes that billing waits for a cell. Only each answer is work, as a standby may reach a cell that the leader cannot.
func (l *labour) reread() (end func()) {
	l.rereading.Add(1)
	return func() { l.rereading.Add(-1) }
}

// isClosing reports whether a finished bill, or a checkpoint that must come before any, is yet to be committed.
// It also reports whether that waits only for the database, and not for the closing stage.
func (w *writer) isClosing() (closing, onlyWrites bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.windows) > 0 || w.awaited, w.closing || w.awaited || w.awaitsSave()
}

// working is a vigil.Working. A close counts for however long it takes, provided that it keeps coming nearer.
// A rescue counts only while no close waits, or it would hide from a standby that the close is stuck.
func (w *writer) working() (working, closing bool) {
	l, patience := &w.labour, deferencesForWork*w.deference
	billing := l.billing.ended.Load() || l.rereading.Load() == 0
	billing = l.billing.report(patience) && billing
	closing, onlyWrites := w.isClosing()
	return l.writing.report(patience) && closing || billing && !onlyWrites || !closing && w.isRescuing(), closing
}
