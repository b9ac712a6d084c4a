package entry

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// MostCuts limits the unsealed windows that one entry takes the cutoff over, since each lists the passed producers.
const MostCuts = 64

// DueFrom is the earliest time at which the entry's events are due, or Unset if each is due at its own time.
func (e *Entry) DueFrom() event.Time {
	if e.Late {
		return event.Time(e.CutoffBefore)
	}
	return event.Unset
}

// BatchID tells a landing from the others of its entry.
type BatchID struct {
	event.Producer
	FirstSeq event.Seq
}

// ResentRuns returns the names of the batches that an earlier life of the cell may have had. It is nil if there are none.
func (e *Entry) ResentRuns() (map[BatchID]runs.Table, error) {
	if len(e.Resent) == 0 {
		return nil, nil
	}
	tables := make(map[BatchID]runs.Table, len(e.Resent))
	for _, n := range e.Resent {
		table, err := runs.TableOf(n.Runs)
		if err != nil {
			return nil, fmt.Errorf("the runs of a resent batch of %s: %w", n.Host, err)
		}
		tables[BatchID{event.Producer{Host: n.Host, Epoch: event.Epoch(n.Epoch)}, table[0].After + 1}] = table
	}
	return tables, nil
}

// AppendCuts appends, in order, the windows whose ends this entry takes the cutoff over, but for those that have nothing to list.
// after is the cursor that follows the entry.
func (e *Entry) AppendCuts(dst []cell.Cut, length time.Duration, after cell.Cursor) []cell.Cut {
	watermark := event.Time(e.Watermark)
	from, to := event.Time(max(e.CutoffBefore, e.WatermarkBefore)).Window(length), max(event.Time(e.Cutoff), watermark).Window(length)
	if from >= to {
		return dst
	}
	cuts := e.Cuts
	if cuts == nil {
		cuts = &wire.Cuts{Landed: e.Sealed, Losses: e.Losses}
	}
	starts := listedStarts(cuts.Landed, cuts.Losses, from, to, length)
	if cuts.Late != nil {
		starts = append(starts, from)
	}
	for start := max(from, watermark.Window(length), to.Add(-MostCuts*length)); start < to; start = start.Add(length) {
		starts = append(starts, start)
	}
	slices.Sort(starts)
	for _, start := range slices.Compact(starts) {
		m := Describe(windowAt(cuts.Landed, start), length, cuts.Losses, after)
		cut := cell.Cut{Start: m.Start, End: m.End, Tally: m.Tally, CompleteThrough: min(watermark, m.End), Losses: m.Losses, Drops: m.Drops, Cursor: after}
		if start == from {
			cut.Late = Tally(cuts.Late)
		}
		for _, p := range cuts.Passed {
			if bound := event.Time(p.Bound); bound < m.End {
				cut.Passed = append(cut.Passed, cell.Passed{Producer: event.Producer{Host: p.Host, Epoch: event.Epoch(p.Epoch)}, Bound: bound, LandedSeq: event.Seq(p.LandedSeq)})
			}
		}
		dst = append(dst, cut)
	}
	return dst
}
