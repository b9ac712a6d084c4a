package pack

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/column"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/varint"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// maxKeptWeight limits the decoded blocks that an open segment keeps, by block.Weight.
const maxKeptWeight = 128 << 20

// segment is an open packed segment. A producer's blocks are decoded when an entry first needs them.
// If they are too heavy to keep, they are cut into their landings' blocks at once, which together are
// no larger than the segment was before it was packed.
type segment struct {
	entries   []outline
	landings  []landing
	producers []*producer
	heavy     func() bool

	mu       sync.Mutex
	searches map[entry.Wanted][]bool // see candidates
}

// outline is an entry without its landings.
type outline struct {
	kind          uint8
	before, after []byte
	from, to      int // its landings
}

type landing struct {
	producer *producer
	bound    event.Time
	count    uint32
	restart  bool

	// Set when the producer is decoded and summed, except that a restart has first and sum from the start.
	first        event.Seq
	sum          event.Sum
	columns      *event.Columns
	row, amounts int32 // where its events and their meters start in columns; in a heavy segment, row is its place in cuts
}

type producer struct {
	number   int
	host     []byte
	epoch    uint64
	blocks   [][]byte
	bound    event.Time
	landings []int32  // those with events
	cuts     [][]byte // in a heavy segment, once decoded: the block of each of those

	decoded, summed sync.Once
	err             error
}

// Unpack opens a packed segment, and keeps data. It is the seglog.Options.Unpack of a replica.
func Unpack(data []byte) (seglog.Unpacked, error) {
	if len(data) == 0 {
		return nil, errMalformed
	} else if data[0] != version {
		return nil, fmt.Errorf("the packed segment has format version %d, and this release reads version %d", data[0], version)
	}
	in := varint.NewReader(data[1:])
	var bones skeleton
	column.Read(&in, bones.streams())
	var producers []*producer
	for n := in.Uint(); n > 0 && !in.Bad(); n-- {
		p := &producer{number: len(producers), host: in.Sized(), epoch: in.Uint()}
		for blocks := in.Uint(); blocks > 0 && !in.Bad(); blocks-- {
			p.blocks = append(p.blocks, in.Sized())
		}
		producers = append(producers, p)
	}
	s := &segment{producers: producers, landings: make([]landing, 0, min(len(bones.counts[0]), maxEvents))}
	s.heavy = sync.OnceValue(func() bool { return s.weight() > maxKeptWeight })
	if in.Bad() || !s.read(&bones, producers) {
		return nil, errMalformed
	}
	for in.Len() > 0 {
		i, whole := in.Uint(), in.Sized()
		if in.Bad() || i >= uint64(len(s.entries)) {
			return nil, errMalformed
		}
		s.entries[i] = outline{kind: s.entries[i].kind, before: whole}
	}
	return s, nil
}

// read takes the skeleton apart, and reports whether it was well formed.
func (s *segment) read(bones *skeleton, producers []*producer) bool {
	in := varint.NewReader(bones.literals)
	for len(bones.entries[0]) > 0 && !in.Bad() {
		e := outline{kind: uint8(bones.entries.Take(&in)), from: len(s.landings)}
		e.before, e.after = in.Take(int(bones.entries.Take(&in))), in.Take(int(bones.entries.Take(&in)))
		for n := bones.entries.Take(&in); n > 0 && !in.Bad(); n-- {
			number, count := bones.producers.Take(&in), bones.counts.Take(&in)
			if number >= uint64(len(producers)) || count>>1 >= entry.LargeEvents || len(s.landings) == math.MaxInt32 {
				return false
			}
			p := producers[number]
			p.bound += event.Time(bones.bounds.Take(&in))
			l := landing{producer: p, bound: p.bound, count: uint32(count >> 1), restart: count&1 == 1}
			if l.restart {
				l.first, l.sum = event.Seq(bones.restarts.Take(&in)), event.Sum(bones.restarts.Take(&in))
			}
			if l.count > 0 {
				p.landings = append(p.landings, int32(len(s.landings)))
			}
			s.landings = append(s.landings, l)
		}
		e.to = len(s.landings)
		s.entries = append(s.entries, e)
	}
	return !in.Bad()
}

func (s *segment) weight() (total int) {
	for _, p := range s.producers {
		for _, b := range p.blocks {
			total += block.Weight(b)
		}
	}
	return total
}

// decode finds the events and the seq of each of a producer's landings.
func (s *segment) decode(p *producer) error {
	if !s.heavy() {
		return s.scan(p, nil, func(*landing) {})
	}
	w := writers.Get().(*writer)
	defer writers.Put(w)
	return s.scan(p, &w.opened, func(l *landing) {
		w.block = block.Append(w.block[:0], w.cut(l, true))
		l.columns, l.row, l.amounts = nil, int32(len(p.cuts)), 0
		p.cuts = append(p.cuts, slices.Clone(w.block))
	})
}

// scan decodes a producer's blocks, and visits each landing once it has its events and its seq.
// Unless scratch is nil, every block is decoded there, so a landing's events last only for its visit.
func (s *segment) scan(p *producer, scratch *event.Columns, visit func(*landing)) error {
	landings, next := p.landings, event.Seq(0)
	for _, b := range p.blocks {
		c := scratch
		if c == nil {
			c = new(event.Columns)
		}
		if err := block.Decode(b, c); err != nil {
			return err
		}
		for row, amounts := 0, 0; row < c.Len(); landings = landings[1:] {
			if len(landings) == 0 || row+int(s.landings[landings[0]].count) > c.Len() {
				return errMalformed
			}
			l := &s.landings[landings[0]]
			if !l.restart {
				l.first = next
			}
			next = l.first + event.Seq(l.count)
			end := row + int(l.count)
			l.columns, l.row, l.amounts = c, int32(row), int32(amounts)
			for ; row < end; row++ {
				amounts += len(c.Shapes[c.Refs[row]].Meters)
			}
			visit(l)
		}
	}
	if len(landings) > 0 {
		return errMalformed
	}
	return nil
}

// sum finds the checksum of each landing of a decoded producer.
func (s *segment) sum(p *producer, w *writer) {
	var running runningSum
	for _, i := range p.landings {
		running.add(&s.landings[i], w.open(&s.landings[i]))
	}
}

// runningSum takes one producer's landings in order.
type runningSum struct {
	sum    event.Sum
	prints []event.Fingerprint // of the events of the last landing's block
}

// add sets the checksum of a landing, whose events are those of opened.
func (r *runningSum) add(l, opened *landing) {
	if opened.row == 0 {
		r.prints = opened.columns.Fingerprints(r.prints[:0])
	}
	if !l.restart {
		l.sum = r.sum.After(l.first, r.prints[opened.row:][:l.count])
	}
	r.sum = l.sum
}

func (s *segment) decodeOnce(p *producer) error {
	p.decoded.Do(func() { p.err = s.decode(p) })
	return p.err
}

// Entry implements seglog.Unpacked.
func (s *segment) Entry(i int) (kind uint8, data []byte, err error) { return s.rebuild(i, nil, true) }

// rebuild leaves only a count of each landing whose producer is not wanted. A nil function wants all.
func (s *segment) rebuild(i int, wanted func(producer int) bool, withIDs bool) (kind uint8, data []byte, err error) {
	if i < 0 || i >= len(s.entries) {
		return 0, nil, errMalformed
	}
	e, w := &s.entries[i], writers.Get().(*writer)
	defer writers.Put(w)
	w.landings = w.landings[:0]
	for j := e.from; j < e.to; j++ {
		if l := &s.landings[j]; wanted != nil && !wanted(l.producer.number) {
			w.append(&entry.Landing{Count: l.count})
		} else if err := s.add(w, l, withIDs); err != nil {
			return 0, nil, err
		}
	}
	return e.kind, slices.Concat(e.before, w.landings, e.after), nil
}

// add has w append a landing, once its producer is ready for that.
func (s *segment) add(w *writer, l *landing, withIDs bool) error {
	if p := l.producer; l.count > 0 {
		if err := s.decodeOnce(p); err != nil {
			return err
		}
		if withIDs {
			p.summed.Do(func() { s.sum(p, w) })
		}
	}
	w.add(l, withIDs)
	return nil
}

// writer is the memory for rebuilding landings.
type writer struct {
	landings, block []byte
	small, opened   event.Columns
	view            landing                       // of opened
	refs            [event.MaxColumnEvents]uint16 // from a large block's shapes to small's, plus 1
}

var writers = sync.Pool{New: func() any { return new(writer) }}

// open returns a decoded producer's landing with its columns. In a heavy segment they last until the next call.
func (w *writer) open(l *landing) *landing {
	if l.columns != nil {
		return l
	}
	if err := block.Decode(l.producer.cuts[l.row], &w.opened); err != nil {
		panic("pack: a block that was just encoded cannot be decoded: " + err.Error())
	}
	w.view = landing{producer: l.producer, count: l.count, first: l.first, columns: &w.opened}
	return &w.view
}

// add appends a landing. Without the ids it leaves out the sum too, which covers them.
func (w *writer) add(l *landing, withIDs bool) {
	whole := entry.Landing{Host: l.producer.host, Epoch: event.Epoch(l.producer.epoch), Bound: l.bound}
	if l.count > 0 {
		if l.columns == nil && withIDs {
			w.block = append(w.block[:0], l.producer.cuts[l.row]...)
		} else {
			w.block = block.Append(w.block[:0], w.cut(w.open(l), withIDs))
		}
		whole.FirstSeq, whole.Count, whole.Block = l.first, l.count, w.block
		if withIDs {
			whole.Sum = l.sum
		}
	}
	w.append(&whole)
}

func (w *writer) append(l *entry.Landing) {
	w.landings = l.AppendField(w.landings)
}

// appendMoves appends a landing's moves, indexed from its first event.
func (l *landing) appendMoves(dst []event.Move) []event.Move {
	moves, from := l.columns.Moves, int(l.row)
	at, _ := slices.BinarySearchFunc(moves, from, func(m event.Move, index int) int { return m.Index - index })
	for ; at < len(moves) && moves[at].Index < from+int(l.count); at++ {
		m := moves[at]
		m.Index -= from
		dst = append(dst, m)
	}
	return dst
}

// cut returns a landing's events with their shapes in order of first use, as a host builds them.
func (w *writer) cut(l *landing, withIDs bool) *event.Columns {
	c, from, to := l.columns, int(l.row), int(l.row)+int(l.count)
	small := &w.small
	small.Reset()
	amounts := int(l.amounts)
	for _, ref := range c.Refs[from:to] {
		if w.refs[ref] == 0 {
			small.Shapes = append(small.Shapes, c.Shapes[ref])
			w.refs[ref] = uint16(len(small.Shapes))
		}
		small.Refs = append(small.Refs, w.refs[ref]-1)
		amounts += len(c.Shapes[ref].Meters)
	}
	for _, ref := range c.Refs[from:to] {
		w.refs[ref] = 0
	}
	small.Times, small.Types = append(small.Times, c.Times[from:to]...), append(small.Types, c.Types[from:to]...)
	small.Amounts = append(small.Amounts, c.Amounts[l.amounts:amounts]...)
	small.Moves = l.appendMoves(small.Moves)
	for i := from; withIDs && i < to; i++ {
		small.IDs.Packed = append(small.IDs.Packed, c.IDs.At(i)...)
		small.IDs.Ends = append(small.IDs.Ends, uint32(len(small.IDs.Packed)))
	}
	if len(small.IDs.Packed) == 0 {
		small.IDs.Ends = small.IDs.Ends[:0]
	}
	return small
}
