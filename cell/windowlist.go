package cell

import "github.com/larchpoint/plimsoll/event"

// More reports whether another page may have windows that start before to. An Unset to is no limit.
func (w Windows) More(to event.Time) bool {
	return w.Next != event.Unset && (to == event.Unset || w.Next < to)
}

// FirstCursor returns the lowest FromCursor of this page, or that of earlier pages if it is lower and not zero.
func (w Windows) FirstCursor(earlier Cursor) Cursor {
	for _, m := range w.Windows {
		if earlier.IsZero() || m.FromCursor.Compare(earlier) < 0 {
			earlier = m.FromCursor
		}
	}
	return earlier
}
