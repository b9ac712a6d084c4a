package core

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/reader"
)

// This is the Intake's part of closing at the cutoff. See cutoff.go.

// cutoffFeed is what a feed has for windows that close at the cutoff.
type cutoffFeed struct {
	cutoff  event.Time
	low     event.Time // no event that has yet to be read is due before this
	cuts    map[event.Time]cell.Cut
	late    map[event.Time]Late // that no slice has taken yet, by when they are due
	lateDue event.Time          // as in Position
	// proven is how far the sealed slices have all the cell's events. It is the start of a window, or Unset in a new database.
	proven event.Time
	// provenAtLoad is where the windows begin that are checked as they are proven, and not compared with the database.
	provenAtLoad event.Time
	checkedLife  uint64
	record       *Record // if the cell has been recovered since the checkpoint, which has unproven windows
}

// Record has the names of a cell's events in the closed windows that start at From or later.
type Record struct {
	From  event.Time
	Names runs.Set
}

// cutSlice is what the cutoff adds to a sealedCell.
type cutSlice struct {
	late   Late       // the events that are due in the slice, and have earlier times
	proven event.Time // as in cutoffFeed, with this slice
	// earlier has the manifests of the earlier windows that the slice proves. If it ends no window, it has those of the
	// unproven windows instead, as far as they have been read.
	earlier []cell.Manifest
	// These are set if the slice ends a window that closes at the cutoff.
	cutMissed bool // the stream began after the cut
	passed    []cell.Passed
	cellsLate *event.Tally // what the cell counts of earlier windows, unless those are due otherwise here
}

// loadCutoff readies a feed for the saved state.
func (in *Intake) loadCutoff(f *feed) {
	f.cuts, f.late, f.low = map[event.Time]cell.Cut{}, map[event.Time]Late{}, f.watermark
	if c := in.saved.Checkpoint; c != nil {
		f.proven, f.checkedLife = c.AsOf.Window(in.config.Window), c.Lives[f.slot]
		if unproven, ok := c.Unproven[f.slot]; ok && !f.ended {
			f.proven = unproven.From
			for _, m := range unproven.Sealed {
				f.manifests[m.Start] = m
			}
		}
	}
	f.provenAtLoad = f.proven
}

// checkRecovery readies a feed for a page from a new life of its cell, unless the cell has been read past the closed windows.
// That life lands events in those windows, and their times do not show whether they were billed.
func (in *Intake) checkRecovery(f *feed, life uint64) error {
	closed := in.saved.ClosedThrough
	if life == f.checkedLife || closed == event.Unset {
		return nil
	}
	f.checkedLife = life
	if f.low >= closed || !in.config.CloseAt.CutsIn(min(f.proven, closed-1), closed+1) {
		return nil
	}
	record, err := in.config.RecordOf(f.slot, closed)
	if err != nil {
		return fmt.Errorf("cell %q was recovered: %w", in.config.Names[f.slot], err)
	}
	if record.From = max(record.From, f.proven); record.From < closed {
		f.record = &record
	}
	return nil
}

// batchOf is BatchOf, for the Folder.
func (in *Intake) batchOf(slot int, page *reader.Page, b reader.Batch) billing.Batch {
	batch := BatchOf(slot, page, b)
	if record := in.feeds[slot].record; record != nil && b.Resent != nil {
		all := runs.Between(b.FirstSeq-1, b.FirstSeq-1+event.Seq(b.Len()))
		batch.Unbilled = &fold.Unbilled{Seqs: all.Without(b.Resent.Find(record.Names)), From: record.From}
	}
	return batch
}

// noteCutoff takes in a page, once the feed has its watermark.
func (in *Intake) noteCutoff(f *feed, page *reader.Page) {
	if f.watermark == event.Unset {
		return
	}
	f.cutoff = max(f.cutoff, page.Cutoff)
	f.low = in.config.CloseAt.Due(f.watermark, f.cutoff)
	in.now = max(in.now, f.low)
	for _, cut := range page.Cuts {
		if cut.End > in.next && in.config.CloseAt.Last(cut.Start).Cutoff {
			f.cuts[cut.Start] = cut
			in.first = min(in.first, cut.CompleteThrough) // as if a page had ended at the cut
		}
	}
}

// timeShown returns the highest time that a position has shown, beside its events. A restart must read again the cuts beyond it.
// Windows that wait for the watermark leave theirs behind, or a backlog that is larger than its store could never land.
func (in *Intake) timeShown(watermark, cutoff event.Time) event.Time {
	if in.config.CloseAt.CutsIn(watermark, cutoff) {
		return cutoff
	}
	return watermark
}

// IsPastCuts reports whether a stream that opens with a page lacks cuts that billing from a time on needs. A stored cursor can,
// once open windows have come to close at the cutoff. The driver must then read from an earlier one.
func IsPastCuts(opening *reader.Page, since event.Time, closeAt fold.CloseAt, window time.Duration) bool {
	return closeAt.CutsIn(since, opening.Cutoff.Window(window))
}

// noteLate files the events that a fold has put off. Those that are due before the next slice were billed before a restart.
func (in *Intake) noteLate(batches []billing.Batch) {
	for i := range batches {
		for _, delay := range batches[i].Delays {
			if f := in.feeds[batches[i].Cell]; delay.Due >= in.next {
				late := f.late[delay.Due]
				late.Add(delay.Late)
				f.late[delay.Due], f.lateDue = late, max(f.lateDue, delay.Due)
			}
		}
	}
}

// cutForLate ends the latest grain once it has enough late events, so that they are billed as they land. It leaves time
// for the rest of the turns that have begun, since a sandbox's late events cost least in one slice.
func (in *Intake) cutForLate() {
	const shortest = 400 * time.Millisecond
	start, _ := in.GrainAt(in.now + 1)
	first, events := event.MaxTime, uint64(0)
	for _, f := range in.feeds {
		if f.lateDue < start {
			continue
		}
		for due, late := range f.late {
			if due >= start {
				first, events = min(first, due), events+late.Folded.Events
			}
		}
	}
	if in.LateEnough > 0 && events >= in.LateEnough && in.now >= first.Add(shortest) {
		in.CutNow(in.now)
	}
}

// LateEvents is how many the slice has.
func (s *Sealed) LateEvents() (events uint64) {
	for i := range s.cells {
		events += s.cells[i].late.Folded.Events
	}
	return events
}

// sealCutoff gives a cell's part of a slice its cutSlice. If the slice ends a window that is cut short of complete,
// the cut takes the place of the manifest.
func (in *Intake) sealCutoff(f *feed, slice *fold.Slice, c *sealedCell) {
	for due, late := range f.late {
		if due < slice.End {
			c.late.Add(late)
			delete(f.late, due)
		}
	}
	start := slice.Start.Window(in.config.Window)
	if f.proven == event.Unset || f.ended {
		f.proven = start
	}
	was, before := f.proven, start
	if end := start.Add(in.config.Window); slice.End == end {
		f.proven = end
		if !f.ended && in.config.CloseAt.Last(start).Cutoff {
			f.proven = max(was, in.takeCut(f, start, was, c))
		}
		before = min(start, f.proven)
	}
	c.proven = f.proven
	if was >= before {
		return
	}
	for _, at := range slices.Sorted(maps.Keys(f.manifests)) {
		if was <= at && at < before {
			c.earlier = append(c.earlier, f.manifests[at])
		}
		if was <= at && at < f.proven {
			delete(f.manifests, at)
		}
	}
}

// takeCut gives a slice the cut of the window that it ends, and returns how far that is complete.
func (in *Intake) takeCut(f *feed, start, proven event.Time, c *sealedCell) (complete event.Time) {
	window, change := in.config.Window, in.config.CloseAt.Last(start)
	end := start.Add(window)
	cut, listed := f.cuts[start]
	delete(f.cuts, start)
	switch c.cutMissed = !listed && f.opening.Cutoff >= end; {
	case c.cutMissed: // the Closer refuses the window, unless it is left out or closed
		cut.CompleteThrough = min(f.opening.Watermark, end)
	case !listed:
		cut.CompleteThrough = end
	}
	afterRecovery := slices.ContainsFunc(in.recovered[f.slot], func(closed billing.Progress) bool { return closed.Through >= start })
	if !c.cutMissed && !afterRecovery && proven > change.From {
		c.cellsLate = &cut.Late
	}
	if c.passed = cut.Passed; cut.CompleteThrough < end {
		c.manifest = cell.Manifest{Start: start, End: end, Tally: cut.Tally, Losses: cut.Losses, Drops: cut.Drops}
	}
	return cut.CompleteThrough.Window(window)
}

// comparesBefore returns the end of the closed windows whose manifests are compared with the database.
func (in *Intake) comparesBefore(f *feed) event.Time {
	if in.config.CloseAt.CutsIn(f.provenAtLoad, in.saved.ClosedThrough) {
		return f.provenAtLoad
	}
	return in.saved.ClosedThrough
}

// LowOf is Low for one cell.
func (in *Intake) LowOf(cell int) event.Time { return in.feeds[cell].low }

// EverCuts reports whether any window closes at the cutoff. It may overlap with any method.
func (in *Intake) EverCuts() bool { return len(in.config.CloseAt) > 0 }

// LowWatermark returns the lowest of the cells' watermarks.
func (in *Intake) LowWatermark() event.Time {
	low := event.MaxTime
	for _, f := range in.feeds {
		low = min(low, f.watermark)
	}
	return low
}

// mayCloseEarly reports whether a window may be closed by tenant. The first that waits for the watermark again has the late events.
func (in *Intake) mayCloseEarly(start event.Time) bool {
	return !in.config.CloseAt.CutsIn(start-1, event.MaxTime)
}
