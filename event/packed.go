package event

import (
	"encoding/binary"
	"iter"
	"strings"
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
	row := p.row[:0]
	number := func(n uint64) { row = binary.AppendUvarint(row, n) }
	text := func(s string) { row = append(binary.AppendUvarint(row, uint64(len(s))), s...) }
	number(uint64(e.Type))
	number(uint64(e.Time))
	text(e.ID)
	text(e.Tenant)
	text(e.Sandbox)
	text(e.Hold)
	number(uint64(len(e.Values)))
	for _, v := range e.Values {
		text(v.Name)
		number(uint64(v.Amount<<1 ^ v.Amount>>63))
	}
	number(uint64(len(e.Labels)))
	for _, l := range e.Labels {
		text(l.Name)
		text(l.Text)
	}
	if room := p.last.Cap(); p.last.Len()+len(row) > room {
		p.closeChunk()
		p.last.Grow(max(min(2*room, packedChunkBytes), len(row)))
	}
	p.last.Write(row)
	p.row, p.count = row, p.count+1
	return nil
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
		for n, chunk := range chunks {
			if drain {
				chunks[n] = ""
			}
			for r := (rows{text: chunk}); r.at < len(chunk); i++ {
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
}

func (r *rows) next(e *Event) {
	e.Type, e.Time = Type(r.number()), Time(r.number())
	e.ID, e.Tenant, e.Sandbox, e.Hold = r.string(), r.string(), r.string(), r.string()
	e.Values, e.Labels = e.Values[:0], e.Labels[:0]
	for range r.number() {
		name, n := r.string(), r.number()
		e.Values = append(e.Values, Value{name, int64(n>>1) ^ -int64(n&1)})
	}
	for range r.number() {
		e.Labels = append(e.Labels, Label{r.string(), r.string()})
	}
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
