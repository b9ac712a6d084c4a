package stamp

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// Outage bounds a reboot: the machine was up until Down, and again from Up.
type Outage struct {
	Down event.Time `json:"down"`
	Up   event.Time `json:"up"`
}

// EarlierOutages lists the outages before the last, which began at until, oldest first.
// Each is between two boots' walls. It leaves out any that
// an unchecked clock has put out of order, and all before that.
func (s *Clocks) EarlierOutages(downs []moment, until event.Time) (all []Outage) {
	walls := s.Walls
	for i := len(walls) - 1; i > 0 && len(downs) > 0; i-- {
		before, after := &walls[i-1], &walls[i]
		if before.BootID == after.BootID {
			continue
		}
		o := Outage{s.Resolve(downs[len(downs)-1]).Time, after.Kept.At(0)}
		if downs = downs[:len(downs)-1]; after.BootID == s.bootID {
			continue
		} else if o.Up <= o.Down { // as in a container
			o.Up = after.Kept.At(after.Seen)
		}
		if o.Down.Sub(before.Kept.At(before.To)).Abs() > s.maxSkew || o.Up <= o.Down || o.Up > until {
			break
		}
		all, until = append(all, o), o.Down
	}
	slices.Reverse(all)
	return all
}

// WrongSince reports whether the wall clock has been found wrong since a true time, or has gone back while it was unchecked.
func (ws walls) WrongSince(since event.Time) bool {
	for i, w := range ws {
		wentBack := i > 0 && w.Offset.At(w.Seen) < ws[i-1].Offset.At(ws[i-1].To).Add(-SameClock)
		if wentBack && (w.Unchecked || ws[i-1].Unchecked) || !w.Unchecked && !w.right() && w.Kept.At(w.To) >= since {
			return true
		}
	}
	return false
}

// PendingAfterReboot reports whether some pending spell began with a reboot.
func (s *Clocks) PendingAfterReboot() bool { return slices.ContainsFunc(s.List, Spell.followsReboot) }

// PendingOutages lists the reboots that pending spells began with, in true times. Every spell must have its shift.
func (s *Clocks) PendingOutages() (all []Outage) {
	var bootID string
	for _, p := range s.List {
		if p.followsReboot() && p.BootID != bootID {
			all = append(all, Outage{s.Resolve(p.Down).Time, (p.Offset + *p.Shift).At(-s.maxSkew)})
			bootID = p.BootID
		}
	}
	return all
}

// NameUndated takes what RecordOf gave for a stop with no time, and the name of its append's spell. If a shift may have to date
// the stop again, the result has a name that says so.
func (s *Clocks) NameUndated(by moment, ofAppend, present, floor event.Time) moment {
	p, clock := s.ClockOf(cmp.Or(by.Spell, ofAppend))
	// One that is dated by the list's true end is always in doubt. Any other is only if some caller's time is.
	byTrueEnd := by.Spell == SoundName || clock.Least != event.Unset
	if !byTrueEnd && !slices.ContainsFunc(s.Aliases, func(a alias) bool { return a.Doubt != ReadThere }) {
		return by
	}
	by.Time, by.Spell = cmp.Or(by.Time, present), undatedName
	if clock.Undated = true; p != nil {
		by.Spell = s.NameOf(clock, floor)
	}
	return by
}

func (s Spell) followsReboot() bool { return !s.Done && s.Down != moment{} }
