package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Package cell says what the cutoff is. The leader chooses it, and the ledger holds it to these rules:
//
//  1. It never falls, and a new life keeps the survivor's. So no window that the log has cut is cut again.
//  2. It rises only to the cell clock, and only while the frontier may.
//  3. Every event is counted in the cut of the window in which it is due.

// cutoff is the ledger's part for the cutoff.
type cutoff struct {
	at   event.Time  // Unset unless it is above the watermark
	late event.Tally // the events of earlier windows that are due in the cutoff's
	// landedBehind says that the entry which has yet to be closed has events of a producer whose bound was below at.
	landedBehind bool
}

func (c cutoff) lateWire() *wire.Window {
	if c.late.Events == 0 {
		return nil
	}
	return Window{Tally: c.late}.Wire()
}

// Cutoff is a time before which no event will ever be due.
func (l *Ledger) Cutoff() event.Time { return max(l.cutoff.at, l.watermark) }

// CutoffLimit is the highest cutoff that the next entry may have, if it gives the clock. It is Unset while the cutoff may not rise by itself.
func (l *Ledger) CutoffLimit(clock event.Time, window time.Duration) event.Time {
	if l.level < cell.CutoffLevel || !l.FrontierMayRise() {
		return event.Unset
	}
	return min(max(l.clock, clock), l.Cutoff().Window(window).Add(entry.MostCuts*window))
}

// MayResend reports whether the next events of p may be ones that an earlier life of the cell had. Until a recovery is confirmed,
// the watermark that it was given may yet be raised.
func (l *Ledger) MayResend(p *Producer) bool {
	return l.unconfirmed || p.Bound < event.Time(l.life.GetPublished())
}

// checkCutoff refuses an entry's cutoff if that breaks the rules. An Unset one asks for no change.
func (l *Ledger) checkCutoff(e *wire.Entry, window time.Duration) error {
	to := event.Time(e.Cutoff)
	if to != event.Unset && to != l.cutoff.at && (to < l.Cutoff() || to > l.CutoffLimit(event.Time(e.CellClock), window)) {
		return fmt.Errorf("the cutoff cannot go from %d to %d", l.Cutoff(), to)
	}
	return nil
}

// cut takes the cutoff of an entry, and writes the results into it. The watermark has moved, and has yet to seal any window.
func (l *Ledger) cut(e *wire.Entry, window time.Duration) {
	c := &l.cutoff
	e.CutoffBefore, e.Late, c.landedBehind = int64(c.at), c.landedBehind, false
	from := max(c.at, event.Time(e.WatermarkBefore)).Window(window)
	c.late.Add(lateIn(e, window))
	if c.at = max(c.at, event.Time(e.Cutoff)); c.at <= l.watermark {
		c.at = event.Unset
	}
	e.Cutoff = int64(c.at)
	to := l.Cutoff().Window(window)
	if to == from || to <= l.watermark && c.late.Events == 0 {
		return
	}
	landed, _ := l.Unsealed(from, to, len(l.open))
	e.Cuts = &wire.Cuts{Landed: landed, Late: c.lateWire(), Passed: l.passed(to), Losses: l.lossesIn(from, to)}
	slices.SortFunc(e.Cuts.Passed, func(a, b *wire.Passed) int { return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Epoch, b.Epoch)) })
	c.late = event.Tally{}
}

// lateIn counts an entry's events that are due in a later window than their own.
func lateIn(e *wire.Entry, window time.Duration) (late event.Tally) {
	for _, w := range e.Added {
		if event.Time(w.Start) < event.Time(e.CutoffBefore).Window(window) {
			late.Add(entry.Tally(w))
		}
	}
	return late
}

// Passes reports whether the cutoff has gone on without p.
func (l *Ledger) Passes(p *Producer) bool { return p.Bound < l.cutoff.at }

// CountPassed counts the producers for which Passes is true.
func (l *Ledger) CountPassed() int { return len(l.passed(l.cutoff.at)) }

// passed lists the producers whose bounds are before a time, in no order.
func (l *Ledger) passed(end event.Time) (passed []*wire.Passed) {
	if end <= l.watermark {
		return nil
	}
	for _, p := range l.Minimum() {
		if p.Bound < end {
			passed = append(passed, &wire.Passed{Host: p.Host, Epoch: uint32(p.Epoch), Bound: int64(p.Bound), LandedSeq: uint64(p.Seq)})
		}
	}
	return passed
}
