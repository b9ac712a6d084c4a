package fold

import (
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// An event that lands behind its cell's cutoff is folded as if the cell had moved it: it gets the time at which it is
// due, and keeps its place. So the rules need nothing else for it, and it leads to ordinary adjustments.

// CloseAt has each change of the way that windows close, in order. Before the first, they close at the watermark.
type CloseAt []cell.CloseAtChange

// Last returns the latest change that has taken effect by a time, or the zero value. One that only takes back another has none.
func (changes CloseAt) Last(t event.Time) (last cell.CloseAtChange) {
	for _, change := range changes {
		if change.From <= t && change.Cutoff != last.Cutoff {
			last = change
		}
	}
	return last
}

// Next returns the change that has all windows from a time on close in one way. It has a new round if it takes back any of these.
func (changes CloseAt) Next(from event.Time, cutoff bool) (next cell.CloseAtChange, takesBack bool) {
	next = cell.CloseAtChange{From: from, Cutoff: cutoff}
	if n := len(changes); n > 0 {
		if next.Round, takesBack = changes[n-1].Round, from <= changes[n-1].From; takesBack {
			next.Round++
		}
	}
	return next, takesBack
}

// CutsIn reports whether a window that overlaps [from, to) closes at the cutoff.
func (changes CloseAt) CutsIn(from, to event.Time) bool {
	return from < to && (changes.Last(from).Cutoff || slices.ContainsFunc(changes, func(c cell.CloseAtChange) bool { return c.Cutoff && from < c.From && c.From < to }))
}

// Due returns when an event is due, given its time and the cutoff that stood when it landed. A window that closes at
// the watermark waits for every earlier event, so nothing is put off beyond its start. Due never falls as either argument rises.
func (changes CloseAt) Due(t, cutoff event.Time) event.Time {
	if t >= cutoff || !changes.Last(t).Cutoff {
		return t
	}
	for _, change := range changes {
		if change.From > t && !change.Cutoff {
			return min(cutoff, change.From)
		}
	}
	return cutoff
}

// Unbilled says which events of a batch that a recovered cell has landed again were in no closed window. Those that would be due in
// such a window are due where the Folder begins instead.
type Unbilled struct {
	Seqs runs.Ranges
	From event.Time // an event with an earlier time is not among them, whatever its seq
}

// Late counts some events that were folded at a later time than their own. A digest covers times, so it counts them twice.
type Late struct {
	Folded   event.Tally                `json:"folded"`    // at the times when they were due
	ByWindow map[event.Time]event.Tally `json:"by_window"` // at their own times, by the starts of those windows
}

// Add counts some more.
func (l *Late) Add(more Late) {
	l.Folded.Add(more.Folded)
	for start, tally := range more.ByWindow {
		l.addOwn(start, tally)
	}
}

func (l *Late) addOwn(start event.Time, tally event.Tally) {
	if l.ByWindow == nil {
		l.ByWindow = map[event.Time]event.Tally{}
	}
	tally.Add(l.ByWindow[start])
	l.ByWindow[start] = tally
}

// Own returns the events whose own times are in the window at start, given all that were folded in that window.
func (l Late) Own(start event.Time, folded event.Tally) event.Tally {
	own := without(folded, l.Folded)
	own.Add(l.ByWindow[start])
	return own
}

// Earlier returns the events whose own times are in a window before the one at start.
func (l Late) Earlier(start event.Time) (earlier event.Tally) {
	for window, tally := range l.ByWindow {
		if window < start {
			earlier.Add(tally)
		}
	}
	return earlier
}

func without(all, some event.Tally) event.Tally {
	return event.Tally{Events: all.Events - some.Events, Moved: all.Moved - some.Moved, Digest: all.Digest - some.Digest}
}

// Delay is those of a batch's events that were folded at one later time.
type Delay struct {
	Due event.Time
	Late
}

// CutNow ends the latest grain, unless that is of no use. No cell has shown a time beyond shown.
func (f *Folder) CutNow(shown event.Time) (cut bool) {
	at := max(shown, f.sealed) + 1
	start, end := f.GrainAt(at)
	if cut = at > start && at <= f.slicer.low+furthestCut && end-at >= shortestRest; cut {
		f.slicer.cuts = append(f.slicer.cuts, at)
		f.uncutFrom, f.uncut = at, 0
	}
	return cut
}
