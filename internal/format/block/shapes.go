package block

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unicode/utf8"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// The text stream has each distinct string once, as a length and the bytes of event.PackID.
// The fields stream has, for each shape:
//
//	tenant | sandbox | a bit for each size it gives | their amounts, signed | count | meters | count | label names and texts
//
// There a string is 0 for the next one in the text, or the number, from 1, of one used before.
var sizeNames = [...]string{event.LeaseMS, event.MemoryMiB, event.VCPUMilli}

// Shapes share strings, so a small block could claim a great deal of text. Every shape's
// footprint, which is at most what event.Builder counts for it, comes out of this.
const maxShapeBytes = 2 * MaxBytes

const elementBytes = 32

func footprint(s *event.Shape, size int) int {
	return size + elementBytes*(len(s.Meters)+len(s.Labels))
}

func (w *writer) field(n int) { w.fields = binary.AppendUvarint(w.fields, uint64(n)) }

func (w *writer) string(s string) {
	if number, known := w.seen.Number(s); known {
		w.field(number + 1)
	} else {
		w.field(0)
		w.plane = event.PackID(w.plane[:0], s)
		w.text = varint.AppendSized(w.text, w.plane)
	}
}

func (w *writer) shapes(shapes []event.Shape) {
	w.fields, w.text = w.fields[:0], w.text[:0]
	total := 0
	for i := range shapes {
		s := &shapes[i]
		total += footprint(s, s.Size())
		w.string(s.Tenant)
		w.string(s.Sandbox)
		given := 0
		for _, v := range s.Sizes {
			given |= 1 << slices.Index(sizeNames[:], v.Name)
		}
		w.field(given)
		for _, v := range s.Sizes {
			w.fields = binary.AppendVarint(w.fields, v.Amount)
		}
		w.field(len(s.Meters))
		for _, name := range s.Meters {
			w.string(name)
		}
		w.field(len(s.Labels))
		for _, l := range s.Labels {
			w.string(l.Name)
			w.string(l.Text)
		}
	}
	if total > maxShapeBytes {
		panic("block: the events were not closed at FullBytes")
	}
	w.seen.Reset()
	w.number(len(shapes))
	w.sized(w.fields)
	w.sized(w.text)
}

// readText returns the strings, which share one allocation.
func (r *reader) readText() []string {
	const short = 16
	packed := varint.NewReader(r.sized(&r.plane))
	text, ends := r.text[:0], r.ends[:0]
	for packed.Len() > 0 && r.Check(len(ends) < maxShapeBytes/16) {
		s := packed.Take(packed.Limit(packed.Uint(), event.MaxBytes+1))
		if end := len(text); len(s) < short && cap(s) >= short && cap(text)-end >= short {
			*(*[short]byte)(text[end : end+short]) = [short]byte(s[:short]) // a copy of fixed size needs no call
			text = text[:end+len(s)]
		} else {
			text = event.UnpackID(text, s)
		}
		ends = append(ends, len(text))
	}
	r.text, r.ends = text, ends
	all, start, strings := string(text), 0, resize(&r.strings, len(ends))
	r.Check(!packed.Bad() && utf8.ValidString(all))
	for i, end := range ends {
		r.Check(end == len(all) || utf8.RuneStart(all[end]))
		strings[i], start = all[start:end], end
	}
	return strings
}

// fieldReader reads the fields stream.
type fieldReader struct {
	varint.Reader
	strings []string
	used    uint64 // of the strings
}

// string follows a reference to the text.
func (f *fieldReader) string(number uint64) string {
	if number == 0 {
		f.used++
		number = f.used
	}
	if !f.Check(number <= f.used && number <= uint64(len(f.strings))) {
		return ""
	}
	return f.strings[number-1]
}

func (r *reader) shapes(c *event.Columns, bare bool) {
	n := r.UpTo(event.MaxColumnEvents)
	f := fieldReader{Reader: varint.NewReader(r.sized(&r.fields))}
	f.strings = r.readText()
	c.Shapes = slices.Grow(c.Shapes, min(n, f.Len()))
	for total := 0; len(c.Shapes) < n && !f.Bad(); {
		if len(c.Shapes) == sampleShapes {
			c.SizePool, c.MeterPool, c.LabelPool = reserve(c.SizePool, n, &f), reserve(c.MeterPool, n, &f), reserve(c.LabelPool, n, &f)
		}
		s := event.Shape{Tenant: f.string(f.Uint()), Sandbox: f.string(f.Uint())}
		sizes, meters, labels := len(c.SizePool), len(c.MeterPool), len(c.LabelPool)
		for given := uint(f.Limit(f.Uint(), 1<<len(sizeNames)-1)); given != 0; given &= given - 1 {
			c.SizePool = append(c.SizePool, event.Value{Name: sizeNames[bits.TrailingZeros(given)], Amount: f.Int()})
		}
		for i := range f.Limit(f.Uint(), event.MaxValues-(len(c.SizePool)-sizes)) {
			name := f.string(f.Uint())
			f.Check(!event.IsSize(name) && (i == 0 || c.MeterPool[len(c.MeterPool)-1] < name))
			c.MeterPool = append(c.MeterPool, name)
		}
		var last string
		for i := range f.Limit(f.Uint(), event.MaxLabels) {
			name, text := f.string(f.Uint()), f.string(f.Uint())
			if !bare || name == event.AssumedLabel {
				f.Check(i == 0 || precedes(last, name))
				c.LabelPool, last = append(c.LabelPool, event.Label{Name: name, Text: text}), name
			}
		}
		s.Sizes, s.Meters, s.Labels = slices.Clip(c.SizePool[sizes:]), slices.Clip(c.MeterPool[meters:]), slices.Clip(c.LabelPool[labels:])
		size := s.Size()
		total += footprint(&s, size)
		f.Check(s.Tenant != "" && s.Sandbox != "" && size <= event.MaxBytes && total <= maxShapeBytes)
		c.AddShape(s)
	}
	r.Check(f.Done())
}

const sampleShapes = 4

// reserve makes room for n shapes like the sampleShapes that are in the pool. Growing there by steps
// would allocate five times as much.
func reserve[T any](pool []T, n int, f *fieldReader) []T {
	return slices.Grow(pool, min(len(pool)*(n-sampleShapes)/sampleShapes, f.Len(), maxShapeBytes/elementBytes))
}

// precedes is a < b, which the first bytes mostly decide.
func precedes(a, b string) bool { return a != "" && b != "" && a[0] < b[0] || a < b }
