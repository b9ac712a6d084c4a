package host

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// outage is a time in which nothing ran. With no up, the journal does not say when it ended.
type outage struct{ down, up event.Time }

// unknownDown begins an outage from before the journal.
const unknownDown event.Time = 1

// covers reports whether a time is from before the machine came back.
func (o outage) covers(at event.Time) bool { return o.down != 0 && (at <= o.down || at < o.up) }

// takeUp is the state of a sandbox while its history is given to the journal. That has most of it
// already, so no time is made up from the history's times alone: renews go on from the listed event, or
// from a change that is new.
type takeUp struct {
	// What the history says so far.
	runs    bool
	size    Size
	since   event.Time // its last change
	savedBy event.Time // the latest time to which one was moved
	resized event.Time // its last that gave a size
	tooOld  bool       // the journal refuses its last for its age

	state running.State // what the journal said of it, if it was not listed
	ended bool          // and that the outage had ended it

	listed   bool   // the run is the one that the journal listed
	outage   outage // the one that the run has yet to meet
	stamps   bool   // the journal dates the run's stop at that outage
	restored bool   // the run was ended at an outage, and no other has begun
}

// takeUp returns what is to be saved next of a sandbox's history. With nothing, it has ended.
func (l *lifecycles) takeUp(s *tracked, limit int) []step {
	for {
		steps := l.replay(s, limit)
		if !l.past.behind || len(steps) == 0 || steps[0].task != nil || steps[0].event.Type != event.Reap {
			return steps
		}
		steps[0].done(Saved{}, nil) // the run may have gone on after the copy was made, and this reap would take that back
	}
}

func (l *lifecycles) replay(s *tracked, limit int) []step {
	u := s.takeUp
	for len(s.tasks) > 0 {
		t := s.tasks[0]
		switch p := t.replay; {
		case t.needsRun() && !u.runs: // it was refused when it was recorded
			l.finish(s, errNotRunning(t))
			continue
		case p.TooOld && t.Step.stops() && !p.passed && s.run != nil && p.when > s.run.last && (u.outage.down == 0 || u.outage.covers(p.when)):
			return []step{l.gone(s, p.when)} // that is never too old
		case p.Known || p.TooOld:
			l.recall(s, t)
			l.finish(s, nil)
			continue
		case !p.passed:
			l.takeLater(s, p.Found)
			p.Later = nil
			if steps := l.closeGap(s, t, limit); len(steps) > 0 {
				return steps
			}
		}
		next := step{event: t.eventOf(u.size, l.leaseAt(s, t.replay.when)), at: t.replay.earliest, task: t, done: func(saved Saved, err error) { l.replayed(s, t, saved, err) }}
		if dated, by := l.clock.date(t.replay.when); by.byJournal && (t.replay.Time != t.at || t.replay.redated) {
			next.event.Time, next.basis = dated, by // an append might read its time another way
		}
		if !t.replay.passed && (t.Step.takes() || !u.restored) && !l.mayBeSaved(s, t) {
			next = l.withoutOverrun(s, next, min(t.replay.when, l.clock.now))
		}
		return []step{next}
	}
	return l.endTakeUp(s, limit)
}

// replayed takes the journal's answer to a change of the history.
func (l *lifecycles) replayed(s *tracked, t *task, saved Saved, err error) {
	u, at := s.takeUp, min(t.replay.when, l.clock.now)
	otherLease := cell.CodeOf(err) == cell.IDConflict
	if otherLease {
		saved, err = Saved{Duplicate: true}, nil
	}
	if err == nil && !saved.Duplicate && (s.run != nil || u.runs) && l.mayBeSaved(s, t) {
		t.replay.isNew = true // so what should have gone before it is saved, and it is given again
		return
	}
	defer l.finish(s, err)
	// After a lookup, a duplicate is from an append that failed, or that was under way when the last daemon died.
	if err != nil || t.replay.passed || saved.Duplicate && !l.past.lookedUp && !t.replay.isNew {
		l.recall(s, t)
		return
	}
	if u.note(t, at); u.restored && !t.Step.takes() {
		return
	}
	if s.run == nil {
		// An earlier tracker may have taken it across some outages, and its repairs will show that.
		reached := max(at, s.woken)
		if !u.outage.covers(reached) || u.outage == l.past.outage {
			u.outage = l.outageAt(reached)
		}
		l.beginAt(u, reached)
	}
	u.listed = u.listed && !t.Step.stops()
	if l.apply(s, t, at); otherLease && s.run != nil {
		s.run.step = minLease / 3
	}
}

// beginAt notes that a run begins which is not the listed one.
func (l *lifecycles) beginAt(u *takeUp, at event.Time) {
	u.listed, u.stamps, u.restored = false, false, false
	if !u.outage.covers(at) {
		u.outage = l.outageAt(at)
	}
	if !u.outage.covers(at) {
		u.outage = outage{}
	}
}

// note takes a change of the history.
func (u *takeUp) note(t *task, at event.Time) {
	u.runs, u.since, u.tooOld = !t.Step.stops(), max(u.since, at), t.replay.TooOld
	if t.Step.sizes() {
		u.size, u.resized = t.Size, at
	}
}

// recall takes a change of the history that has no say in what the journal takes to be running.
func (l *lifecycles) recall(s *tracked, t *task) {
	u, at := s.takeUp, t.replay.when
	u.note(t, at)
	if s.since = max(s.since, min(at, l.clock.now)); t.Step.takes() || t.Step.stops() {
		s.turned = max(s.turned, min(at, l.clock.now))
	}
	if u.since, u.savedBy = min(u.since, l.clock.now), min(max(u.savedBy, t.replay.savedBy), l.clock.now); !u.listed || t.Step.stops() {
		return
	}
	if t.Step == Meter && s.lease != 0 { // a lookup has given the times around it, so they are no guess
		return
	}
	if grid := &s.sized[0]; grid.step != 0 && at <= grid.last && (at > grid.first || (grid.last-at)%grid.step == 0) {
		grid.first = grid.last - (grid.last-at)/grid.step*grid.step // its renews have followed this change
	}
}

// catchUp brings a sandbox into line with the changes that were recalled, for what happened next. It returns any repairs.
func (l *lifecycles) catchUp(s *tracked, next event.Time, limit int) []step {
	u := s.takeUp
	switch {
	case !u.runs || u.restored:
	case s.run != nil && s.size != u.size: // as when a crash came between a late resize and its repairs
		s.size, s.stale = u.size, min(u.resized, s.run.last-1)
		return l.repairs(s, limit)
	case s.run != nil:
	case l.isDropped(u):
		last, latest := l.past.dropped.last, l.past.renewed
		if u.ended {
			last, latest = min(last, u.outage.down), 0
		}
		s.run, s.size = l.newRun(max(u.since, last)), u.size
		s.run.step = l.past.dropped.step
		l.beginAt(u, max(u.since, latest))
	case u.outage.covers(u.since) && !u.outage.covers(next) && (u.outage.down != unknownDown || u.outage.covers(u.savedBy)): // an earlier tracker ended it, or its lease has
		u.restored = true
	case u.tooOld && u.state == running.Stopped && l.past.lastEvent > u.since.Add(l.lease):
		// A tracker has run since that time without knowing of it, so a slow clock gave it, and nothing says when.
		return l.restore(s, min(next, l.began))
	default: // the journal is a new one, or has lost its list
		if u.since = max(u.since, u.savedBy); u.tooOld { // the last tracker, perhaps of the journal that this is a copy of, had renewed it that far
			u.since = max(u.since, l.past.renewed)
		}
		s.run, s.size = l.newRun(u.since), u.size
		l.beginAt(u, u.since)
	}
	return nil
}

// isDropped reports whether the journal has a run of a sandbox that it does not list. If it cannot tell, a sandbox that may
// not have been woken since an outage is taken not to have been, as that charges less.
func (l *lifecycles) isDropped(u *takeUp) bool {
	mayBeAsleep := u.outage.covers(u.since) && l.past.renewed != 0 && !u.outage.covers(l.past.renewed)
	return l.past.dropped != nil && (u.state == running.Live || u.state == running.Unknown && !mayBeAsleep)
}

// mayBeSaved reports whether only an append can show that a change is new. A stop that no take follows would have ended the listed run.
func (l *lifecycles) mayBeSaved(s *tracked, t *task) bool {
	switch {
	case l.past.lookedUp || t.replay.isNew:
		return false
	case s.run == nil:
		return !s.takeUp.restored
	}
	return t.replay.earliest <= s.run.last && (!t.Step.stops() || t.replay.retaken)
}

// closeGap returns what must be saved before a new change of the history.
func (l *lifecycles) closeGap(s *tracked, t *task, limit int) []step {
	if l.mayBeSaved(s, t) {
		return nil
	}
	if steps := l.catchUp(s, t.replay.earliest, limit); len(steps) > 0 {
		return steps
	}
	u, r, at := s.takeUp, s.run, t.replay.earliest
	switch {
	case u.restored && u.outage.up != 0 && !u.outage.covers(at) && t.needsRun():
		return l.restore(s, at)
	case r == nil:
		return nil
	case at <= r.last:
	case u.outage.down != 0 && !u.outage.covers(at) && (u.outage.up != 0 || !t.Step.stops()):
		return l.endAtOutage(s, limit)
	case t.Step == Start || t.Step.takes() && !u.runs:
		if u.runs = false; u.listed && u.outage.down != 0 && at > u.outage.down { // an image's journal can correct a stop of that time
			return l.endAtOutage(s, limit)
		}
		return []step{l.gone(s, r.last)}
	case l.past.unchecked && u.listed && u.runs && u.outage.down != 0 && max(r.last, u.outage.down).Add(maxPrompt) < u.since && u.since <= at:
		return l.endSlowBoot(s, limit)
	}
	if steps := l.renews(s, at, limit); len(steps) > 0 {
		return steps
	}
	return l.beforeLate(s, t, t.replay.when, limit)
}

// endAtOutage ends a run when its machine went down.
func (l *lifecycles) endAtOutage(s *tracked, limit int) []step {
	u := s.takeUp
	if steps := l.renews(s, u.outage.down, limit); len(steps) > 0 && u.runs {
		return steps
	}
	stop := l.gone(s, max(s.run.last, u.outage.down))
	if u.stamps && s.run.last <= u.outage.down {
		stop.event.Time = event.Unset // the journal may yet correct that time
	}
	stop.done = func(Saved, error) { s.run, u.listed, u.restored = nil, false, true }
	return []step{stop}
}

// endSlowBoot ends a listed run that seems older than a saved change. A later boot's slow clock dated it, so renews from
// there would begin before the sandbox did. They go on from that change instead, as for one that is not listed.
func (l *lifecycles) endSlowBoot(s *tracked, limit int) []step {
	steps := l.endAtOutage(s, limit)
	if steps[0].event.Type == event.Reap {
		steps[0].done = func(Saved, error) { s.run, s.takeUp.listed = nil, false }
	}
	return steps
}

// restore begins a run that has come through an outage.
func (l *lifecycles) restore(s *tracked, at event.Time) []step {
	u := s.takeUp
	return []step{l.wake(s, at, u.size, func() {
		s.run, s.size = l.newRun(at), u.size
		s.sized.add(at)
		l.beginAt(u, at)
	})}
}

// endTakeUp returns what is left to save once the journal has a sandbox's whole history.
func (l *lifecycles) endTakeUp(s *tracked, limit int) []step {
	if steps := l.catchUp(s, l.clock.now, limit); len(steps) > 0 {
		return steps
	}
	switch u, r := s.takeUp, s.run; {
	case r != nil && u.outage.down != 0:
		return l.endAtOutage(s, limit)
	case r != nil && !u.runs:
		return []step{l.gone(s, r.last)}
	case r == nil && u.runs:
		return l.restore(s, min(max(l.began, u.outage.up, u.since), l.clock.now))
	case r != nil:
		r.seen = l.began
	}
	s.takeUp = nil
	return nil
}
