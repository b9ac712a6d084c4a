package host

import (
	"fmt"

	"github.com/larchpoint/plimsoll/event"
)

// A tracker ends a run at the journal's last sign of life before a reboot. A change that it hears of afterwards can show
// that the run outlived that. It is then woken there and renewed up to the change, whose lease is taken back.
// The times of such a run go on by the earlier boot's clock, even past the room that joinBoots has left for them.

// outlived reports whether a change at that time is from after the reap that an outage has brought, or is about to.
func (l *lifecycles) outlived(s *tracked, t *task, at event.Time) bool {
	o := l.outageAt(at)
	return o.down > unknownDown && o.down < at && o.covers(at) && (at < s.woken || t.beyond > 0 && (s.run == nil || o.covers(s.run.last)))
}

// beforeLate returns what must be saved before a change that may have come late.
func (l *lifecycles) beforeLate(s *tracked, t *task, at event.Time, limit int) (steps []step) {
	if t.Step.stops() {
		if steps = l.voids(s, at, limit); len(steps) > 0 {
			return steps
		}
	}
	o, since := l.outageAt(at), s.since
	if t.Step.stops() && !o.covers(since) && s.turned != 0 { // a meter may have overtaken it since the boot
		since = s.turned
	}
	from, to := max(o.down, since, s.proven), at+t.beyond
	switch {
	case t.Step.takes() || !l.outlived(s, t, at) || from >= to || from <= l.clock.now.Add(-l.past.reach):
		return nil
	case s.resumed < from:
		return []step{l.ownBeforeBoot(s, event.Wake, from, "outlived", func() { s.resumed = from })}
	}
	for next := s.resumed.Add(l.interval()); next < to && len(steps) < limit; next = next.Add(l.interval()) {
		steps = append(steps, l.resumedRenew(s, next))
	}
	return steps
}

func (l *lifecycles) resumedRenew(s *tracked, at event.Time) step {
	return l.ownBeforeBoot(s, event.Renew, at, "renew", func() { s.resumed = at })
}

// proves reports whether such a change is the latest sign of life from before its outage.
func (l *lifecycles) proves(s *tracked, t *task, at event.Time) bool {
	return l.outlived(s, t, at) && at+t.beyond >= s.proven && (at >= s.since || !l.past.outage.covers(s.since))
}

// noteOutlived takes a change that is news to the journal, before it is applied.
func (l *lifecycles) noteOutlived(s *tracked, t *task, at event.Time) {
	if s.resumed = 0; l.proves(s, t, at) {
		s.proven = at + t.beyond
	}
}

// withoutOverrun takes back the lease of a new change, if that would run into the outage. It does so in the change's own append,
// and so by one clock, as nothing would tell the next tracker to. A reap would take the sandbox off the journal's list.
func (l *lifecycles) withoutOverrun(s *tracked, change step, at event.Time) step {
	t, size := change.task, s.size
	if t.Step.stops() || t.repeat || t.known || !l.proves(s, t, at) {
		return change
	} else if t.Step.sizes() {
		size = t.Size
	}
	void := l.ownBeforeBoot(s, event.Renew, at+t.beyond, "void "+t.id, nil)
	void.event.Values = terms(size, 0)
	change.event.Time, change.basis, change.void = void.event.Time, void.basis, &void.event
	return change
}

// provenMark tells apart the ids of what is saved for changes that have one steady time for lack of that room.
func (s *tracked) provenMark() string {
	if s.proven == 0 {
		return ""
	}
	return fmt.Sprint(" ", int64(s.proven))
}

// ownBeforeBoot is own, by the clock that dated the start of the outage.
func (l *lifecycles) ownBeforeBoot(s *tracked, kind event.Type, at event.Time, reason string, then func()) step {
	down, by := l.clock.date(l.past.outage.down)
	return l.ownDated(s, kind, at, down+at-l.past.outage.down, by, reason, s.size, then)
}
