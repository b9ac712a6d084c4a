package feedtest

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// pass gives an entry a cutoff that is now and then ahead of its watermark, and names the batches of a few entries as resent.
// The entry's rows have been added, and its windows have yet to be sealed.
func (l *Log) pass(e *wire.Entry, rows []Row) {
	before, watermark := max(l.cutoff, event.Time(e.WatermarkBefore)), event.Time(e.Watermark)
	resent := l.rand.IntN(30) == 0
	for i := range rows {
		rows[i].Due, rows[i].Resent = max(rows[i].Time, before), resent
		e.Late = e.Late || rows[i].Time < before
	}
	for _, b := range e.Batches {
		if resent && b.Count > 0 {
			e.Resent = append(e.Resent, &wire.Naming{Host: b.Host, Epoch: b.Epoch, Runs: []*wire.Span{{Run: 1, After: b.FirstSeq - 1}}})
		}
	}
	for _, w := range e.Added {
		if event.Time(w.Start) < before.Window(Window) {
			l.late.Events, l.late.Moved, l.late.Digest = l.late.Events+w.Events, l.late.Moved+w.Moved, l.late.Digest+w.Digest
		}
	}
	if e.CutoffBefore = int64(l.cutoff); l.rand.IntN(12) == 0 {
		l.cutoff = max(l.cutoff, watermark+event.Time(l.rand.IntN(4_000_000)))
	}
	if l.cutoff <= watermark {
		l.cutoff = event.Unset
	}
	e.Cutoff = int64(l.cutoff)
	from, to := before.Window(Window), max(l.cutoff, watermark).Window(Window)
	if from == to || to <= watermark && l.late.Events == 0 {
		return
	}
	e.Cuts = &wire.Cuts{Passed: []*wire.Passed{{Host: "away", Epoch: 1, Bound: e.Watermark}}}
	for _, start := range slices.Sorted(maps.Keys(l.open)) {
		if from <= start && start < to {
			e.Cuts.Landed = append(e.Cuts.Landed, proto.CloneOf(l.open[start]))
		}
	}
	if l.late.Events > 0 {
		e.Cuts.Late, l.late = l.late, new(wire.Window)
	}
}
