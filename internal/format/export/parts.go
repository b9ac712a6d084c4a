package export

import (
	"cmp"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
)

// Batch is consecutive events of one producer.
type Batch struct {
	event.Producer
	FirstSeq event.Seq
	*event.Columns
}

// cursor is a place in a batch.
type cursor struct {
	c       *event.Columns
	first   event.Seq
	next    int
	amounts []int64      // those of the events from next on
	moves   []event.Move // likewise
}

func startOf(first event.Seq, c *event.Columns) cursor {
	return cursor{c: c, first: first, amounts: c.Amounts, moves: c.Moves}
}

// More reports whether the batch has another event.
func (b *cursor) More() bool { return b.c != nil && b.next < b.c.Len() }

// skip passes over the next event.
func (b *cursor) skip() {
	if len(b.amounts) > 0 {
		b.amounts = b.amounts[len(b.shape().Meters):]
	}
	if b.hasMove() {
		b.moves = b.moves[1:]
	}
	b.next++
}

// SkipUnwanted passes over the next event if it lacks the wanted shape or time, and reports whether it did.
func (b *cursor) SkipUnwanted(wanted *entry.Wanted) bool {
	if wanted.Shape(b.shape()) && wanted.Time(b.c.Times[b.next]) {
		return false
	}
	b.skip()
	return true
}

func (b *cursor) seq() event.Seq { return b.first + event.Seq(b.next) }

func (b *cursor) shape() *event.Shape { return &b.c.Shapes[b.c.Refs[b.next]] }

func (b *cursor) hasMove() bool { return len(b.moves) > 0 && b.moves[0].Index == b.next }

func (b *cursor) guessed() bool { return b.hasMove() && b.moves[0].Guessed }

// move is nil for an event that kept its own time.
func (b *cursor) move() *event.Move {
	if b.hasMove() && b.moves[0].Moved(b.c.Times[b.next]) {
		return &b.moves[0]
	}
	return nil
}

// stretch is some consecutive events of a batch, and whether each passes the filter.
type stretch struct {
	*Batch
	from cursor
	keep []bool
}

// part is the work that a goroutine takes at a time.
type part struct {
	stretches []stretch
	bytes     int // each kept event's Size, and rowOverhead
}

const partBytes, rowOverhead = 512 << 10, 64

// cutter filters batches and cuts them into parts. Those last until its next use.
type cutter struct {
	filter    entry.Wanted
	kept      uint64 // events, in all uses
	parts     []part
	stretches []stretch
	keep      []bool
	sizes     []int // of each shape, or 0 if it is not wanted
}

func (k *cutter) cut(batches []Batch) []part {
	k.parts, k.stretches, k.keep = k.parts[:0], k.stretches[:0], k.keep[:0]
	f, first, bytes := &k.filter, 0, 0
	for i := range batches {
		b := &batches[i]
		if f.Host != "" && f.Host != b.Host || !k.weigh(b.Shapes) {
			continue
		}
		for at := startOf(b.FirstSeq, b.Columns); at.More(); {
			from := at
			for ; at.More() && bytes < partBytes; at.skip() {
				size, t := k.sizes[b.Refs[at.next]], b.Times[at.next]
				ok := size > 0 && f.Time(t)
				if k.keep = append(k.keep, ok); ok {
					k.kept, bytes = k.kept+1, bytes+size+len(b.IDs.At(at.next))
				}
			}
			if k.stretches = append(k.stretches, stretch{b, from, k.keep[len(k.keep)-(at.next-from.next):]}); bytes >= partBytes {
				k.parts, first, bytes = append(k.parts, part{k.stretches[first:], bytes}), len(k.stretches), 0
			}
		}
	}
	if bytes > 0 {
		k.parts = append(k.parts, part{k.stretches[first:], bytes})
	}
	return k.parts
}

// weigh sets the sizes, and reports whether any shape is wanted.
func (k *cutter) weigh(shapes []event.Shape) (some bool) {
	k.sizes = slices.Grow(k.sizes[:0], len(shapes))[:len(shapes)]
	for i := range shapes {
		if k.sizes[i] = 0; k.filter.Shape(&shapes[i]) {
			k.sizes[i], some = shapes[i].Size()+rowOverhead, true
		}
	}
	return some
}

// together makes n calls at once, the first on the caller's goroutine.
func together(n int, call func(i int) error) error {
	var others errgroup.Group
	for i := 1; i < n; i++ {
		others.Go(func() error { return call(i) })
	}
	firstErr := call(0)
	othersErr := others.Wait()
	return cmp.Or(firstErr, othersErr)
}
