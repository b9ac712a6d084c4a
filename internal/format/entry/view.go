package entry

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Run is the events of a landing from index From up to To.
type Run struct {
	*Landing
	From, To int
}

// Runs yields the entry's events from offset from up to offset to, a landing at a time.
func (e *Entry) Runs(from, to uint32) iter.Seq[Run] {
	return func(yield func(Run) bool) {
		var start uint32
		for i := 0; i < len(e.Landings) && start < to; i++ {
			l := &e.Landings[i]
			lo, hi := max(from, start), min(to, start+l.Count)
			if lo < hi && !yield(Run{l, int(lo - start), int(hi - start)}) {
				return
			}
			start += l.Count
		}
	}
}

// Producer copies the host's name.
func (l *Landing) Producer() event.Producer {
	return event.Producer{Host: string(l.Host), Epoch: l.Epoch}
}

// Seq is that of the run's first event.
func (r Run) Seq() event.Seq { return r.FirstSeq + event.Seq(r.From) }

// Decode replaces c with the run's events. Their ids may point into the entry's bytes.
func (r Run) Decode(c *event.Columns) error { return r.decode(c, block.View) }

// DecodeBare is Decode without what block.DecodeBare leaves out.
func (r Run) DecodeBare(c *event.Columns) error { return r.decode(c, block.DecodeBare) }

func (r Run) decode(c *event.Columns, decode func([]byte, *event.Columns) error) error {
	if err := decode(r.Block, c); err != nil {
		return fmt.Errorf("batch of %s at seq %d: %w", r.Producer(), r.FirstSeq, err)
	}
	if c.Len() != int(r.Count) {
		return fmt.Errorf("batch of %s at seq %d has %d events, not %d", r.Producer(), r.FirstSeq, c.Len(), r.Count)
	}
	if r.To < c.Len() {
		c.Truncate(r.To)
	}
	if r.From > 0 {
		c.Drop(r.From)
	}
	return nil
}

var noticeKinds = map[wire.NoticeKind]cell.NoticeKind{
	wire.NoticeKind_NOTICE_ENROLLED: cell.NoticeEnrolled,
	wire.NoticeKind_NOTICE_FENCED:   cell.NoticeFenced,
	wire.NoticeKind_NOTICE_RETIRED:  cell.NoticeRetired,
	wire.NoticeKind_NOTICE_LOST:     cell.NoticeLost,
	wire.NoticeKind_NOTICE_DROPPED:  cell.NoticeDropped,
}

// AppendNotices appends the entry's notices.
func (e *Entry) AppendNotices(dst []cell.Notice) []cell.Notice {
	for _, n := range e.Notices {
		notice := cell.Notice{Kind: noticeKinds[n.Kind], Producer: event.Producer{Host: n.Host, Epoch: event.Epoch(n.Epoch)}}
		if n.Kind == wire.NoticeKind_NOTICE_FENCED {
			notice.By = n.By
		}
		if n.Loss.GetDropped() {
			notice.Drop = new(Drop(n.Loss))
		} else if n.Loss != nil {
			notice.Loss = new(Loss(n.Loss))
		}
		dst = append(dst, notice)
	}
	return dst
}

// Loss converts a loss to its public form.
func Loss(l *wire.Loss) cell.Loss {
	return cell.Loss{
		Producer:  event.Producer{Host: l.Host, Epoch: event.Epoch(l.Epoch)},
		LandedSeq: event.Seq(l.LandedSeq), From: event.Time(l.From), To: event.Time(l.To), By: l.By, Reason: l.Reason,
	}
}

// Drop converts a drop to its public form.
func Drop(l *wire.Loss) cell.Drop {
	span := Loss(l)
	return cell.Drop{Producer: span.Producer, LandedSeq: span.LandedSeq, From: span.From, To: span.To}
}

// appendLossOrDrop appends l to the list of its kind.
func appendLossOrDrop(losses *[]cell.Loss, drops *[]cell.Drop, l *wire.Loss) {
	if l.Dropped {
		*drops = append(*drops, Drop(l))
	} else {
		*losses = append(*losses, Loss(l))
	}
}

// Tally returns what a window counts.
func Tally(w *wire.Window) event.Tally {
	return event.Tally{Events: w.Events, Moved: w.Moved, Digest: event.Digest(w.Digest)}
}

// Describe returns the unsealed manifest of window w, whose range ends at the cursor to.
// It takes those of the losses that overlap the window.
func Describe(w *wire.Window, length time.Duration, losses []*wire.Loss, to cell.Cursor) cell.Manifest {
	start := event.Time(w.Start)
	m := cell.Manifest{
		Start: start, End: start.Add(length), Losses: []cell.Loss{}, FromCursor: to, ToCursor: to,
		Tally: Tally(w),
	}
	if w.Events > 0 {
		m.FromCursor.Index = w.FirstIndex
	}
	for _, l := range losses {
		if event.Time(l.From) < m.End && event.Time(l.To) >= m.Start {
			appendLossOrDrop(&m.Losses, &m.Drops, l)
		}
	}
	return m
}

// Manifest describes a window that this entry seals. after is the cursor that follows the entry.
func (e *Entry) Manifest(start event.Time, length time.Duration, after cell.Cursor) cell.Manifest {
	w := &wire.Window{Start: int64(start)}
	if i, ok := slices.BinarySearchFunc(e.Sealed, w.Start, func(w *wire.Window, t int64) int { return int(w.Start - t) }); ok {
		w = e.Sealed[i]
	}
	m := Describe(w, length, e.Losses, after)
	m.Sealed, m.Resealed = true, m.End <= event.Time(e.SealedBefore)
	return m
}

// AppendManifests appends, in order, the windows that this entry seals and that have events, losses or drops.
func (e *Entry) AppendManifests(dst []cell.Manifest, length time.Duration, after cell.Cursor) []cell.Manifest {
	var starts []event.Time
	for _, w := range e.Sealed {
		starts = append(starts, event.Time(w.Start))
	}
	for _, l := range e.Losses {
		start := event.Time(max(l.From, e.WatermarkBefore)).Window(length)
		for ; start <= event.Time(l.To) && start.Add(length) <= event.Time(e.Watermark); start = start.Add(length) {
			starts = append(starts, start)
		}
	}
	slices.Sort(starts)
	for _, start := range slices.Compact(starts) {
		dst = append(dst, e.Manifest(start, length, after))
	}
	return dst
}
