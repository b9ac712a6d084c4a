package pack

import (
	"bytes"
	"reflect"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// Encoding every block again, only to compare it, took two thirds of the time of packing. So the check has two cheaper steps.
// Each joined block must decode to the columns that it was made from. Then every entry must come back but for its
// blocks, and that includes each landing's running checksum, which is computed from the landing's joined events.

// sameColumns reports whether two runs of events are equal, and have their shapes in the same order.
func sameColumns(a, b *event.Columns) bool {
	return slices.Equal(a.Times, b.Times) && slices.Equal(a.Types, b.Types) && slices.Equal(a.Refs, b.Refs) &&
		slices.Equal(a.Amounts, b.Amounts) && slices.Equal(a.Moves, b.Moves) && sameShapes(a.Shapes, b.Shapes) &&
		bytes.Equal(a.IDs.Packed, b.IDs.Packed) && slices.Equal(a.IDs.Ends, b.IDs.Ends)
}

func sameShapes(left, right []event.Shape) bool {
	var a event.Shape // outside the loop, since it is allocated
	for i := range min(len(left), len(right)) {
		a = left[i]
		b := &right[i]
		if !slices.Equal(a.Sizes, b.Sizes) || !slices.Equal(a.Meters, b.Meters) || !slices.Equal(a.Labels, b.Labels) {
			return false
		}
		a.Sizes, a.Meters, a.Labels = b.Sizes, b.Meters, b.Labels // in these, nil and empty mean the same
		if !reflect.DeepEqual(&a, b) {
			return false
		}
	}
	return len(left) == len(right)
}

// openSummed opens a packed segment only for keeps. It finds every landing's seq and checksum, and keeps no events.
// Unless restarts is nil, the block of each restart is put there.
func openSummed(packed []byte, restarts map[*landing][]byte) (*segment, error) {
	opened, err := Unpack(packed)
	if err != nil {
		return nil, err
	}
	s, w := opened.(*segment), writers.Get().(*writer)
	defer writers.Put(w)
	var running runningSum
	for _, p := range s.producers {
		running.sum = 0
		err := s.scan(p, &w.opened, func(l *landing) {
			running.add(l, l)
			if l.restart && restarts != nil {
				restarts[l] = block.Append(nil, w.cut(l, true))
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return s, nil
}

// keeps reports whether the entry at position i comes back with the source's events, and otherwise byte for byte.
func (s *segment) keeps(i int, source seglog.Entry, parsed *entry.Entry, disordered map[*byte]bool) (bool, error) {
	e, w := &s.entries[i], writers.Get().(*writer)
	defer writers.Put(w)
	if e.kind != source.Type || e.from < e.to && (parsed.Parse(source.Data) != nil || len(parsed.Landings) != e.to-e.from) {
		return false, errUnfit
	}
	w.landings = append(w.landings[:0], e.before...)
	for j := e.from; j < e.to; j++ {
		l := &s.landings[j]
		back := entry.Landing{Host: l.producer.host, Epoch: event.Epoch(l.producer.epoch), Bound: l.bound}
		if l.count > 0 {
			back.FirstSeq, back.Count, back.Sum, back.Block = l.first, l.count, l.sum, parsed.Landings[j-e.from].Block
			if len(back.Block) == 0 || disordered[&back.Block[0]] {
				return false, nil
			}
		}
		w.append(&back)
	}
	w.landings = append(w.landings, e.after...)
	return bytes.Equal(w.landings, source.Data), nil
}

// Verify checks a peer's packed segment against the log's own entries from first to last, and relies on nothing that the peer says.
// It decodes every event, and computes the checksum that each landing must have. It fails with seglog.ErrMismatch if anything differs.
func Verify(log *seglog.Log, first, last uint64, packed []byte) error {
	restarts := map[*landing][]byte{}
	s, err := openSummed(packed, restarts)
	if err != nil || uint64(len(s.entries)) != last+1-first {
		return seglog.ErrMismatch
	}
	var parsed entry.Entry
	buf := make([]byte, min(4*readBytes, 4*len(packed)))
	for next := first; next <= last; {
		entries, err := log.ReadInto(buf, next, last+1, readBytes)
		if err != nil {
			return err
		}
		for _, e := range entries {
			i := int(e.Index - first)
			if kept, _ := s.keeps(i, e, &parsed, nil); !kept || !s.keepsRestarts(i, &parsed, restarts) {
				return seglog.ErrMismatch
			}
		}
		next += uint64(len(entries))
	}
	return nil
}

// keepsRestarts follows keeps. A restart's checksum is stored and not computed, so its events are compared with the source's.
func (s *segment) keepsRestarts(i int, source *entry.Entry, restarts map[*landing][]byte) bool {
	e := &s.entries[i]
	var own, packed event.Columns
	for j := e.from; j < e.to; j++ {
		ownBlock, packedBlock := source.Landings[j-e.from].Block, restarts[&s.landings[j]]
		if packedBlock == nil || bytes.Equal(ownBlock, packedBlock) {
			continue
		}
		if block.View(ownBlock, &own) != nil || block.View(packedBlock, &packed) != nil || !sameColumns(&own, &packed) {
			return false
		}
	}
	return true
}
