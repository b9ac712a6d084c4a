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

// dueColumns is a worker's memory for the events of one batch at their due times.
type dueColumns struct {
	event.Columns
	times []event.Time
	moves []event.Move
}

// atDueTimes returns a decoded batch's events as they are to be folded, and sets its Delays. The result is valid until the next call.
func (w *folder) atDueTimes(p *producer, batch *Batch) *event.Columns {
	c, latest := batch.Columns, batch.Cutoff
	if batch.Delays = nil; batch.Unbilled != nil {
		latest = max(latest, w.from)
	}
	if len(w.config.CloseAt) == 0 || latest == event.Unset || slices.Min(c.Times) >= latest {
		return c
	}
	d := &w.due
	d.times, d.moves = append(d.times[:0], c.Times...), d.moves[:0]
	moves := c.Moves
	for from := 0; from < c.Len(); {
		due, to := w.dueStretch(batch, from)
		count, _ := slices.BinarySearchFunc(moves, to, func(m event.Move, index int) int { return m.Index - index })
		if due == event.Unset {
			d.moves = append(d.moves, moves[:count]...)
		} else {
			late := d.delay(p.digest, batch.FirstSeq, from, to, moves[:count], due, w.config.windowOf(c.Times[from]))
			if n := len(batch.Delays); n == 0 || batch.Delays[n-1].Due != due {
				batch.Delays = append(batch.Delays, Delay{Due: due})
			}
			batch.Delays[len(batch.Delays)-1].Add(late)
		}
		from, moves = to, moves[count:]
	}
	d.Columns = *c
	d.Times, d.Moves = d.times, d.moves
	return &d.Columns
}

// dueStretch returns when the event at an index is due, or Unset if that is at its own time. The same holds for the events
// up to another index, which are all in one window.
func (w *folder) dueStretch(batch *Batch, from int) (due event.Time, to int) {
	t, end := batch.Times[from], batch.Len()
	earliest := w.config.windowOf(t)
	latest := earliest + w.config.Length
	if t < batch.Cutoff {
		latest = min(latest, batch.Cutoff)
	} else {
		earliest = max(earliest, batch.Cutoff)
	}
	due = w.config.CloseAt.Due(t, batch.Cutoff)
	if u := batch.Unbilled; u != nil && due < w.from && t >= u.From {
		before := batch.FirstSeq + event.Seq(from) - 1
		last := u.Seqs.Reach(before)
		if last > before {
			due = w.from
		} else {
			last = u.Seqs.Before(before)
		}
		end = from + int(min(last-before, event.Seq(end-from)))
	}
	for to = from + 1; to < end && earliest <= batch.Times[to] && batch.Times[to] < latest; to++ {
	}
	if due == t {
		return event.Unset, to
	}
	return due, to
}

// delay moves the events in [from, to), which are in the window at start and have the given moves so far.
func (d *dueColumns) delay(key event.DigestKey, first event.Seq, from, to int, moves []event.Move, due, start event.Time) Late {
	events := uint64(to - from)
	own, folded := event.Tally{Events: events}, event.Tally{Events: events, Moved: events}
	for i := from; i < to; i++ {
		t := d.times[i]
		move := event.Move{Index: i, Reported: t}
		if len(moves) > 0 && moves[0].Index == i {
			if !moves[0].ClockFault {
				move.Reported = min(t, moves[0].Reported)
			}
			if moves[0].Moved(t) {
				own.Moved++
			}
			move.Guessed, moves = moves[0].Guessed, moves[1:]
		}
		own.Digest += key.Term(first+event.Seq(i), t)
		folded.Digest += key.Term(first+event.Seq(i), due)
		d.times[i], d.moves = due, append(d.moves, move)
	}
	return Late{folded, map[event.Time]event.Tally{start: own}}
}
