package entry

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/generation"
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
func (r Run) Decode(c *event.Columns) error {
	if generation.Is(r.Block) {
		return r.cut(c, r.Table.Expand(r.Block, r.FirstSeq, c))
	}
	return r.cut(c, block.View(r.Block, c))
}

// DecodeBare is Decode without what block.DecodeBare leaves out.
func (r Run) DecodeBare(c *event.Columns) error {
	if generation.Is(r.Block) {
		return r.cut(c, r.Table.ExpandBare(r.Block, c, nil))
	}
	return r.cut(c, block.DecodeBare(r.Block, c))
}

// Whole is the run of all the landing's events.
func (l *Landing) Whole() Run { return Run{l, 0, int(l.Count)} }

// Plain returns the landing's events in an ordinary block, which stands alone. That is its own block, unless that is numbered.
func (l *Landing) Plain() ([]byte, error) {
	if !generation.Is(l.Block) {
		return l.Block, nil
	}
	var expanded event.Columns
	if err := l.Whole().Decode(&expanded); err != nil {
		return nil, err
	}
	var events event.Builder // which has each shape once, as the journal's block did
	if events.AddColumns(&expanded); events.Bytes() > block.MaxBytes {
		return nil, fmt.Errorf("batch of %s at seq %d is larger than any journal's", l.Producer(), l.FirstSeq)
	}
	return block.Append(nil, &events.Columns), nil
}

// cut takes the result of decoding the run's whole block into c.
func (r Run) cut(c *event.Columns, err error) error {
	if err != nil {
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

// Tally returns what a window counts. w may be nil.
func Tally(w *wire.Window) event.Tally {
	return event.Tally{Events: w.GetEvents(), Moved: w.GetMoved(), Digest: event.Digest(w.GetDigest())}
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
	m := Describe(windowAt(e.Sealed, start), length, e.Losses, after)
	m.Sealed, m.Resealed = true, m.End <= event.Time(e.SealedBefore)
	return m
}

// windowAt finds a window in a list that is in order, and that leaves out the empty ones.
func windowAt(windows []*wire.Window, start event.Time) *wire.Window {
	if i, ok := slices.BinarySearchFunc(windows, int64(start), func(w *wire.Window, t int64) int { return cmp.Compare(w.Start, t) }); ok {
		return windows[i]
	}
	return &wire.Window{Start: int64(start)}
}

// AppendManifests appends, in order, the windows that this entry seals and that have events, losses or drops.
func (e *Entry) AppendManifests(dst []cell.Manifest, length time.Duration, after cell.Cursor) []cell.Manifest {
	from, to := event.Time(e.WatermarkBefore).Window(length), event.Time(e.Watermark).Window(length)
	for _, start := range listedStarts(e.Sealed, e.Losses, from, to, length) {
		dst = append(dst, e.Manifest(start, length, after))
	}
	return dst
}

// listedStarts returns, in order, the starts in [from, to) of some windows, and of those that the losses overlap.
func listedStarts(windows []*wire.Window, losses []*wire.Loss, from, to event.Time, length time.Duration) (starts []event.Time) {
	for _, w := range windows {
		if start := event.Time(w.Start); from <= start && start < to {
			starts = append(starts, start)
		}
	}
	for _, l := range losses {
		for start := max(event.Time(l.From).Window(length), from); start <= event.Time(l.To) && start < to; start = start.Add(length) {
			starts = append(starts, start)
		}
	}
	slices.Sort(starts)
	return slices.Compact(starts)
}
