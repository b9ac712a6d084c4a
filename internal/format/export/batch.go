package export

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/exactjson"
)

// batch steps through a batch's events for a text format. The format renders each shape once, as
// pieces of text, so most of an event is a copy.
type batch struct {
	cursor
	shapes  []shapeText // by ref
	text    []byte
	cuts    []int // where one piece of text ends and the next begins
	clock   clockText
	scratch []byte
}

// shapeText is the pieces between cuts[from], …, cuts[to-1]. It is zero until the shape is used.
type shapeText struct{ from, to int }

func (b *batch) start(first event.Seq, c *event.Columns) {
	b.cursor = startOf(first, c)
	b.shapes = slices.Grow(b.shapes[:0], len(c.Shapes))[:len(c.Shapes)]
	clear(b.shapes)
	b.text, b.cuts = b.text[:0], b.cuts[:0]
}

func (b *batch) place() *cursor { return &b.cursor }

// appendID appends the next event's id as a JSON member, if it has one.
func (b *batch) appendID(dst []byte) []byte {
	switch packed := b.c.IDs.At(b.next); {
	case len(packed) == 0:
		return dst
	case event.IsUUID(packed):
		return append(event.UnpackID(append(dst, `,"id":"`...), packed), '"')
	default:
		b.scratch = event.UnpackID(b.scratch[:0], packed)
		return appendString(append(dst, `,"id":`...), b.scratch)
	}
}

// pieces returns the cuts of the next event's shape. The first time, render adds to b.text, and
// calls cut between two pieces.
func (b *batch) pieces(render func(*event.Shape)) []int {
	ref := b.c.Refs[b.next]
	shape := &b.shapes[ref]
	if shape.to == 0 {
		shape.from = len(b.cuts)
		b.cut()
		render(&b.c.Shapes[ref])
		b.cut()
		shape.to = len(b.cuts)
	}
	return b.cuts[shape.from:shape.to]
}

func (b *batch) cut() { b.cuts = append(b.cuts, len(b.text)) }

// join appends pieces with one of the next event's amounts between each two.
func (b *batch) join(dst []byte, cuts []int, quote string) []byte {
	dst = append(dst, b.text[cuts[0]:cuts[1]]...)
	for k := 2; k < len(cuts); k++ {
		dst = append(exactjson.AppendInt(dst, b.amounts[k-2], quote), b.text[cuts[k-1]:cuts[k]]...)
	}
	return dst
}

// renderMembers renders a shape as JSON members, with a cut for each meter's amount.
func (b *batch) renderMembers(s *event.Shape) {
	b.text = appendString(append(b.text, `"tenant":`...), s.Tenant)
	if s.Sandbox != "" {
		b.text = appendString(append(b.text, `,"sandbox":`...), s.Sandbox)
	}
	if len(s.Sizes)+len(s.Meters) > 0 {
		b.text = appendValues(append(b.text, `,"values":`...), s, func(text []byte) []byte {
			b.cuts = append(b.cuts, len(text))
			return text
		})
	}
	if len(s.Labels) > 0 {
		b.text = appendLabels(append(b.text, `,"labels":`...), s.Labels)
	}
	if s.MoreSizes != nil {
		b.text = appendSizes(append(b.text, `,"sizes":`...), s.MoreSizes)
	}
	if s.Dimensions != nil {
		b.text = appendDimensions(append(b.text, `,"dimensions":`...), s.Dimensions)
	}
	if s.Tracked {
		b.text = appendString(append(b.text, `,"boot":`...), string(s.Boot))
	}
	if s.Change != "" {
		b.text = appendString(append(b.text, `,"change":`...), s.Change)
	}
	if s.Note != 0 {
		b.text = appendString(append(b.text, `,"note":`...), s.Note.String())
	}
	if s.Tracker != "" {
		b.text = appendString(append(b.text, `,"tracker":`...), s.Tracker)
	}
	if s.Down != event.Unset {
		b.text = appendString(append(b.text, `,"down":`...), s.Down.String())
	}
}

// appendValues appends an object, or nothing if the shape has no values. meter stands in for each
// amount that the shape does not hold.
func appendValues(dst []byte, s *event.Shape, meter func([]byte) []byte) []byte {
	if len(s.Sizes)+len(s.Meters) == 0 {
		return dst
	}
	comma := byte('{')
	eachValue(s, func(name string, size *int64) {
		if dst, comma = appendKey(dst, comma, name), ','; size != nil {
			dst = appendInt(dst, *size)
		} else {
			dst = meter(dst)
		}
	})
	return append(dst, '}')
}

// eachValue visits a shape's values in order of name. A meter has no size.
func eachValue(s *event.Shape, visit func(name string, size *int64)) {
	for sizes, meters := s.Sizes, s.Meters; len(sizes)+len(meters) > 0; {
		if len(meters) == 0 || len(sizes) > 0 && sizes[0].Name < meters[0] {
			visit(sizes[0].Name, &sizes[0].Amount)
			sizes = sizes[1:]
		} else {
			visit(meters[0], nil)
			meters = meters[1:]
		}
	}
}
