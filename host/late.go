package host

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// A change that happened before the tracker began may have been dated by a clock that it never saw, and overtaken by
// events that it never made. The journal knows both, so it is asked when the change's turn comes.

// isEarlier reports whether no clock has shown a time since the tracker began.
func (l *lifecycles) isEarlier(given event.Time) bool {
	at, _ := l.clock.locate(given, 0)
	return at < l.began || at > l.clock.now.Add(clockSlack)
}

// lateQuestions returns an event to look up for each of the first sandboxes that wait for that.
func (l *lifecycles) lateQuestions(limit int) (events []event.Event) {
	for _, s := range l.asking[:min(limit, len(l.asking))] {
		events = append(events, s.tasks[0].eventOf(s.size, l.lease))
	}
	return events
}

// told takes the answers to so many of those, which were asked after that time. With none, the changes are taken at their word.
func (l *lifecycles) told(questions int, found []Found, asked event.Time) {
	for i, s := range l.asking[:questions] {
		t := s.tasks[0]
		s.unsure, t.asks = false, false
		l.turn(s.Name)
		if i >= len(found) {
			continue
		}
		f := found[i]
		t.known, t.dated = f.Known, f.Clock == Clock{}
		l.rebase(f, asked)
		if at := l.steadyOf(f.Time, f.BeforeBoot); f.Time.Sub(t.at).Abs() > clockSlack || l.past.unchecked {
			t.located = min(at, l.clock.now)
			if first := l.clock.eras[0]; l.clock.joined() && at == first.until {
				t.beyond = max(f.Time-first.offset-at, 0)
			}
		}
		if !f.Known {
			l.takeLater(s, f)
		}
	}
	l.asking = l.asking[questions:]
}

// rebase dates the time before the tracker by the journal's present clock, if it has been checked or has stepped.
func (l *lifecycles) rebase(f Found, asked event.Time) {
	e := &l.clock.eras[len(l.clock.eras)-1]
	if e.clock == f.Clock {
		return
	}
	if offset := l.clock.journalOffset(f.Now, asked); offset.Sub(e.offset).Abs() > clockSlack {
		e.offset = offset
	}
	e.clock = f.Clock
}

// joined reports whether the times from before the boot have an era of their own. See joinBoots.
func (l *timeline) joined() bool { return len(l.eras) > 1 }

// steadyOf takes a time that a lookup gave.
func (l *lifecycles) steadyOf(t event.Time, beforeBoot bool) event.Time {
	first, last := l.clock.eras[0], l.clock.eras[len(l.clock.eras)-1]
	if l.clock.joined() && (beforeBoot || last.clock == (Clock{}) && t-last.offset <= first.until) {
		return min(t-first.offset, first.until)
	}
	return t - last.offset
}

// takeLater takes the events that overtook a change before the tracker began, in place of its guess at them.
func (l *lifecycles) takeLater(s *tracked, f Found) {
	if f.Later == nil {
		return
	}
	var known, kept strides
	change, until, last := l.steadyOf(f.Time, f.BeforeBoot), l.clock.eras[len(l.clock.eras)-1].until, event.Time(0)
	for _, given := range f.Later.Strides {
		for at := given.First; at <= given.Last; at += max(event.Time(given.StepUS), 1) {
			if t := l.steadyOf(at, given.BeforeBoot); t <= until {
				known.add(t)
				last = t
			}
		}
	}
	if s.listed > change && !known.has(s.listed) { // it is a copy, and lists what its original saved
		until = change
	}
	for _, own := range s.sized {
		step := max(own.step, 1)
		if own.first <= change {
			kept = append(kept, stride{own.first, min(own.last, change-(change-own.first)%step), own.step})
		}
		if next := (&strides{own}).after(until, 1); len(next) > 0 {
			known = append(known, stride{next[0], own.last, own.step})
		}
	}
	s.sized, s.listed, s.lease = append(kept, known...), max(s.listed, last), max(s.lease, time.Duration(f.Later.LeaseMS)*time.Millisecond)
	if f.Later.Taken {
		s.woken = max(s.woken, last)
	}
}

// bridge is for a change from between a boot and the wake that a tracker then made. It has the renews that lead up to that wake said with the repairs.
// One from before the latest take is of an earlier run, and a sleep may lie between.
func (l *lifecycles) bridge(s *tracked, t *task, at event.Time) {
	next, o := s.sized.after(at, 1), l.outageAt(at)
	if at < s.turned || at >= s.woken || len(next) == 0 || next[0].Sub(at) <= l.leaseAt(s, at) || o.covers(at) && !t.Step.takes() {
		return
	}
	step := event.Time(l.interval().Microseconds())
	last := at + (next[0]-1-at)/step*step
	if o.covers(at) && next[0] > o.down { // an outage comes first, and the last lease must end with the boot
		last = o.down.Add(-l.leaseAt(s, at))
	}
	if last > at {
		s.sized, s.stale = append(s.sized, stride{last - (last-1-at)/step*step, last, step}), at
	}
}

// crossOutage ends a run whose take was recorded after the reboot that followed it, and begins it again.
func (l *lifecycles) crossOutage(s *tracked, limit int) []step {
	r := s.run
	if r == nil || !r.beforeOutage || !l.past.outage.covers(r.last) {
		return nil
	}
	o := l.outageAt(r.last)
	if r.ended {
		at := min(max(l.began, l.past.outage.up), l.clock.now)
		return []step{l.wake(s, at, s.size, func() { r.beforeOutage = false; l.extend(s, at) })}
	}
	if len(s.tasks) > 0 {
		if at, _ := l.locate(s, s.tasks[0]); o.covers(at) {
			return nil
		}
	}
	if steps := l.renews(s, o.down, limit); len(steps) > 0 {
		return steps
	}
	stop := l.gone(s, max(r.last, o.down))
	if s.proven > r.last {
		stop = l.ownBeforeBoot(s, event.Reap, s.proven, "gone", func() {})
	}
	stop.done = func(Saved, error) { r.ended = true }
	return []step{stop}
}
