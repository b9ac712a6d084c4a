package journal

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// List is RunningAt for a daemon. It first looks at the clocks, so that it has a break that has only just ended.
func (j *Journal) List(now clock.Now) Running {
	j.NoteAlive(now)
	r := j.RunningAt(now)
	for i := range r.Sandboxes {
		s := &r.Sandboxes[i]
		s.Former = !s.Tracked && j.byEarlierTracker(s)
		s.Tracked = s.Tracked || s.Former
		s.LastChange = j.sandboxes.LastChange(s.Name)
		s.Began = j.sandboxes.Began(s.Name)
	}
	return r
}

// RunningAt is Running, with what a daemon needs to count the time since: the journal's own time, and
// the bounds of the last reboot.
func (j *Journal) RunningAt(now clock.Now) Running {
	r, v := j.Running(), &j.sandboxes.vitals
	at := j.read(now)
	r.Time, r.Down, r.Unchecked, r.MaxLateMS = at.time, j.sandboxes.Down().Time, at.blind, j.opt.maxLate().Milliseconds()
	r.ClockWasWrong = j.spells.Walls.wrongSince(at.time.Add(-j.opt.maxLate()))
	r.Recalled = j.ids.RecalledUpTo() != event.Unset
	r.LastSaved = Saved{Epoch: j.state.Epoch, Seq: j.Saved().Seq}
	r.Behind, r.LastEvent = j.mayBeBehind(), j.sandboxes.lastEvent
	if at.blind {
		r.Clock = Clock{j.opt.BootID, clock.OffsetOf(at.time, at.boot)}
	}
	r.Boot, r.Breaks, r.Level = j.spells.Boots.Present(), j.spells.breaks(), j.Level()
	for i, s := range r.Sandboxes {
		r.Sandboxes[i].Breaks = j.spells.countBreaks(r.Breaks, j.sandboxes.datingOf(&s), at)
		if at.blind && s.Ended == event.Unset { // the clock may have stepped since
			d := j.sandboxes.datingOf(&s)
			if d.Via == event.Unset {
				d = j.dateOwnTime(s.Time, at)
			}
			r.Sandboxes[i].Time = min(j.byPresentClock(d, at), at.time)
		}
	}
	r.Overtaken, r.Earlier = j.overtaken(at), j.earlierOutages()
	offset := cmp.Or(v.Least, clock.OffsetOf(r.Time, now.Boot))
	if r.Up = max(offset.At(0), 1); r.Down != event.Unset && r.Up <= r.Down { // as in a container, whose boot-time clock is its host's
		if r.Up = offset.At(v.Opened); !at.blind {
			r.Up = max(r.Up, r.Down)
		}
	}
	return r
}

// Outage bounds a reboot: the machine was up until Down, and again from Up.
type Outage struct {
	Down event.Time `json:"down"`
	Up   event.Time `json:"up"`
}

// earlierOutages lists those before the last, oldest first. Each is between two boots' walls. It leaves out any that
// an unchecked clock has put out of order, and all before that.
func (j *Journal) earlierOutages() (all []Outage) {
	walls, downs, until := j.spells.Walls, j.sandboxes.downs, j.sandboxes.Down().Time
	for i := len(walls) - 1; i > 0 && len(downs) > 0; i-- {
		before, after := &walls[i-1], &walls[i]
		if before.BootID == after.BootID {
			continue
		}
		o := Outage{j.spells.resolve(downs[len(downs)-1]).Time, after.Kept.At(0)}
		if downs = downs[:len(downs)-1]; after.BootID == j.opt.BootID {
			continue
		} else if o.Up <= o.Down { // as in a container
			o.Up = after.Kept.At(after.Seen)
		}
		if o.Down.Sub(before.Kept.At(before.To)).Abs() > j.opt.MaxSkew || o.Up <= o.Down || o.Up > until {
			break
		}
		all, until = append(all, o), o.Down
	}
	slices.Reverse(all)
	return all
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

// datingOf says which clock gave a listed time.
func (s *sandboxes) datingOf(listed *Sandbox) dating {
	return dating{callerClock: callerClock{Via: s.SpellOf(listed.Name)}, given: listed.Time}
}

// wrongSince reports whether the wall clock has been found wrong since a true time, or has gone back while it was unchecked.
func (ws walls) wrongSince(since event.Time) bool {
	for i, w := range ws {
		wentBack := i > 0 && w.Offset.At(w.Seen) < ws[i-1].Offset.At(ws[i-1].To).Add(-sameClock)
		if wentBack && (w.Unchecked || ws[i-1].Unchecked) || !w.Unchecked && !w.right() && w.Kept.At(w.To) >= since {
			return true
		}
	}
	return false
}
