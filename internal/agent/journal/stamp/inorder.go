package stamp

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// Shown is a time that the wall clock showed. The Uptime is optional, and was read together with the Time.
type Shown struct {
	Time   event.Time
	Uptime event.Uptime
}

// KeepInOrder gives an uptime to each reading that would otherwise be dated after the next reading.
func (s *Clocks) KeepInOrder(readings []Shown, at Reading) {
	ws := s.Walls
	var next showing
	for i := range slices.Backward(readings) {
		r := &readings[i]
		shown := ws.showingOf(*r, at, s.maxSkew)
		if r.Uptime.BootID == "" && shown.isAfter(next) {
			if shown = ws.showingBefore(r.Time, next); shown.found() {
				r.Uptime = shown.Uptime
			}
		}
		next = shown
	}
}

// showing is the moment at which the wall clock showed a time. The zero value is a moment that is not known.
type showing struct {
	event.Uptime
	wall int // the index of its stretch
}

func (s showing) found() bool { return s.BootID != "" }

// isAfter is false if either moment is not known.
func (s showing) isAfter(other showing) bool {
	switch {
	case !s.found() || !other.found():
		return false
	case s.BootID == other.BootID:
		return s.Elapsed > other.Elapsed+SameClock
	}
	return s.wall > other.wall
}

// showingOf dates a reading as an append would.
func (ws walls) showingOf(r Shown, at Reading, skew time.Duration) showing {
	w := ws.at(r.Uptime, r.Time)
	if r.Uptime.BootID == "" {
		w, _ = ws.showed(r.Time, at, skew)
	}
	for i := range ws {
		if w == &ws[i] {
			return ws.showingIn(i, r.Time)
		}
	}
	return showing{}
}

func (ws walls) showingIn(i int, t event.Time) showing {
	return showing{event.Uptime{BootID: ws[i].BootID, Elapsed: t.Sub(ws[i].Offset.At(0))}, i}
}

// showingBefore returns the last moment up to another at which the wall clock showed a time.
func (ws walls) showingBefore(t event.Time, next showing) showing {
	for i, w := range slices.Backward(ws[:next.wall+1]) {
		shown := ws.showingIn(i, t)
		watched := shown.Elapsed >= w.From && (shown.Elapsed <= w.To || i == next.wall)
		if watched && !shown.isAfter(next) {
			return shown
		}
	}
	return showing{}
}
