package journal

import (
	"cmp"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// List is RunningAt for a daemon. It first looks at the clocks, so that it has a break that has only just ended.
func (j *Journal) List(now clock.Now) Running {
	j.NoteAlive(now)
	r := j.RunningAt(now)
	for i := range r.Sandboxes {
		s := &r.Sandboxes[i]
		s.LastChange = j.sandboxes.LastChange(s.Name)
		s.Began = j.sandboxes.Began(s.Name)
	}
	return r
}

// RunningAt is Running, with what a daemon needs to count the time since: the journal's own time, and
// the bounds of the last reboot.
func (j *Journal) RunningAt(now clock.Now) Running {
	r, at := j.Running(), j.ReadClocks(now)
	r.Time, r.Down, r.Unchecked, r.MaxLateMS = at.Time, j.sandboxes.Down().Time, at.Blind, j.opt.maxLate().Milliseconds()
	r.ClockWasWrong = j.clocks.Walls.WrongSince(at.Time.Add(-j.opt.maxLate()))
	r.Recalled = j.ids.RecalledUpTo() != event.Unset
	r.LastSaved = dedupe.Saved{Epoch: j.state.Epoch, Seq: j.Saved().Seq}
	r.Behind, r.LastEvent = j.mayBeBehind(), j.sandboxes.LastEvent
	if at.Blind {
		r.Clock = j.clocks.NameClock(at)
	}
	r.Boot, r.Breaks, r.Level = j.clocks.Boots.Present(), j.clocks.Breaks(), j.Level()
	for i, s := range r.Sandboxes {
		r.Sandboxes[i].Breaks = j.clocks.CountBreaks(r.Breaks, j.sandboxes.DatingOf(&s), at)
		if at.Blind && s.Ended == event.Unset { // the clock may have stepped since
			d := j.sandboxes.DatingOf(&s)
			if d.Via == event.Unset {
				d = j.clocks.DateOwnTime(s.Time, at)
			}
			r.Sandboxes[i].Time = min(j.clocks.ByPresentClock(d, at), at.Time)
		}
	}
	r.Overtaken, r.Earlier = j.overtaken(at), j.clocks.EarlierOutages(j.sandboxes.Downs, r.Down)
	r.Up = j.upSince(at, now)
	return r
}

// upSince is Running.Up.
func (j *Journal) upSince(at stamp.Reading, now clock.Now) event.Time {
	v, down := &j.sandboxes.Vitals, j.sandboxes.Down().Time
	offset := cmp.Or(v.Least, clock.OffsetOf(at.Time, now.Boot))
	if up := max(offset.At(0), 1); up > down {
		return up
	}
	// As in a container, whose boot-time clock is its host's.
	if at.Blind {
		return offset.At(v.Opened)
	}
	return max(offset.At(v.Opened), down)
}

// overtaken puts the times that are of this boot on its present clock.
func (j *Journal) overtaken(at stamp.Reading) []running.Overtaken {
	list := j.sandboxes.Overtaken()
	for i := 0; at.Blind && i < len(list); i++ {
		o := &list[i]
		d := stamp.Dating{CallerClock: stamp.CallerClock{Via: j.sandboxes.SpellOf(o.Name)}, Given: o.Time}
		if o.BeforeBoot = !j.clocks.OfThisBoot(d, at); !o.BeforeBoot {
			by := j.clocks.ByPresentClock(d, at) - o.Time
			o.Since, o.Time = max(o.Since+by, 1), o.Time+by
		}
	}
	return list
}
