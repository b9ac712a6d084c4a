package fold

import (
	"iter"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// dueTimes says when the events of the batch that is being folded are due. A backlog's are all due at once, so it keeps
// nothing for each event.
type dueTimes struct {
	stretches []stretch // none if every event is due at its own time

	moved event.Columns // see asMoved
	times []event.Time
	moves []event.Move
}

// stretch is consecutive events that are due at one later time, or else each at its own.
type stretch struct {
	from, to int
	moves    []event.Move // that the cell has made of them
	due      event.Time   // Unset for their own times
	folded   event.Tally  // at that time
}

// findDueTimes fills w.due for a decoded batch, and sets the batch's Delays and Highest.
func (w *folder) findDueTimes(p *producer, batch *Batch) {
	c, d, latest := batch.Columns, &w.due, batch.Cutoff
	if batch.Delays, d.stretches = nil, d.stretches[:0]; batch.Unbilled != nil {
		latest = max(latest, w.from)
	}
	if len(w.config.CloseAt) == 0 || !slices.ContainsFunc(c.Times, func(t event.Time) bool { return t < latest }) {
		batch.Highest = slices.Max(c.Times)
		return
	}
	batch.Highest = event.Unset
	for from := 0; from < c.Len(); {
		due, to := w.dueStretch(batch, from)
		if n := len(d.stretches); n == 0 || d.stretches[n-1].due != due {
			d.stretches = append(d.stretches, stretch{from: from, due: due})
		}
		s := &d.stretches[len(d.stretches)-1]
		if s.to, s.moves = to, movesIn(c.Moves, s.from, to); due == event.Unset {
			batch.Highest = max(batch.Highest, slices.Max(c.Times[from:to]))
		} else {
			batch.Highest = max(batch.Highest, due)
			s.folded.Add(batch.delay(p.digest, from, to, due, w.config.windowOf(c.Times[from])))
		}
		from = to
	}
}

// movesIn returns the moves of the events in [from, to).
func movesIn(moves []event.Move, from, to int) []event.Move {
	find := func(index int) int {
		at, _ := slices.BinarySearchFunc(moves, index, func(m event.Move, index int) int { return m.Index - index })
		return at
	}
	return moves[find(from):find(to)]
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

// delay adds to the batch's Delays the events in [from, to), which are in the window at start. It returns their tally as they are folded.
func (b *Batch) delay(key event.DigestKey, from, to int, due, start event.Time) event.Tally {
	var ownDigest, foldedDigest event.Digest
	seq := b.FirstSeq + event.Seq(from)
	for _, t := range b.Times[from:to] {
		ownDigest += key.Term(seq, t)
		foldedDigest += key.Term(seq, due)
		seq++
	}
	events := uint64(to - from)
	own, folded := event.Tally{Events: events, Digest: ownDigest}, event.Tally{Events: events, Moved: events, Digest: foldedDigest}
	for _, m := range movesIn(b.Moves, from, to) {
		if m.Moved(b.Times[m.Index]) {
			own.Moved++
		}
	}
	if n := len(b.Delays); n == 0 || b.Delays[n-1].Due != due {
		b.Delays = append(b.Delays, Delay{Due: due})
	}
	late := &b.Delays[len(b.Delays)-1].Late
	late.Folded.Add(folded)
	late.addOwn(start, own)
	return folded
}

// talliesByGrain is event.Columns.TalliesBy, for the due times.
func (w *folder) talliesByGrain(p *producer, batch *Batch) iter.Seq2[event.Time, event.Tally] {
	return func(yield func(event.Time, event.Tally) bool) {
		d := &w.due
		if len(d.stretches) == 0 {
			batch.TalliesBy(p.digest, batch.FirstSeq, w.slicer.GrainAt)(yield)
			return
		}
		for _, s := range d.stretches {
			if s.due != event.Unset {
				if grain, _ := w.slicer.GrainAt(s.due); !yield(grain, s.folded) {
					return
				}
				continue
			}
			d.moves = append(d.moves[:0], s.moves...)
			for i := range d.moves {
				d.moves[i].Index -= s.from
			}
			d.moved = event.Columns{Times: batch.Times[s.from:s.to], Moves: d.moves}
			for grain, tally := range d.moved.TalliesBy(p.digest, batch.FirstSeq+event.Seq(s.from), w.slicer.GrainAt) {
				if !yield(grain, tally) {
					return
				}
			}
		}
	}
}

// asMoved returns the batch's events as if its cell had moved them to their due times. The result is valid until the next batch.
func (d *dueTimes) asMoved(c *event.Columns) *event.Columns {
	if len(d.stretches) == 0 {
		return c
	}
	d.times, d.moves = append(d.times[:0], c.Times...), d.moves[:0]
	for _, s := range d.stretches {
		if s.due == event.Unset {
			d.moves = append(d.moves, s.moves...)
			continue
		}
		for i, moves := s.from, s.moves; i < s.to; i++ {
			move := event.Move{Index: i, Reported: c.Times[i]}
			if len(moves) > 0 && moves[0].Index == i {
				if !moves[0].ClockFault {
					move.Reported = min(move.Reported, moves[0].Reported)
				}
				move.Guessed, moves = moves[0].Guessed, moves[1:]
			}
			d.times[i], d.moves = s.due, append(d.moves, move)
		}
	}
	d.moved = *c
	d.moved.Times, d.moved.Moves = d.times, d.moves
	return &d.moved
}
