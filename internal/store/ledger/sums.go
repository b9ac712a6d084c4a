package ledger

import (
	"slices"
	"sort"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// A producer keeps its running checksum at the end of each run. After the log has expired, that is all
// by which a copy of a journal can tell that the events under its names were its own.

// noteRunEnds takes a landing of some events, before p has. It decodes only one in which a run ends.
func (p *Producer) noteRunEnds(b *entry.Landing) {
	var prints []event.Fingerprint
	seq, sum := p.Seq, p.Sum
	p.runEnds = slices.Clip(p.runEnds) // copies of the row share them
	for end := p.Runs.RunEnd(max(seq, 1)); end < p.Seq+event.Seq(b.Count); end = p.Runs.RunEnd(end + 1) {
		if end > seq && prints == nil {
			var columns event.Columns
			if block.View(b.Block, &columns) != nil || columns.Len() != int(b.Count) {
				return // the leader lets no such block in, and a missing checksum vouches for nothing
			}
			prints = columns.Fingerprints(nil)
		}
		if end > seq {
			seq, sum = end, sum.After(seq+1, prints[seq-p.Seq:end-p.Seq])
		}
		p.runEnds = append(p.runEnds, &wire.Checksum{Seq: uint64(seq), Sum: uint64(sum)})
	}
}

// Checksums returns the first and the last that are known from one seq to another, or nil.
func (p *Producer) Checksums(from, to event.Seq) (first, last *wire.Checksum) {
	ends := p.runEnds[sort.Search(len(p.runEnds), func(i int) bool { return event.Seq(p.runEnds[i].Seq) >= from }):]
	ends = ends[:sort.Search(len(ends), func(i int) bool { return event.Seq(ends[i].Seq) > to })]
	for _, c := range slices.Concat([]*wire.Checksum{{}}, ends, []*wire.Checksum{{Seq: uint64(p.Seq), Sum: uint64(p.Sum)}}) {
		if seq := event.Seq(c.Seq); seq < from || seq > to {
			continue
		}
		if last = c; first == nil {
			first = c
		}
	}
	return first, last
}
