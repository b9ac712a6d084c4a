package host

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// A sandbox keeps the times of its events from a while before its latest change on, within these numbers of strides.
const minStrides, maxStrides = 64, 4096

// renews returns those that a running sandbox lacks, up to a time at which it is known to have run.
// They fall at fixed steps after its last event, so a later process makes the same ones.
func (l *lifecycles) renews(s *tracked, through event.Time, limit int) (steps []step) {
	oldest := l.clock.now.Add(min(s.run.step, l.past.reach/10) - l.past.reach) // with time for its append
	at := max(s.run.last.Add(s.run.step), oldest)
	for ; at <= through && len(steps) < limit; at = at.Add(l.interval()) {
		steps = append(steps, l.renew(s, at))
	}
	return steps
}

func (l *lifecycles) renew(s *tracked, at event.Time) step {
	renew := l.own(s, event.Renew, at, "renew", s.size, func() { l.extend(s, at) })
	renew.renews = s.run
	return renew
}

// own makes an event for which no change was given.
func (l *lifecycles) own(s *tracked, kind event.Type, at event.Time, reason string, size Size, then func()) step {
	dated, by := l.clock.date(at)
	return l.ownDated(s, kind, at, dated, by, reason, size, then)
}

func (l *lifecycles) ownDated(s *tracked, kind event.Type, at, dated event.Time, by basis, reason string, size Size, then func()) step {
	// A clock that has stepped back gives some times again, so the id says which clock it was.
	if by != (basis{byJournal: true}) {
		reason += l.past.clock.String()
	}
	if !by.byJournal && dated != at {
		reason += fmt.Sprint(" ", int64(dated-at))
	}
	e := newEvent(s.Name, kind, dated, reason)
	if kind != event.Reap {
		e.Values = terms(size, l.leaseAt(s, at))
	}
	if kind != event.Renew { // an image's original, or a change that is heard of late, may yet prove it wrong
		e.Labels = []event.Label{{Name: event.AssumedLabel, Text: "true"}}
	}
	return step{event: e, at: at, basis: by, done: func(_ Saved, err error) {
		l.clock.answered()
		if then(); cell.CodeOf(err) == cell.IDConflict && s.run != nil { // an earlier tracker saved it, under another lease
			s.run.step = minLease / 3
		}
	}}
}

// leaseAt is the lease of an event. One that goes among the last tracker's renews must reach the next of those.
func (l *lifecycles) leaseAt(s *tracked, at event.Time) time.Duration {
	if at < s.listed {
		return max(l.lease, l.past.lease, s.lease)
	}
	return l.lease
}

// extend takes an event of a run, with its size and lease.
func (l *lifecycles) extend(s *tracked, at event.Time) {
	r := s.run
	if at >= r.last {
		r.last, r.step = at, l.interval()
	}
	if r.dead != 0 && at >= max(r.dead, r.back) {
		r.dead = 0
	}
	s.sized.add(at)
	s.sized.trim(s.since.Add(-maxOvertaken))
}

// repairs says again, with the right size, each event that overtook a resize and would undo it.
// Those are the ones after stale.
func (l *lifecycles) repairs(s *tracked, limit int) (steps []step) {
	if s.stale == 0 {
		return nil
	}
	since, _ := l.clock.date(s.since) // two trackers can give different changes one steady time
	for _, at := range s.sized.after(s.stale, limit) {
		reason := fmt.Sprint("resized ", s.size.VCPUMilli, " ", s.size.MemoryMiB, " ", int64(l.clock.now), " ", int64(since), s.provenMark())
		steps = append(steps, l.own(s, event.Renew, at, reason, s.size, func() { l.repaired(s, at) }))
	}
	if len(steps) == 0 {
		s.stale = 0
	}
	return steps
}

// repaired takes a repair. The run's renews go on from the last, so they stay in step with those that were repaired.
func (l *lifecycles) repaired(s *tracked, at event.Time) {
	if s.stale = at; s.run != nil && at > s.run.last {
		s.run.last, s.run.step = at, l.interval()
	}
}

// voids says again, with no lease, each event that has overtaken a stop, or else the time between them would be charged.
// One alone is not, but a wake would stay listed. They go before the stop, so that a later tracker still finds the sandbox listed.
func (l *lifecycles) voids(s *tracked, stop event.Time, limit int) (steps []step) {
	if stop < cmp.Or(s.turned, s.since) || stop < l.clock.now.Add(-l.past.maxLate) { // it is of an earlier run, or will be refused
		return nil
	}
	times := s.sized.after(max(stop, s.voided), limit+1)
	if len(times) < 2 && s.voided <= stop && s.woken <= stop {
		return nil
	}
	dated, _ := l.clock.date(stop) // two trackers can give different stops one steady time
	for _, at := range times[:min(len(times), limit)] {
		void := l.own(s, event.Renew, at, fmt.Sprint("void ", int64(dated), s.provenMark()), s.size, func() { s.voided = at })
		void.event.Values = terms(s.size, 0)
		steps = append(steps, void)
	}
	return steps
}

// gone ends a run whose stop was never reported.
func (l *lifecycles) gone(s *tracked, at event.Time) step {
	if at < l.clock.now.Add(-l.past.reach) {
		return l.oldStop(s, at)
	}
	return l.reap(s, at)
}

func (l *lifecycles) reap(s *tracked, at event.Time) step {
	return l.own(s, event.Reap, at, "gone", Size{}, func() { s.run = nil })
}

// wake begins a run that has come through an outage, for all that the tracker knows.
func (l *lifecycles) wake(s *tracked, at event.Time, size Size, then func()) step {
	return l.own(s, event.Wake, at, string(Wake), size, func() { s.woken = at; then() })
}

// oldStop ends a run at a time that an append would refuse.
func (l *lifecycles) oldStop(s *tracked, at event.Time) step {
	stop := l.reap(s, at)
	switch {
	case stop.byJournal:
	case l.past.lookedUp: // if the two clocks differ, an early stop would cost more than a late one, which the lease bounds
		stop.event.Time, stop.byJournal = max(stop.event.Time, at+l.past.offset), true
	default: // the lease has long run out
		stop.event.Time = event.Unset
	}
	return stop
}

// stride is times at equal steps.
type stride struct{ first, last, step event.Time }

// strides is the latest of a series of times.
type strides []stride

func (all *strides) add(at event.Time) {
	if n := len(*all); n > 0 {
		if s := &(*all)[n-1]; at > s.last && (s.step == 0 || at-s.last == s.step) {
			s.step, s.last = at-s.last, at
			return
		}
	}
	*all = append(*all, stride{first: at, last: at})
}

// trim drops the strides that end first, which need not be those that were added first.
func (all *strides) trim(keepFrom event.Time) {
	for len(*all) > minStrides {
		first := slices.MinFunc(*all, func(a, b stride) int { return cmp.Compare(a.last, b.last) })
		if first.last >= keepFrom && len(*all) <= maxStrides {
			return
		}
		i := slices.Index(*all, first)
		*all = slices.Delete(*all, i, i+1)
	}
}

func (all *strides) has(t event.Time) bool { return slices.Contains(all.after(t-1, 1), t) }

// after returns the first few that are later than t, in order.
func (all *strides) after(t event.Time, limit int) (times []event.Time) {
	for _, s := range *all {
		step := max(s.step, 1)
		at := s.first
		if at <= t {
			at += ((t-at)/step + 1) * step
		}
		for n := 0; at <= s.last && n < limit; at, n = at+step, n+1 {
			times = append(times, at)
		}
	}
	slices.Sort(times)
	times = slices.Compact(times)
	return times[:min(limit, len(times))]
}
