package block

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"unicode/utf8"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// The text stream has each distinct string once, as a length and the bytes of event.PackID.
// The fields stream has, for each shape:
//
//	tenant | sandbox | given | the built-in sizes' amounts, signed | count | meters | count | label names and texts
//
// From version 3 these follow, each only if given has its bit. Only version 4 has tracker and down.
//
//	boot | change | tracker | down | count, and each further size's name and signed amount | count, and dimension names and texts
//
// There a string is 0 for the next one in the text, or the number, from 1, of one used before.
var sizeNames = [...]string{event.LeaseMS, event.MemoryMiB, event.VCPUMilli}

// The bits of a shape's number "given". Version 2 has only the lowest three, one for each of sizeNames.
const (
	builtInSizes  = 1<<3 - 1
	hasBoot       = 1 << 3
	hasMoreSizes  = 1 << 4
	hasDimensions = 1 << 5
	hasChange     = 1 << 6
	noteShift     = 7 // the two bits from here are the event.NoteKind, or zero
	level2Given   = 1<<(noteShift+2) - 1
	hasTracker    = 1 << 9
	hasDown       = 1 << 10
	level3Given   = 1<<11 - 1
)

// Shapes share strings, so a small block could claim a great deal of text. Every shape's
// footprint, which is at most what event.Builder counts for it, comes out of this.
const maxShapeBytes = 2 * MaxBytes

const elementBytes = 32

func footprint(s *event.Shape, size int) int {
	return size + elementBytes*(len(s.Meters)+len(s.Labels)+len(s.MoreSizes)+len(s.Dimensions))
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
		w.field(givenBy(s))
		for _, v := range s.Sizes {
			w.fields = binary.AppendVarint(w.fields, v.Amount)
		}
		w.field(len(s.Meters))
		for _, name := range s.Meters {
			w.string(name)
		}
		w.labels(s.Labels)
		w.laterFields(s)
	}
	if total > maxShapeBytes {
		panic("block: the events were not closed at FullBytes")
	}
	w.seen.Reset()
	w.number(len(shapes))
	w.sized(w.fields)
	w.sized(w.text)
}

func givenBy(s *event.Shape) int {
	given := int(s.Note) << noteShift
	for _, v := range s.Sizes {
		given |= 1 << slices.Index(sizeNames[:], v.Name)
	}
	if s.Tracked {
		given |= hasBoot
	}
	if s.Change != "" {
		given |= hasChange
	}
	if s.MoreSizes != nil {
		given |= hasMoreSizes
	}
	if s.Dimensions != nil {
		given |= hasDimensions
	}
	if s.Tracker != "" {
		given |= hasTracker
	}
	if s.Down != event.Unset {
		given |= hasDown
	}
	return given
}

func (w *writer) labels(labels []event.Label) {
	w.field(len(labels))
	for _, l := range labels {
		w.string(l.Name)
		w.string(l.Text)
	}
}

func (w *writer) laterFields(s *event.Shape) {
	if s.Tracked {
		w.string(string(s.Boot))
	}
	if s.Change != "" {
		w.string(s.Change)
	}
	if s.Tracker != "" {
		w.string(s.Tracker)
	}
	if s.Down != event.Unset {
		w.field(int(s.Down))
	}
	if s.MoreSizes != nil {
		w.field(len(s.MoreSizes))
		for _, v := range s.MoreSizes {
			w.string(v.Name)
			w.fields = binary.AppendVarint(w.fields, v.Amount)
		}
	}
	if s.Dimensions != nil {
		w.labels(s.Dimensions)
	}
}

// readText returns the strings, which point into room, or share one allocation if room is nil.
func (r *reader) readText(room *[]byte) []string {
	const short = 16
	packed := varint.NewReader(r.sized(&r.plane))
	r.textBytes = packed.Len()
	scratch := cmp.Or(room, &r.text)
	text, ends := (*scratch)[:0], r.ends[:0]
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
	*scratch, r.ends = text, ends
	if room == nil {
		text = slices.Clone(text)
	}
	all, start, strings := unsafe.String(unsafe.SliceData(text), len(text)), 0, resize(&r.strings, len(ends))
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

// mostGiven is the highest number "given" that the block's version allows.
func (r *reader) mostGiven() int {
	switch {
	case r.level3:
		return level3Given
	case r.level2:
		return level2Given
	}
	return builtInSizes
}

func (r *reader) shapes(c *event.Columns, bare bool, text *[]byte) {
	n := r.UpTo(event.MaxColumnEvents)
	f := fieldReader{Reader: varint.NewReader(r.sized(&r.fields))}
	f.strings = r.readText(text)
	c.Shapes = slices.Grow(c.Shapes, min(n, f.Len()))
	mostGiven := r.mostGiven()
	for total := 0; len(c.Shapes) < n && !f.Bad(); {
		if len(c.Shapes) == sampleShapes {
			c.SizePool, c.MeterPool, c.LabelPool = reserve(c.SizePool, n, &f), reserve(c.MeterPool, n, &f), reserve(c.LabelPool, n, &f)
		}
		s := event.Shape{Tenant: f.string(f.Uint()), Sandbox: f.string(f.Uint())}
		sizes, meters, labels := len(c.SizePool), len(c.MeterPool), len(c.LabelPool)
		given := f.Limit(f.Uint(), mostGiven)
		for left := uint(given & builtInSizes); left != 0; left &= left - 1 {
			c.SizePool = append(c.SizePool, event.Value{Name: sizeNames[bits.TrailingZeros(left)], Amount: f.Int()})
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
		if given > builtInSizes {
			f.laterFields(c, &s, given)
		}
		size := s.Size()
		total += footprint(&s, size)
		f.Check(s.Tenant != "" && (s.Sandbox != "" || r.level2) && size <= event.MaxBytes && total <= maxShapeBytes)
		c.AddShape(s)
	}
	r.Check(f.Done())
}

// laterFields reads what follows a shape's labels, into s and the pools of c.
func (f *fieldReader) laterFields(c *event.Columns, s *event.Shape, given int) {
	s.Note = event.NoteKind(given & level2Given >> noteShift)
	if given&hasBoot != 0 {
		s.Tracked, s.Boot = true, event.Boot(f.string(f.Uint()))
	}
	if given&hasChange != 0 {
		s.Change = f.string(f.Uint())
	}
	if given&hasTracker != 0 {
		s.Tracker = f.string(f.Uint())
	}
	if given&hasDown != 0 {
		s.Down = event.Time(f.Limit(f.Uint(), int(event.MaxTime)))
	}
	if given&hasMoreSizes != 0 {
		start := len(c.SizePool)
		for range f.Limit(f.Uint(), event.MaxSizes) {
			c.SizePool = append(c.SizePool, event.Value{Name: f.string(f.Uint()), Amount: f.Int()})
		}
		s.MoreSizes = setFrom(c.SizePool, start)
	}
	if given&hasDimensions != 0 {
		start := len(c.LabelPool)
		for range f.Limit(f.Uint(), event.MaxDimensions) {
			c.LabelPool = append(c.LabelPool, event.Label{Name: f.string(f.Uint()), Text: f.string(f.Uint())})
		}
		s.Dimensions = setFrom(c.LabelPool, start)
	}
	f.Check(s.CheckLevel2Fields() == nil && s.CheckLevel3Fields() == nil)
}

// setFrom returns the end of a pool as a set that was given. So the result is never nil.
func setFrom[T any](pool []T, start int) []T {
	if start == len(pool) {
		return []T{}
	}
	return slices.Clip(pool[start:])
}

const sampleShapes = 4

// reserve makes room for n shapes like the sampleShapes that are in the pool. Growing there by steps
// would allocate five times as much.
func reserve[T any](pool []T, n int, f *fieldReader) []T {
	return slices.Grow(pool, min(len(pool)*(n-sampleShapes)/sampleShapes, f.Len(), maxShapeBytes/elementBytes))
}

// precedes is a < b, which the first bytes mostly decide.
func precedes(a, b string) bool { return a != "" && b != "" && a[0] < b[0] || a < b }
