package journal

import (
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Going on around damage cannot be undone: the events after it land first, and under other seqs. So events
// that the device refuses give their reader an error, and count as damaged only once they have gone unread
// for readPatience. The wait costs no finality, as damage holds the watermark too.

// refusals is the events that are under suspicion. Without one, a refusal is damage at once.
type refusals struct{ all []*suspicion }

// suspicion begins with a refused record. It covers the events from there on that were saved by then, so
// that many bad sectors share one wait, and lets go of each that is read.
type suspicion struct {
	epoch  event.Epoch
	events runs.Ranges
	patience
	met       bool // by a read, since the last look at the clock
	confirmed bool
}

// newRefusals takes the events that earlier epochs have left behind, which have had their wait.
func newRefusals(left owed) *refusals {
	f := new(refusals)
	for epoch, events := range left {
		f.confirm(epoch, events)
	}
	return f
}

func (f *refusals) confirm(epoch event.Epoch, events runs.Ranges) {
	if f != nil {
		f.all = append(f.all, &suspicion{epoch: epoch, events: events, confirmed: true})
	}
}

// judge takes a record that cannot be read, and the device's refusal, if any. It returns nil if that is damage.
func (f *refusals) judge(s *segment, r *record, refusal error) error {
	if f == nil || refusal == nil {
		return nil
	}
	doubt := runs.Between(r.first-1, r.last())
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
	return fmt.Errorf("events %d to %d cannot be read, and count as damaged if that lasts for %v: %w", r.first, r.last(), readPatience, refusal)
}

// clear takes a record that has been read.
func (f *refusals) clear(s *segment, r *record) {
	if f == nil {
		return
	}
	for _, p := range f.all {
		if p.epoch == s.epoch && p.events.Before(r.first-1) < r.last() {
			p.events = p.events.Without(runs.Between(r.first-1, r.last()))
		}
	}
}

// RetryReads times the refusals that reads have met, and has the next reads ask the device again.
func (j *Journal) RetryReads(now clock.Now) {
	j.refusals.all = slices.DeleteFunc(j.refusals.all, func(p *suspicion) bool {
		if p.epoch == j.state.Epoch {
			p.events = p.events.Through(j.Saved().Seq)
		}
		if p.met {
			p.met, p.confirmed = false, p.spent(now.Boot)
		}
		return len(p.events) == 0 || !p.confirmed && now.Boot-p.last > readPatience
	})
	for _, s := range j.segments {
		if (s.refusal != nil || s.loan != nil) && slices.ContainsFunc(s.index, func(r record) bool { return r.is(flagHole) }) {
			s.index = nil
		}
	}
}
