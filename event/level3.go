package event

import (
	"errors"
	"fmt"
	"slices"
)

// MaxTrackerBytes limits the length of a tracker's name.
const MaxTrackerBytes = 64

// CheckTracker refuses a tracker's name that could not be typed in a command or a path as it is. The default name is empty.
func CheckTracker(name string) error {
	if name != "" && (len(name) > MaxTrackerBytes || !isPlainName(name)) {
		return fmt.Errorf("tracker name %.80q must be up to %d letters, digits, '.', '-' or '_', starting with a letter or digit", name, MaxTrackerBytes)
	}
	return nil
}

// NeedsLevel3 reports whether e has a field that release 0.5 does not know. NeedsLevel2 is then true too.
func (e *Event) NeedsLevel3() bool { return e.Tracker != "" || e.Down != Unset }

// NeedsLevel3 reports whether the events with this shape need level 3.
func (s *Shape) NeedsLevel3() bool { return s.Tracker != "" || s.Down != Unset }

// NeedsLevel3 reports whether any of the events needs level 3. A shape that no event uses does not count.
func (c *Columns) NeedsLevel3() bool {
	for i := range c.Shapes {
		if c.Shapes[i].NeedsLevel3() {
			return slices.ContainsFunc(c.Refs, func(ref uint16) bool { return c.Shapes[ref].NeedsLevel3() })
		}
	}
	return false
}

// CheckLevel3Fields returns an error if the shape's Tracker or Down is not as a stored event has it.
func (s *Shape) CheckLevel3Fields() error {
	switch {
	case s.Tracker != "" && !s.Tracked:
		return errors.New(`"tracker" needs "boot", since only a tracker sends it`)
	case s.Down != Unset && !s.Down.Valid():
		return errors.New(`"down" is not a time`)
	}
	return CheckTracker(s.Tracker)
}
