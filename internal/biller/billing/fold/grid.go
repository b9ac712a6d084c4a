package fold

import (
	"cmp"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// Grid cuts each window into grains, of which slices are made. They have one length but for the last
// few, which shrink toward the window's end. A slice costs little for a sandbox with no event in it,
// so the close is then left with the events of about a second.
type Grid struct {
	Length event.Time   // of a window
	grain  event.Time   // the longest; it divides length
	tail   []event.Time // how long before a window's end each of the short grains begins, falling
}

// NewGrid returns the grid for a window. Slices last from shortest to longest, by default from a second to five minutes.
func NewGrid(window, longestSlice, shortestSlice time.Duration) Grid {
	g := Grid{Length: event.Time(window.Microseconds())}
	longest := event.Time(cmp.Or(longestSlice, 5*time.Minute).Microseconds())
	shortest := event.Time(cmp.Or(shortestSlice, time.Second).Microseconds())
	parts := (g.Length + longest - 1) / longest
	for g.Length%parts != 0 {
		parts++
	}
	g.grain = g.Length / parts
	// Each slice has a fifth of its own length to be billed in, and the first a twelfth: 25, 5 and 1 s of an hour.
	first := g.grain / 12
	if g.grain >= 100*shortest {
		first = max(first, 25*shortest) // which leaves time to write a checkpoint; see IsEve
	}
	for left := first; left >= shortest; left /= 5 {
		g.tail = append(g.tail, left)
	}
	return g
}

// GrainAt returns the grain that has t.
func (g *Grid) GrainAt(t event.Time) (start, end event.Time) {
	start = t.Window(g.grain.Sub(0))
	end = start + g.grain
	if len(g.tail) == 0 || end%g.Length != 0 {
		return start, end
	}
	for _, left := range g.tail {
		if t < end-left {
			return start, end - left
		}
		start = end - left
	}
	return start, end
}

// Grain is the length of the longest grain.
func (g *Grid) Grain() time.Duration { return g.grain.Sub(0) }

// NearsEnd reports whether a slice that begins at t has so little of its window left that other
// work should wait for the close.
func (g *Grid) NearsEnd(t event.Time) bool {
	const lastGrains = 2
	return len(g.tail) > 0 && g.Length-t%g.Length <= g.tail[max(len(g.tail)-lastGrains, 0)]
}

// windowOf returns the start of the window that has t.
func (g *Grid) windowOf(t event.Time) event.Time { return t.Window(g.Length.Sub(0)) }

// IsEve reports whether t is the last start of a grain at which other work need not wait for the close.
// That is 25 s before the end of a window of 100 s or more, and the start of a shorter one of 12 s or more.
func (g *Grid) IsEve(t event.Time) bool {
	start, end := g.GrainAt(t)
	return t == start && !g.NearsEnd(t) && g.NearsEnd(end)
}

// A transcript can begin only where a leg does. Legs are counted back from a window's end. The last begins where IsEve holds,
// or else with the last grain. So a window of under 100 s is one leg, and a longer one has legs of 25 s.

// MostLegs is how many legs of a window its transcript may have.
const MostLegs = 4

func (g *Grid) legLength() event.Time {
	const lastGrains = 3
	if len(g.tail) >= lastGrains {
		return g.tail[len(g.tail)-lastGrains]
	}
	return g.grain
}

// LastLegs returns where so many legs begin that end the window which has t. That is not before the window does.
func (g *Grid) LastLegs(t event.Time, legs int) event.Time {
	return g.windowOf(t) + max(g.Length-event.Time(legs)*g.legLength(), 0)
}

// LegAt returns the leg that has t.
func (g *Grid) LegAt(t event.Time) (start, end event.Time) {
	later := int((g.windowOf(t) + g.Length - 1 - t) / g.legLength())
	return g.LastLegs(t, later+1), g.LastLegs(t, later)
}
