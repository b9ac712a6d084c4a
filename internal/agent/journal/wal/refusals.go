package wal

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// Going on around damage cannot be undone: the events after it land first, and under other seqs. So events
// that the device refuses give their reader an error, and count as damaged only once they have gone unread
// for badsector.Wait. The wait costs no finality, as damage holds the watermark too.

// refusals lists the events that the device has refused lately. If it is nil, a refusal is damage at once.
type refusals struct{ all []*suspicion }

// suspicion begins with a refused record. It covers that record and all later events that had been saved by then, so
// that many bad sectors share one wait. An event leaves it by being read.
type suspicion struct {
	epoch  event.Epoch
	events runs.Ranges
	badsector.Patience
	met       bool // by a read, since the last look at the clock
	confirmed bool
}

// WaitForRefusedReads makes reads that the device refuses fail for a while before they count as damage. The owed events
// have had their wait already. Until this call, as during a start, a refusal is damage at once.
func (l *Log) WaitForRefusedReads() {
	l.refusals = new(refusals)
	for epoch, events := range l.owed {
		l.refusals.confirm(epoch, events)
	}
}

// RetryReads times the refusals that reads have met, and has the next reads ask the device again. now is the boot-time clock.
func (l *Log) RetryReads(now time.Duration) {
	l.refusals.all = slices.DeleteFunc(l.refusals.all, func(p *suspicion) bool {
		if p.epoch == l.Epoch() {
			p.events = p.events.Through(l.Saved().Seq)
		}
		if p.met {
			p.met, p.confirmed = false, p.Spent(now)
		}
		return len(p.events) == 0 || !p.confirmed && p.Lapsed(now)
	})
	for _, s := range l.segments {
		if (s.refusal != nil || s.loan != nil) && slices.ContainsFunc(s.index, func(r Record) bool { return r.IsHole() }) {
			s.index = nil
		}
	}
}

// confirm makes any refusal of some events count as damage, with no further wait.
func (f *refusals) confirm(epoch event.Epoch, events runs.Ranges) {
	if f != nil {
		f.all = append(f.all, &suspicion{epoch: epoch, events: events, confirmed: true})
	}
}

// judge takes a record that cannot be read, and the device's refusal, if any. It returns nil if the record counts as
// damaged, and an error if the wait is not over.
func (f *refusals) judge(s *Segment, r *Record, refusal error) error {
	if f == nil || refusal == nil {
		return nil
	}
	doubt := runs.Between(r.First-1, r.Last())
	for _, p := range f.all {
		if p.epoch == s.epoch && p.confirmed {
			doubt = doubt.Without(p.events)
		}
	}
	if len(doubt) == 0 {
		return nil
	}
	fresh := doubt
	for _, p := range f.all {
		if p.epoch == s.epoch && len(doubt.Within(p.events)) > 0 {
			p.met, fresh = true, fresh.Without(p.events)
		}
	}
	if len(fresh) > 0 {
		f.all = append(f.all, &suspicion{epoch: s.epoch, events: runs.Between(fresh[0].After, runs.End), met: true})
	}
	return fmt.Errorf("events %d to %d cannot be read, and count as damaged if that lasts for %v: %w", r.First, r.Last(), badsector.Wait, refusal)
}

// clear takes a record that has been read, and ends the suspicion of its events.
func (f *refusals) clear(s *Segment, r *Record) {
	if f == nil {
		return
	}
	for _, p := range f.all {
		if p.epoch == s.epoch && p.events.Before(r.First-1) < r.Last() {
			p.events = p.events.Without(runs.Between(r.First-1, r.Last()))
		}
	}
}
