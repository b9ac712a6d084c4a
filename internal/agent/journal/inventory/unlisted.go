package inventory

import (
	"slices"

	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A start replays the events that the list of sandboxes does not show, and must tell as before which of their times
// are from before a reboot. The mark has what that takes, but it has little room, and trails the events. So the rest is
// kept with the spells, whose file can be written on a full disk, and is synced before any event that depends on it.

const (
	// MaxReboots limits those in the mark.
	MaxReboots = 4
	// An event is saved only while the mark has no more than this, which leaves room for those that follow it.
	keptReboots = MaxReboots - 2
)

// noteOffset takes that of a time of this boot which is known to be right.
func (s *List) noteOffset(o clock.Offset) {
	if v := &s.Vitals; v.Least == 0 || o < v.Least {
		if v.Least = o; s.Down() != (moment{}) {
			s.clocks.Unlisted.Boot = v.BootSpan()
			s.clocks.UnlistedChanged()
		}
	}
}

// noteStepBelow precedes noteOffset for a clock that has stepped back. The events so far keep the Least that they had.
func (s *List) noteStepBelow() {
	if s.overdue = true; s.Down() != (moment{}) {
		s.clocks.Unlisted.Lowered = append(s.clocks.Unlisted.Lowered, stamp.Lowering{Through: s.history.End(), Was: s.Vitals.BootSpan()})
	}
}

// resumeLeast takes a change that no mark has.
func (s *List) resumeLeast() {
	if b, v := s.clocks.Unlisted.Boot, &s.Vitals; b.ID == v.BootID && b.Least != 0 && (v.Least == 0 || b.Least < v.Least) {
		v.Least = b.Least
		s.clocks.UnlistedChanged() // it may not have been synced
	}
}

// addReboot keeps only the first and the last of those that no event parts. One ends the sandboxes, and the other began this boot.
func (s *List) addReboot(r stamp.Reboot) {
	all := slices.Clone(s.Vitals.Reboots) // a mark shares them
	if n := len(all); n >= 2 && all[n-2].After == r.After {
		all = all[:n-1]
	}
	if s.Vitals.Reboots = append(all, r); len(s.Vitals.Reboots) > MaxReboots && s.makeRoomForReboots() != nil {
		s.Vitals.Reboots = s.Vitals.Reboots[1:] // only an earlier release leaves so many
	}
}

// unlistedReboots returns all that the list may not show, oldest first. A crash can leave one in both files.
func (s *List) unlistedReboots() []stamp.Reboot {
	older := slices.DeleteFunc(slices.Clone(s.clocks.Unlisted.Reboots), func(r stamp.Reboot) bool {
		return slices.ContainsFunc(s.Vitals.Reboots, func(m stamp.Reboot) bool { return m.After == r.After && m.Ended == r.Ended })
	})
	return append(older, s.Vitals.Reboots...)
}

// makeRoomForReboots moves the mark's older ones to the spells.
func (s *List) makeRoomForReboots() error {
	if len(s.Vitals.Reboots) <= keptReboots {
		return nil
	}
	all, u := s.unlistedReboots(), &s.clocks.Unlisted
	was, older := u.Reboots, len(all)-keptReboots
	u.Reboots = all[:older:older]
	if err := s.clocks.Save(); err != nil {
		u.Reboots = was
		return err
	}
	s.Vitals.Reboots = all[older:]
	return nil
}

// SecureReplay must succeed before an event is saved.
func (s *List) SecureReplay() error {
	if err := s.makeRoomForReboots(); err != nil {
		return err
	}
	return s.clocks.SecureUnlisted()
}
