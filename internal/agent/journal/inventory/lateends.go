package inventory

import (
	"cmp"
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
)

// An unchecked clock cannot say whether an event is from after the last sign of life, or from before the boot. So what
// such an event makes of a stop with no time is decided again by the shift, which has true times: a sandbox ended with
// the first reboot after its last event. The spells keep the reboots for that, and a stop's record says that it gave no time.

// BlindSince is the last sign of life before this boot, for as long as none of the boot's times has been checked.
func (s *List) BlindSince() moment {
	if s.Vitals.Least != 0 || s.Vitals.BootID != s.bootID {
		return moment{}
	}
	return s.Down()
}

// LateEnds is what the shift has learned of the sandboxes that it has come by.
type LateEnds struct {
	outages []stamp.Outage // oldest first, in true times; an event before Up is not of the boot that followed
	last    map[running.Name]lastEvent
	fresh   map[running.Name]lastEvent // of the segment at hand, whose shift may fail and be tried again
}

type lastEvent struct {
	at      event.Time
	stopped bool
}

// NewLateEnds is for when every spell has its shift. It begins with the events up to after, which the shift leaves out.
func (s *List) NewLateEnds(after event.Seq) (LateEnds, error) {
	l := LateEnds{last: map[running.Name]lastEvent{}, fresh: map[running.Name]lastEvent{}}
	l.outages = s.clocks.PendingOutages()
	pending := func(r wal.Record) bool {
		p, _ := s.clocks.ClockOf(r.BlindFrom)
		return p != nil && len(l.outages) > 0
	}
	defer l.Keep()
	return l, s.history.Replay(s.history.At(0), s.history.At(after), pending, func(_ place, r *wal.Record, c *event.Columns) error {
		p, by := s.clocks.Shifting(r)
		for _, e := range c.All() {
			if p != nil && !by.Undated {
				p.Apply(r, e, by, event.Unset, s.maxSkew)
			}
			l.Note(e)
		}
		return nil
	})
}

// Note takes an event at its true time. It may take one twice.
func (l *LateEnds) Note(e *event.Event) {
	if len(l.outages) == 0 || !e.Type.IsLifecycle() {
		return
	}
	last, at, stops := l.lastOf(running.NameOf(e)), retime.Billed(e), running.Stops(e.Type)
	if stops || at >= last.at {
		l.fresh[running.OwnName(e)] = lastEvent{max(at, last.at), stops}
	}
}

func (l *LateEnds) lastOf(name running.Name) lastEvent { return cmp.Or(l.fresh[name], l.last[name]) }

// Begin precedes the first event of a segment, and forgets any failed try of that segment.
func (l *LateEnds) Begin() { clear(l.fresh) }

// Keep follows the last event of a segment.
func (l *LateEnds) Keep() {
	maps.Copy(l.last, l.fresh)
	clear(l.fresh)
}

// end corrects the time at which a sandbox was taken to have ended, if it has not stopped and its events are all from before some boot.
func (l *LateEnds) end(name running.Name, taken event.Time) event.Time {
	last := l.lastOf(name)
	i := slices.IndexFunc(l.outages, func(o stamp.Outage) bool { return last.at < o.Up })
	if last.at == event.Unset || last.stopped || i < 0 {
		return taken
	}
	if taken >= l.outages[i].Up {
		taken = l.outages[i].Down
	}
	return max(taken, last.at)
}

// Redate takes a stop that gave no time, once it has been shifted.
func (l *LateEnds) Redate(e *event.Event, least event.Time) {
	if ended := l.end(running.NameOf(e), retime.Billed(e)); ended != retime.Billed(e) {
		retime.Unlift(e)
		retime.Move(e, ended, true)
		e.ClockFault = e.Moved() // even if the floor had already put it there
		retime.TryLift(e, least)
	}
}

// EndOutlived does the same for the sandboxes that have had no stop, once the list has true times.
func (s *List) EndOutlived(l *LateEnds) {
	for name, last := range l.last {
		if last.stopped {
			continue
		}
		taken := cmp.Or(s.Ended(name).Time, event.MaxTime)
		if ended := l.end(name, taken); ended != taken {
			s.EndAt(name, ended)
			s.filed = place{}
		}
	}
}

// FinishShift must come before the spells are marked as done. It reports whether the file has the corrected times.
func (s *List) FinishShift() (filed bool) {
	s.redateDeaths()
	for _, p := range s.clocks.List {
		if p.BootID == s.bootID {
			s.noteOffset(p.Offset + *p.Shift)
		}
	}
	if s.Down() != (moment{}) { // without the spells, a start could not tell all that is from before the reboot
		_ = s.Save(s.history.End()) // Tend tries again
	}
	return s.filed != place{}
}
