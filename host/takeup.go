package host

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// maxOvertaken is how far back a listed sandbox is taken to have been renewed, unless a saved change is in step
// with those renews. An unsaved resize that is older than that is more likely dated by a slow clock.
const maxOvertaken = 5 * time.Minute

// past is what the journal's list said of the host when the tracker started.
type past struct {
	outage  outage        // the last, if any
	lease   time.Duration // that of the last tracker
	dropped *run          // if the list is incomplete, how far those that it lacks had got at least
}

// outage is a time in which nothing ran. With no up, the journal does not say when it ended.
type outage struct{ down, up event.Time }

// covers reports whether a time is from before the machine came back.
func (o outage) covers(at event.Time) bool { return o.down != 0 && (at <= o.down || at < o.up) }

// takeUp is the state of a sandbox while its history is given to the journal. That has most of it
// already, so no time is made up from the history's times alone: renews go on from the listed event, or
// from a change that proves to be new.
type takeUp struct {
	// What the history says so far.
	runs     bool
	size     Size
	since    event.Time // its last change
	resized  event.Time // its last that gave a size
	recalled bool       // the journal had that last change already

	listed   bool       // the run is the one that the journal listed, or goes on with it
	outage   outage     // the one that ended the run, or that a run in the history may have met
	stamps   bool       // the journal dates the run's stop at that outage
	restored bool       // the run was ended at that outage, and no other has begun
	reaped   event.Time // the listed run was ended then, for a take that may prove to be its own
}

// reconcile queues what brings the journal's list into line with the history. The list was asked for after that time.
func (l *lifecycles) reconcile(list Running, asked event.Time, history []Change) {
	offset := l.clock.journalOffset(list.Time, asked)
	l.clock.setPast(offset, asked)
	steady := func(t event.Time) event.Time {
		if t == event.Unset {
			return 0
		}
		return t - offset
	}
	l.past.outage = outage{steady(list.Down), steady(list.Up)}
	for _, listed := range list.Sandboxes {
		s, lease := l.turn(listed.Name), time.Duration(listed.LeaseMS)*time.Millisecond
		s.size, s.run = Size{listed.VCPUMilli, listed.MemoryMiB}, l.newRun(steady(listed.Time))
		s.takeUp = &takeUp{size: s.size, listed: true}
		s.sized.add(s.run.last)
		if step := (lease / 3).Truncate(time.Microsecond); lease >= minLease {
			l.past.lease, s.run.step = lease, min(s.run.step, step)
			s.sized[0].first, s.sized[0].step = s.run.last.Add(-maxOvertaken.Truncate(step)), event.Time(step.Microseconds())
		}
		if ended := steady(listed.Ended); ended != 0 {
			s.takeUp.outage, s.takeUp.stamps = outage{ended, l.past.outage.up}, true
			if ended < l.past.outage.down { // there has been more than one reboot since
				s.takeUp.outage.up = ended
			}
		}
		if list.Incomplete && (l.past.dropped == nil || s.run.last.Add(-s.run.step) > l.past.dropped.last) {
			l.past.dropped = &run{last: s.run.last.Add(-s.run.step), step: s.run.step}
		}
	}
	for _, c := range history {
		s, t := l.turn(c.Name), &task{Change: c, at: event.TimeOf(c.At), replayed: true}
		if s.takeUp == nil {
			s.takeUp = &takeUp{outage: l.past.outage}
		}
		s.tasks = append(s.tasks, t)
	}
	for _, s := range l.ready { // by sandbox, so that each still remembers its own changes
		s.tasks = inOrder(s.tasks)
		s.takeUp.runs = s.run != nil && len(s.tasks) > 0 && !s.tasks[0].Step.takes() // the history begins within the listed run
		for _, t := range s.tasks {
			_ = l.given.identify(t) // it is sent as a repeat
		}
		earliest := event.MaxTime
		for _, t := range slices.Backward(s.tasks) {
			if t.earliest = min(earliest, t.at); !t.repeat {
				earliest = t.earliest
			}
		}
	}
}

// isKnownPast reports whether a meter of the history needs nothing saved before it, as things stand.
func (l *lifecycles) isKnownPast(s *tracked, t *task) bool {
	if t.Step != Meter || t.repeat || !t.replayed || s.takeUp.restored {
		return false
	}
	at, _ := l.locate(s, t.earliest)
	return s.run != nil && at <= s.run.last || s.run == nil && s.takeUp.recalled
}

// closeGap returns what must be saved before a change of the history, if the run did not last until then.
func (l *lifecycles) closeGap(s *tracked, t *task, at event.Time, limit int) []step {
	u, r := s.takeUp, s.run
	switch {
	case r == nil && u.reaped != 0 && u.recalled:
		return l.resume(s)
	case r == nil && u.restored && u.outage.up != 0 && u.runs && t.needsRun():
		return l.restore(s, at)
	case r == nil || at <= r.last:
		return nil
	case u.outage.down != 0 && !u.outage.covers(at) && (u.outage.up != 0 || !t.Step.stops()):
		return l.endAtOutage(s, limit)
	case t.Step == Start || t.Step.takes() && !u.runs:
		stop := l.gone(s, r.last)
		stop.done = func(Saved, error) {
			if s.run, u.recalled, u.stamps = nil, false, false; u.listed {
				u.listed, u.reaped = false, r.last
			}
		}
		return []step{stop}
	}
	return nil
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
	stop.done = func(Saved, error) { s.run, u.listed, u.stamps, u.restored = nil, false, false, true }
	return []step{stop}
}

// restore begins a run that has come through an outage.
func (l *lifecycles) restore(s *tracked, at event.Time) []step {
	u := s.takeUp
	return l.wake(s, at, u.size, func() { u.outage, u.restored, u.listed = outage{}, false, true })
}

// resume takes back the end of the listed run. The take that seemed to follow it was its own, by a fast clock.
func (l *lifecycles) resume(s *tracked) []step {
	u := s.takeUp
	return l.wake(s, u.reaped, s.size, func() { u.listed, u.reaped = true, 0 })
}

func (l *lifecycles) wake(s *tracked, at event.Time, size Size, then func()) []step {
	c := Change{Name: s.Name, Step: Wake, At: l.clock.date(at).Std()}
	return []step{{event: c.event(size, l.lease), done: func(Saved, error) {
		s.run, s.size = l.newRun(at), size
		s.sized.add(at)
		then()
	}}}
}

// note takes a change of the history.
func (u *takeUp) note(t *task, at event.Time, recalled bool) {
	u.runs, u.since, u.recalled = !t.Step.stops(), at, recalled
	if t.Step.sizes() {
		u.size, u.resized = t.Size, at
	}
}

// apply takes a change of the history that is news, and reports whether the sandbox's run follows it.
func (u *takeUp) apply(s *tracked, t *task, at event.Time) bool {
	if u.note(t, at, false); u.restored && !t.Step.takes() {
		return false
	}
	if s.size != u.size && s.run != nil {
		u.mendSize(s)
	}
	s.size = u.size
	if s.run == nil || t.Step.stops() {
		u.listed, u.stamps, u.reaped = false, false, 0
	}
	if s.run == nil && (u.restored || !u.outage.covers(at)) {
		u.outage, u.restored = outage{}, false
	}
	return true
}

// mendSize has a run's events repaired, as when a crash came between a late resize and its repairs.
func (u *takeUp) mendSize(s *tracked) { s.size, s.stale = u.size, min(u.resized, s.run.last-1) }

// recall takes a change of the history that the journal had already, or that it refuses for its age.
func (l *lifecycles) recall(s *tracked, t *task, at event.Time, saved Saved, refusal error) {
	u, r := s.takeUp, s.run
	if saved.Moved && r == nil {
		at = max(at, min(saved.Time-l.clock.spans[0].shown, l.clock.now))
	}
	u.note(t, at, true)
	switch {
	case t.Step.stops() && !u.listed && refusal == nil:
		s.run = nil
	case t.Step.stops():
	case u.listed:
		if grid := &s.sized[0]; grid.step != 0 && at <= grid.last && (at > grid.first || (grid.last-at)%grid.step == 0) {
			grid.first = grid.last - (grid.last-at)/grid.step*grid.step // its renews have followed this change
		}
	case r != nil:
		r.last, s.size = max(r.last, min(at, l.clock.now)), u.size
	case l.past.dropped != nil && !u.restored && u.reaped == 0:
		s.run, s.size = l.newRun(max(min(at, l.clock.now), l.past.dropped.last)), u.size
		if s.run.step = l.past.dropped.step; !u.outage.covers(s.run.last) {
			u.outage = outage{}
		}
	}
}

// endTakeUp returns what is left to save once the journal has a sandbox's whole history.
func (l *lifecycles) endTakeUp(s *tracked, limit int) []step {
	u, r := s.takeUp, s.run
	switch {
	case r != nil && u.runs && s.size != u.size:
		u.mendSize(s)
		return l.next(s, limit)
	case r != nil && u.outage.down != 0:
		return l.endAtOutage(s, limit)
	case r != nil && !u.runs:
		return []step{l.gone(s, r.last)}
	case r != nil || !u.runs:
	case u.reaped != 0:
		return l.resume(s)
	case u.restored || u.outage.covers(u.since):
		return l.restore(s, l.clock.now)
	default: // the journal is a new one, or has lost its list
		s.run, s.size = l.newRun(min(u.since, l.clock.now)), u.size
	}
	s.takeUp = nil
	return nil
}
