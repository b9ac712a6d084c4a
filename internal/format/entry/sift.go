package entry

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Sift returns the entry in data, which e has parsed, with only the wanted landings, and those as ordinary blocks. In the place of
// the others come landings with nothing but a count, so every event keeps its offset. What those add to each window is in left_out,
// so a reader can still check a manifest. Only landings that pass mayHave are decoded. Sift changes e.Added.
func (e *Entry) Sift(data []byte, wanted Wanted, window time.Duration, mayHave func(*Landing) bool) (sifted []byte, err error) {
	before, after := aroundLandings(data)
	sifted = append(sifted, before...)
	var c event.Columns
	var skipped uint32
	for run := range e.Runs(0, e.Events) {
		if c.Reset(); len(run.Block) > 0 && (wanted.Host == "" || wanted.Host == string(run.Host)) && mayHave(run.Landing) {
			if err := run.DecodeBare(&c); err != nil {
				return nil, err
			}
		}
		if !wanted.anyOf(&c) {
			skipped += run.Count
			continue
		}
		kept := *run.Landing
		kept.Repeated = nil
		if kept.Block, err = kept.Plain(); err != nil {
			return nil, err
		}
		sifted, skipped = kept.AppendField(appendSkipped(sifted, skipped)), 0
		for start, t := range c.Tallies(kept.Producer().DigestKey(), kept.FirstSeq, window) {
			left := windowAt(e.Added, start)
			left.Events, left.Moved, left.Digest = left.Events-t.Events, left.Moved-t.Moved, left.Digest-uint64(t.Digest)
		}
	}
	leftOut := slices.DeleteFunc(e.Added, func(w *wire.Window) bool { return w.Events == 0 })
	return proto.MarshalOptions{}.MarshalAppend(append(appendSkipped(sifted, skipped), after...), &wire.Entry{LeftOut: leftOut})
}

func (w Wanted) anyOf(c *event.Columns) bool {
	for i, t := range c.Times {
		if w.Time(t) && w.Shape(&c.Shapes[c.Refs[i]]) {
			return true
		}
	}
	return false
}

// appendSkipped appends landings that stand for so many events.
func appendSkipped(dst []byte, events uint32) []byte {
	for events > 0 {
		count := min(events, event.MaxColumnEvents)
		dst, events = (&Landing{Count: count}).AppendField(dst), events-count
	}
	return dst
}

// aroundLandings returns the fields of a valid entry that precede its first landing, and those
// that follow its last.
func aroundLandings(data []byte) (before, after []byte) {
	before = data
	for rest := data; len(rest) > 0; {
		number, _, size := protowire.ConsumeField(rest)
		if number == batchesField {
			before, after = before[:min(len(before), len(data)-len(rest))], rest[size:]
		}
		rest = rest[size:]
	}
	return before, after
}
