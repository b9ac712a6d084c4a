package event

import (
	"encoding/binary"
	"iter"
	"strings"
	"time"
)

// Packed is a list of events to append, in less memory than their JSON. A slice of small events
// takes over three times that. The zero value is empty. It must not be copied.
type Packed struct {
	// Disposable lets an append free the events as it takes them, which lowers its peak of memory.
	// They are then gone even if it fails.
	Disposable bool

	chunks []string // rows, none of which spans two chunks
	last   strings.Builder
	row    []byte
	count  int
}

const packedChunkBytes = 8 << 10

// Len is the number of events.
func (p *Packed) Len() int { return p.count }

// Add normalizes e and appends a copy of it.
func (p *Packed) Add(e *Event) error {
	if err := e.Normalize(); err != nil {
		return err
	}
	row := appendRow(p.row[:0], e)
	if room := p.last.Cap(); p.last.Len()+len(row) > room {
		p.closeChunk()
		p.last.Grow(max(min(2*room, packedChunkBytes), len(row)))
	}
	p.last.Write(row)
	p.row, p.count = row, p.count+1
	return nil
}

// The first number of a row is the event's type and these bits, which say what follows its labels.
const (
	rowHasSizes = 1 << (4 + iota)
	rowHasDimensions
	rowIsTracked
	rowHasUptime

	rowType = rowHasSizes - 1
)

func headOf(e *Event) uint64 {
	head := uint64(e.Type)
	if e.Sizes != nil {
		head |= rowHasSizes
	}
	if e.Dimensions != nil {
		head |= rowHasDimensions
	}
	if e.Tracked {
		head |= rowIsTracked
	}
	if e.Hints != nil && e.Hints.Uptime.BootID != "" {
		head |= rowHasUptime
	}
	return head
}

func appendRow(row []byte, e *Event) []byte {
	head := headOf(e)
	row = binary.AppendUvarint(binary.AppendUvarint(row, head), uint64(e.Time))
	row = appendText(appendText(row, e.ID), e.Tenant)
	row = appendText(appendText(row, e.Sandbox), e.Hold)
	row = appendLabels(appendValues(row, e.Values), e.Labels)
	if e.Sizes != nil {
		row = appendValues(row, e.Sizes)
	}
	if e.Dimensions != nil {
		row = appendLabels(row, e.Dimensions)
	}
	if e.Tracked {
		row = appendText(appendText(append(row, byte(e.Note)), e.Change), e.Tracker)
	}
	if head&rowHasUptime != 0 {
		row = binary.AppendUvarint(appendText(row, e.Hints.Uptime.BootID), uint64(e.Hints.Uptime.Elapsed))
	}
	return row
}

func appendValues(row []byte, values []Value) []byte {
	row = binary.AppendUvarint(row, uint64(len(values)))
	for _, v := range values {
		row = binary.AppendVarint(appendText(row, v.Name), v.Amount)
	}
	return row
}

func appendLabels(row []byte, labels []Label) []byte {
	row = binary.AppendUvarint(row, uint64(len(labels)))
	for _, l := range labels {
		row = appendText(appendText(row, l.Name), l.Text)
	}
	return row
}

// Reset empties p.
func (p *Packed) Reset() {
	p.last.Reset()
	p.chunks, p.count = nil, 0
}

// Join moves all of q's events to the end of p.
func (p *Packed) Join(q *Packed) {
	p.closeChunk()
	q.closeChunk()
	p.chunks, p.count = append(p.chunks, q.chunks...), p.count+q.count
	q.chunks, q.count = nil, 0
}

func (p *Packed) closeChunk() {
	rows := p.last.String()
	if len(rows) < p.last.Cap()-p.last.Cap()/8 && p.last.Cap() >= packedChunkBytes {
		rows = strings.Clone(rows) // large rows left much of it unused
	}
	if p.last.Reset(); rows != "" {
		p.chunks = append(p.chunks, rows)
	}
}

// All yields each event with its index. The event and its slices are valid until the next one is
// yielded, and its strings for good.
func (p *Packed) All() iter.Seq2[int, *Event] { return p.each(false) }

// Drain is All, but empties p and lets go of its memory on the way.
func (p *Packed) Drain() iter.Seq2[int, *Event] { return p.each(true) }

// Take is Drain if p is Disposable, and otherwise All.
func (p *Packed) Take() iter.Seq2[int, *Event] { return p.each(p.Disposable) }

func (p *Packed) each(drain bool) iter.Seq2[int, *Event] {
	return func(yield func(int, *Event) bool) {
		p.closeChunk()
		chunks, i := p.chunks, 0
		if drain {
			p.chunks, p.count = nil, 0
		}
		var e Event
		r := rows{sizes: []Value{}, dimensions: []Label{}}
		for n, chunk := range chunks {
			if drain {
				chunks[n] = ""
			}
			for r.text, r.at = chunk, 0; r.at < len(chunk); i++ {
				if r.next(&e); !yield(i, &e) {
					return
				}
			}
		}
	}
}

// rows reads what Add wrote. The bytes never leave the process, so they need no checks.
type rows struct {
	text string
	at   int

	// Memory for an event's Sizes and Dimensions. Neither is nil.
	sizes      []Value
	dimensions []Label
}

func (r *rows) next(e *Event) {
	head := r.number()
	e.Type, e.Time = Type(head&rowType), Time(r.number())
	e.ID, e.Tenant, e.Sandbox, e.Hold = r.string(), r.string(), r.string(), r.string()
	e.Values, e.Labels = r.values(e.Values[:0]), r.labels(e.Labels[:0])
	e.Sizes, e.Dimensions = nil, nil
	e.Tracked, e.Boot, e.Note, e.Change, e.Tracker = head&rowIsTracked != 0, "", 0, "", ""
	if head&rowHasSizes != 0 {
		r.sizes = r.values(r.sizes[:0])
		e.Sizes = r.sizes
	}
	if head&rowHasDimensions != 0 {
		r.dimensions = r.labels(r.dimensions[:0])
		e.Dimensions = r.dimensions
	}
	if e.Tracked {
		e.Note, e.Change, e.Tracker = NoteKind(r.number()), r.string(), r.string()
	}
	if e.Hints = nil; head&rowHasUptime != 0 {
		e.Hints = &Hints{Uptime: Uptime{r.string(), time.Duration(r.number())}}
	}
}

func (r *rows) values(dst []Value) []Value {
	for range r.number() {
		name, n := r.string(), r.number()
		dst = append(dst, Value{name, int64(n>>1) ^ -int64(n&1)})
	}
	return dst
}

func (r *rows) labels(dst []Label) []Label {
	for range r.number() {
		dst = append(dst, Label{r.string(), r.string()})
	}
	return dst
}

func (r *rows) number() (n uint64) {
	for shift := uint(0); ; shift += 7 {
		b := r.text[r.at]
		r.at++
		if n |= uint64(b&0x7F) << (shift & 63); b < 0x80 {
			return n
		}
	}
}

func (r *rows) string() string {
	n := int(r.number())
	r.at += n
	return r.text[r.at-n : r.at]
}
