package generation

import (
	"bytes"
	"encoding/hex"
	"iter"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Table is a generation's definitions up to some block. It reads that block and the earlier ones. It never changes,
// so any goroutine may use it. The nil Table has no definitions.
type Table struct {
	state  State
	serial uint64
	// The tables of a generation share these lists. Only the first table to follow this one may append in place.
	text     []byte   // the definitions as they came
	words    []uint32 // where each is in text
	subjects []subject
	layouts  []*layout
	forms    []*form
	followed atomic.Bool
}

var serials atomic.Uint64

// Mark names the table's definitions.
func (t *Table) Mark() Mark {
	if t == nil {
		return Mark{}
	}
	return t.state.Mark
}

// Serial is the same for two tables of this process only if the definitions of one begin with all those of the other. It is not zero.
func (t *Table) Serial() uint64 { return t.serial }

// Subjects counts the table's subjects.
func (t *Table) Subjects() int {
	if t == nil {
		return 0
	}
	return len(t.subjects)
}

// Bytes is about the memory that the table takes.
func (t *Table) Bytes() int {
	const fixed, perList = 256, 192 // as if no other table shared those
	return fixed + cap(t.text) + 4*cap(t.words) + int(unsafe.Sizeof(subject{}))*cap(t.subjects) + perList*(len(t.layouts)+len(t.forms))
}

// has reports whether the table's definitions begin with those that m names.
func (t *Table) has(m Mark) bool {
	return t != nil && (m == t.state.Mark || m.Bytes < t.state.Bytes && crc.Of(t.text[:m.Bytes]) == m.CRC)
}

// Reads reports whether the table has all the definitions that a block needs.
func (t *Table) Reads(block []byte) bool {
	r := varint.NewReader(block)
	p := readPreface(&r)
	return !r.Bad() && t.has(p.to)
}

// After returns the table for a block or a preface that follows t's. That is t itself if the block defines nothing new.
// The result shares no memory with the block.
func (t *Table) After(block []byte) (*Table, error) {
	r := varint.NewReader(block)
	p := readPreface(&r)
	known := t.Mark().Bytes
	switch {
	case r.Bad():
		return nil, ErrMalformed
	case p.from > 0 && t.has(p.to), p.to == t.Mark():
		return t, nil
	case p.from > 0 && p.from < known && known < p.to.Bytes && bytes.HasPrefix(p.definitions, t.text[p.from:]):
		p.from, p.definitions = known, p.definitions[known-p.from:]
	}
	if !p.continues(t.Mark()) {
		return nil, ErrUndefined
	}
	next := t.successor(p.from == 0)
	next.text = append(withRoom(next.text, len(p.definitions)), p.definitions...)
	if err := next.state.define(&p, next); err != nil {
		return nil, err
	}
	return next, nil
}

// successor returns a table to append to, which is empty or else equal to t.
func (t *Table) successor(empty bool) *Table {
	switch {
	case empty:
		return t.emptyLike()
	case t.followed.CompareAndSwap(false, true):
		return &Table{state: t.state, serial: t.serial, text: t.text, words: t.words, subjects: t.subjects, layouts: t.layouts, forms: t.forms}
	}
	return &Table{
		state: t.state, serial: serials.Add(1), text: slices.Clone(t.text), words: slices.Clone(t.words),
		subjects: slices.Clone(t.subjects), layouts: slices.Clone(t.layouts), forms: slices.Clone(t.forms),
	}
}

// emptyLike returns the start of another generation, with room for as much as t has. A host's next is much like its last.
func (t *Table) emptyLike() *Table {
	next := &Table{serial: serials.Add(1)}
	if t != nil {
		next.text, next.words, next.subjects = withRoom(next.text, len(t.text)), withRoom(next.words, len(t.words)), withRoom(next.subjects, len(t.subjects))
	}
	return next
}

// withRoom is slices.Grow, but leaves only an eighth to spare. A biller has a table for each of its hosts.
func withRoom[T any](values []T, more int) []T {
	if n := len(values) + more; n > cap(values) {
		return append(slices.Grow([]T(nil), n+len(values)/8+min(len(values), 16)), values...)
	}
	return values
}

// AppendPreface appends a preface with the table's definitions after the first from bytes. from is zero, or the Mark.Bytes
// of an earlier table of the generation.
func (t *Table) AppendPreface(dst []byte, from uint32) []byte {
	p := preface{from: from, to: t.state.Mark, definitions: t.text[from:]}
	return p.append(dst)
}

// Read replaces rows with a block's events, without their ids.
func (t *Table) Read(h *Head, rows *Rows) error {
	if !t.has(h.to) {
		return ErrUndefined
	}
	if !rows.read(h, &t.state) {
		return ErrMalformed
	}
	rows.findShapes(&t.state)
	return nil
}

// Expand replaces c with a block's events, the first of which has the given seq. It checks them against the block's
// share of the journal's checksum, so it fails if the ids have been cut. c's ids may point into the block.
func (t *Table) Expand(block []byte, first event.Seq, c *event.Columns) error {
	x := expanders.Get().(*expander)
	defer expanders.Put(x)
	share, err := x.expand(t, block, c, false, nil)
	if err != nil {
		return err
	}
	if x.prints = c.Fingerprints(x.prints[:0]); event.Sum(0).After(first, x.prints) != share {
		c.Reset()
		return ErrChecksum
	}
	return nil
}

// ExpandBare is Expand without the ids, and so without the checksum, and without any label but event.AssumedLabel.
// Unless text is nil, c's strings may point into it, and it is reused.
func (t *Table) ExpandBare(block []byte, c *event.Columns, text *[]byte) error {
	x := expanders.Get().(*expander)
	defer expanders.Put(x)
	_, err := x.expand(t, block, c, true, text)
	return err
}

// expander is the scratch space of one expansion.
type expander struct {
	rows   Rows
	prints []event.Fingerprint
}

var expanders = sync.Pool{New: func() any { return new(expander) }}

func (x *expander) expand(t *Table, block []byte, c *event.Columns, bare bool, text *[]byte) (share event.Sum, err error) {
	h, err := HeadOf(block)
	rows := &x.rows
	rows.Columns = *c // so the events are read straight into the caller's memory
	if err == nil {
		err = t.Read(&h, rows)
	}
	if err == nil && !bare && !rows.readIDs(&h, &t.state) {
		err = ErrMalformed
	}
	*c, rows.Columns = rows.Columns, event.Columns{}
	if err != nil {
		c.Reset()
		return 0, err
	}
	if text == nil {
		fresh := make([]byte, 0, 2*uuidBytes*len(rows.Shapes)+8*uuidBytes)
		text = &fresh
	}
	*text = (*text)[:0]
	c.Shapes = slices.Grow(c.Shapes, len(rows.Shapes))
	for _, s := range rows.Shapes {
		c.AddShape(t.Shape(s, c, text, bare))
	}
	return h.Share, nil
}

// packedAt returns the sized text at an offset.
func (t *Table) packedAt(offset uint32) []byte {
	r := varint.NewReader(t.text[offset:])
	return r.Take(int(r.Uint()))
}

// Name returns a subject's tenant and sandbox. They may point into room, to which it appends. The subject of
// usage with no sandbox has a made-up one.
func (t *Table) Name(subject int, room *[]byte) (tenant, sandbox string) {
	packedTenant, packedSandbox := t.packedName(&t.subjects[subject])
	return unpack(packedTenant, room), unpack(packedSandbox, room)
}

func (t *Table) packedName(s *subject) (tenant, sandbox []byte) {
	return t.packedAt(s.tenant), t.packedAt(s.sandbox)
}

// NameOf is Name for a shape, whose sandbox may be empty.
func (t *Table) NameOf(k Key, room *[]byte) (tenant, sandbox string) {
	packedTenant, packedSandbox := t.PackedNameOf(k)
	return unpack(packedTenant, room), unpack(packedSandbox, room)
}

// PackedNameOf is NameOf for names as event.PackID gives them, which point into the table.
func (t *Table) PackedNameOf(k Key) (tenant, sandbox []byte) {
	if tenant, sandbox = t.packedName(&t.subjects[k.Subject]); t.forms[k.Form].parts&isUnnamed != 0 {
		sandbox = nil
	}
	return tenant, sandbox
}

// Names yields the Name of each subject from a number on. The strings are valid until the next are yielded.
func (t *Table) Names(from int) iter.Seq2[string, string] {
	return func(yield func(tenant, sandbox string) bool) {
		var room []byte
		for i := from; i < t.Subjects() && yield(t.Name(i, &room)); i++ {
			room = room[:0]
		}
	}
}

// Shape makes a whole shape. Its slices are appended to the pools of c, and some of its strings to room.
// A bare shape has no label but event.AssumedLabel.
func (t *Table) Shape(numbered Shape, c *event.Columns, room *[]byte, bare bool) event.Shape {
	f, place := t.forms[numbered.Form], &t.subjects[numbered.Subject]
	s := f.shape()
	s.Tenant, s.Sandbox = t.NameOf(numbered.Key, room)
	if start := len(*room); numbered.Change != nil {
		*room = hex.AppendEncode(*room, numbered.Change[:])
		s.Change = unsafe.String(&(*room)[start], event.ChangeBytes)
	}
	c.MeterPool = append(c.MeterPool, f.meters...)
	s.Meters = slices.Clip(c.MeterPool[len(c.MeterPool)-len(f.meters):])

	r := varint.NewReader(t.text[place.terms:])
	l := t.layouts[r.Uint()]
	start := len(c.SizePool)
	for left := l.builtIn; left != 0; left &= left - 1 {
		if amount := int64(r.Uint()); f.parts&left&-left != 0 {
			c.SizePool = append(c.SizePool, event.Value{Name: sizeNames[bits.TrailingZeros(left)], Amount: amount})
		}
	}
	s.Sizes = slices.Clip(c.SizePool[start:])
	start = len(c.SizePool)
	for _, name := range l.moreSizes {
		if amount := int64(r.Uint()); f.parts&hasMoreSizes != 0 {
			c.SizePool = append(c.SizePool, event.Value{Name: name, Amount: amount})
		}
	}
	s.MoreSizes = setOf(c.SizePool[start:], f.parts&hasMoreSizes != 0)
	start = len(c.LabelPool)
	for _, name := range l.labels {
		if f.parts&hasLabels != 0 && (!bare || name == event.AssumedLabel) {
			c.LabelPool = append(c.LabelPool, event.Label{Name: name, Text: unpack(t.word(&r), room)})
		} else {
			skipWord(&r)
		}
	}
	s.Labels = slices.Clip(c.LabelPool[start:])
	if start = len(c.LabelPool); f.parts&hasDimensions != 0 {
		for _, name := range l.dimensions {
			c.LabelPool = append(c.LabelPool, event.Label{Name: name, Text: unpack(t.word(&r), room)})
		}
		s.Dimensions = setOf(c.LabelPool[start:], true)
	}
	return s
}

// word reads one in the table's text, and returns it packed.
func (t *Table) word(r *varint.Reader) []byte {
	if number := r.Uint(); number > 0 {
		return t.packedAt(t.words[number-1])
	}
	return r.Sized()
}

func skipWord(r *varint.Reader) {
	if r.Uint() == 0 {
		r.Sized()
	}
}

// setOf returns further sizes or dimensions as a shape has them: nil only if they were not given.
func setOf[T any](items []T, given bool) []T {
	switch {
	case !given:
		return nil
	case len(items) == 0:
		return []T{}
	}
	return slices.Clip(items)
}
