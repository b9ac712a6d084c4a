package journal

import (
	"cmp"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// RunningAt is Running, with what a daemon needs to count the time since: the journal's own time, and
// the bounds of the last reboot.
func (j *Journal) RunningAt(now clock.Now) Running {
	r, v := j.Running(), &j.sandboxes.vitals
	at := j.read(now)
	r.Time, r.Down, r.Unchecked, r.MaxLateMS = at.time, j.sandboxes.Down().Time, at.blind, j.opt.maxLate().Milliseconds()
	r.Behind, r.LastEvent = j.mayBeBehind(), j.sandboxes.lastEvent
	if at.blind {
		r.Clock = Clock{j.opt.BootID, clock.OffsetOf(at.time, at.boot)}
	}
	for i, s := range r.Sandboxes {
		if at.blind && s.Ended == event.Unset { // the clock may have stepped since
			d := dating{callerClock: callerClock{Via: j.sandboxes.SpellOf(s.Name)}, given: s.Time}
			if d.Via == event.Unset {
				d = j.dateOwnTime(s.Time, at)
			}
			r.Sandboxes[i].Time = min(j.byPresentClock(d, at), at.time)
		}
	}
	r.Overtaken = j.overtaken(at)
	offset := cmp.Or(v.Least, clock.OffsetOf(r.Time, now.Boot))
	if r.Up = max(offset.At(0), 1); r.Down != event.Unset && r.Up <= r.Down { // as in a container, whose boot-time clock is its host's
		if r.Up = offset.At(v.Opened); !at.blind {
			r.Up = max(r.Up, r.Down)
		}
	}
	return r
}

// overtaken puts the times that are of this boot on its present clock.
func (j *Journal) overtaken(at reading) []running.Overtaken {
	list := j.sandboxes.Overtaken()
	for i := 0; at.blind && i < len(list); i++ {
		o := &list[i]
		d := dating{callerClock: callerClock{Via: j.sandboxes.SpellOf(o.Name)}, given: o.Time}
		if o.BeforeBoot = !j.spells.ofThisBoot(d, at); !o.BeforeBoot {
			by := j.byPresentClock(d, at) - o.Time
			o.Since, o.Time = max(o.Since+by, 1), o.Time+by
		}
	}
	return list
}
