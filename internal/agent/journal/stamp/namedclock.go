package stamp

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Clock names an unchecked clock as it was when a list was given. Once that clock has stepped back, a time alone
// does not say whether it was read before the step, or counted back from after it. The zero value is none.
type Clock struct {
	bootID string
	offset clock.Offset
}

// String is empty for the zero value.
func (c Clock) String() string {
	if c == (Clock{}) {
		return ""
	}
	return fmt.Sprintf("%d.%s", c.offset, c.bootID)
}

// MarshalText implements encoding.TextMarshaler.
func (c Clock) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Clock) UnmarshalText(text []byte) error {
	number, bootID, found := strings.Cut(string(text), ".")
	offset, err := strconv.ParseInt(number, 10, 64)
	if !found || err != nil || offset > int64(event.MaxTime) || offset < -int64(event.MaxTime) {
		return cell.Errorf(cell.Invalid, `"clock" %.80q is not one that a list of sandboxes gave`, text)
	}
	*c = Clock{bootID, clock.Offset(offset)}
	return nil
}

// dateByClock takes a time that was counted by a named clock, whatever the wall clock showed then or has done since.
// That clock says nothing of a time from before its boot.
func (s *Clocks) dateByClock(t event.Time, by Clock, at Reading) Dating {
	for _, last := range slices.Backward(s.Walls) {
		if last.BootID == by.bootID && t >= by.offset.At(0) {
			return s.dateByWall(t, &wall{BootID: by.bootID, Offset: by.offset, Kept: by.offset, Unchecked: true, To: last.To}, at)
		}
	}
	return s.DateOwnTime(t, at)
}

// NameClock returns the name of the clock that gave a reading.
func (s *Clocks) NameClock(at Reading) Clock {
	return Clock{s.bootID, clock.OffsetOf(at.Time, at.Boot)}
}
