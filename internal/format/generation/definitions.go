package generation

import (
	"iter"
	"math/bits"
	"slices"
	"unicode/utf8"
	"unique"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// The first number of a definition. That of a subject has twice the bytes of its terms added.
const (
	defLayout = iota
	defForm
	defSubject
	defAgain
)

// The parts of a form. The lowest three are the built-in sizes, in the order of sizeNames.
const (
	builtInSizes = 1<<len(sizeNames) - 1

	hasLabels     = 1 << 3
	hasMoreSizes  = 1 << 4
	hasDimensions = 1 << 5
	isTracked     = 1 << 6
	hasChange     = 1 << 7
	isUnnamed     = 1 << 8 // the event has no sandbox
	allParts      = 1<<9 - 1
)

var sizeNames = [...]string{event.LeaseMS, event.MemoryMiB, event.VCPUMilli}

// State is all that checking a block needs of the definitions before it. The zero value is before any generation.
// A copy of a State is independent of it.
type State struct {
	Mark
	words, subjects int
	layouts         []layoutHead // copies share these two, so they never have room to grow
	forms           []formHead
}

type layoutHead struct{ amounts, labels, dimensions uint8 }

type formHead struct {
	kind      event.Type
	meters    uint8
	hasChange bool
}

// Follow moves s past a block, and reads only its definitions. If the block does not continue s, or is malformed, s becomes zero.
func (s *State) Follow(h *Head) {
	if s.define(&h.preface, nil) != nil {
		*s = State{}
	}
}

// Check moves s past a block, having checked that the block continues s and has valid events. Those are left in rows,
// with their times and moves. After an error s is as it was.
func (s *State) Check(h *Head, rows *Rows) error {
	after := *s
	if err := after.define(&h.preface, nil); err != nil {
		return err
	}
	if !rows.read(h, &after) || !rows.readIDs(h, &after) {
		return ErrMalformed
	}
	*s = after
	return nil
}

// define takes the definitions of a preface. t is nil, or the table that has s, whose text must end with them.
func (s *State) define(p *preface, t *Table) error {
	if !p.continues(s.Mark) {
		return ErrUndefined
	}
	if p.from == 0 {
		*s = State{}
	}
	s.Mark = p.to
	r := varint.NewReader(p.definitions)
	for r.Len() > 0 {
		start := len(p.definitions) - r.Len()
		switch kind := r.Uint(); kind {
		case defLayout:
			l := readLayout(&r)
			r.Check(len(s.layouts) < maxLayouts)
			head := layoutHead{uint8(bits.OnesCount(l.builtIn) + len(l.moreSizes)), uint8(len(l.labels)), uint8(len(l.dimensions))}
			if s.layouts = slices.Clip(append(s.layouts, head)); t != nil && !r.Bad() {
				t.layouts = append(t.layouts, sharedLayouts.of(p.definitions[start:len(p.definitions)-r.Len()], func() layout { return l }))
			}
		case defForm:
			f := readForm(&r)
			r.Check(len(s.forms) < maxForms)
			head := formHead{f.kind, uint8(len(f.meters)), f.parts&hasChange != 0}
			if s.forms = slices.Clip(append(s.forms, head)); t != nil && !r.Bad() {
				t.forms = append(t.forms, sharedForms.of(p.definitions[start:len(p.definitions)-r.Len()], f.outlined))
			}
		default:
			s.defineSubject(&r, kind, t)
		}
	}
	if !r.Done() {
		return ErrMalformed
	}
	return nil
}

// subject is where the parts of one start in its table's text.
type subject struct{ sandbox, tenant, terms uint32 }

// offset is where r is in the text, while r reads the last definitions.
func (s *State) offset(r *varint.Reader) uint32 { return s.Bytes - uint32(r.Len()) }

func splitKind(kind uint64) (again bool, termBytes uint64) {
	return kind%2 == defAgain%2, (kind - defSubject) / 2
}

// Defined yields the tenant and the sandbox of each subject with a new name that a checked block or preface defines. It needs no
// table, and so the tenant is empty if the generation has had it before. The strings are valid until the next are yielded.
func Defined(block []byte) iter.Seq2[string, string] {
	return func(yield func(tenant, sandbox string) bool) {
		var room []byte
		whole := varint.NewReader(block)
		for r := varint.NewReader(readPreface(&whole).definitions); r.Len() > 0; room = room[:0] {
			switch kind := r.Uint(); kind {
			case defLayout:
				readLayout(&r)
			case defForm:
				readForm(&r)
			default:
				again, termBytes := splitKind(kind)
				var tenant, sandbox string
				if !again {
					sandbox = unpack(r.Sized(), &room)
				}
				if r.Uint() == 0 && !again {
					tenant = unpack(r.Sized(), &room)
				}
				if r.Take(r.Limit(termBytes, r.Len())); !again && !yield(tenant, sandbox) {
					return
				}
			}
		}
	}
}

// unpack returns a text that points into the packed one, or into room if it is a UUID.
func unpack(packed []byte, room *[]byte) string {
	text := unpadded(packed)
	if start := len(*room); len(packed) == uuidBytes {
		*room = event.UnpackID(*room, packed)
		text = (*room)[start:]
	}
	return unsafe.String(unsafe.SliceData(text), len(text))
}

func (s *State) defineSubject(r *varint.Reader, kind uint64, t *Table) {
	var place subject
	again, termBytes := splitKind(kind)
	if !again {
		place.sandbox = s.offset(r)
		readText(r, 1, maxText)
		place.tenant = s.readWord(r, 1, maxText, t)
	} else if earlier := r.UpTo(s.subjects - 1); t != nil && !r.Bad() {
		place = t.subjects[earlier]
	}
	place.terms = s.offset(r)
	number := r.Limit(r.Uint(), len(s.layouts)-1)
	if !r.Check(!r.Bad() && s.subjects < maxSubjects) {
		return
	}
	l := s.layouts[number]
	for range l.amounts {
		r.Check(int64(r.Uint()) >= 0)
	}
	for range l.labels {
		s.readWord(r, 0, maxText, t)
	}
	for range l.dimensions {
		s.readWord(r, 0, maxName, t)
	}
	r.Check(uint64(s.offset(r)-place.terms) == termBytes)
	if s.subjects++; t != nil {
		t.subjects = append(withRoom(t.subjects, 1), place)
	}
}

// readWord checks a word whose text must have between so many bytes. With a table, it returns where that text is.
// A word with a number is short enough for any use, and not empty.
func (s *State) readWord(r *varint.Reader, least, most int, t *Table) (at uint32) {
	if number := r.Limit(r.Uint(), s.words); number > 0 {
		if t != nil {
			at = t.words[number-1]
		}
		return at
	}
	at = s.offset(r)
	if getsNumber(readText(r, least, most)) {
		if s.words++; t != nil {
			t.words = append(withRoom(t.words, 1), at)
		}
	}
	return at
}

func getsNumber(textBytes int) bool { return 0 < textBytes && textBytes <= maxName }

// readText checks a packed text, and returns its length when unpacked.
func readText(r *varint.Reader, least, most int) int {
	const uuidText = 36
	packed := r.Take(r.Limit(r.Uint(), most+1))
	if len(packed) == uuidBytes {
		return uuidText
	}
	text := unpadded(packed)
	r.Check(len(text) >= least && utf8.Valid(text))
	return len(text)
}

// unpadded returns a packed text that is not a UUID.
func unpadded(packed []byte) []byte {
	if len(packed) > uuidBytes {
		return packed[:len(packed)-1]
	}
	return packed
}

func readNames(r *varint.Reader, most int) (names []string) {
	for i := range r.UpTo(most) {
		name := unique.Make(string(r.Take(r.UpTo(maxName)))).Value() // a fleet's tables then share a few strings, which stay in the cache
		r.Check(utf8.ValidString(name) && (i == 0 || names[i-1] < name))
		names = append(names, name)
	}
	return names
}

type layout struct {
	builtIn                       uint
	moreSizes, labels, dimensions []string
}

func readLayout(r *varint.Reader) (l layout) {
	l.builtIn = uint(r.UpTo(builtInSizes))
	l.moreSizes, l.labels, l.dimensions = readNames(r, event.MaxSizes), readNames(r, maxList), readNames(r, event.MaxDimensions)
	var sample event.Shape
	for _, name := range l.moreSizes {
		sample.MoreSizes = append(sample.MoreSizes, event.Value{Name: name})
	}
	for _, name := range l.dimensions {
		sample.Dimensions = append(sample.Dimensions, event.Label{Name: name})
	}
	r.Check(sample.CheckLevel2Fields() == nil)
	return l
}

type form struct {
	outline FormOutline // only in a table
	kind    event.Type
	note    event.NoteKind
	parts   uint
	down    event.Time
	boot    event.Boot
	tracker string
	meters  []string
}

func readForm(r *varint.Reader) (f form) {
	f.kind, f.parts = event.Type(r.UpTo(int(event.Note))), uint(r.UpTo(allParts))
	f.note, f.down = event.NoteKind(r.UpTo(int(event.Missing))), event.Time(r.UpTo(int(event.MaxTime)))
	if f.parts&isTracked != 0 {
		f.boot, f.tracker = event.Boot(r.Sized()), string(r.Sized())
	}
	f.meters = readNames(r, maxList)
	r.Check(f.valid())
	return f
}

// valid reports whether the form makes a valid event of a subject that has every part.
func (f *form) valid() bool {
	sample := f.shape()
	sample.Meters = f.meters
	if f.parts&isUnnamed == 0 {
		sample.Sandbox = "any"
	}
	if f.parts&builtInSizes != 0 {
		sample.Sizes = []event.Value{{Name: event.LeaseMS}}
	}
	if f.parts&hasMoreSizes != 0 {
		sample.MoreSizes = []event.Value{}
	}
	if f.parts&hasDimensions != 0 {
		sample.Dimensions = []event.Label{}
	}
	if f.parts&hasChange != 0 {
		sample.Change = "000000000000"
	}
	return f.kind.Valid() && !slices.ContainsFunc(f.meters, event.IsSize) &&
		sample.CheckType(f.kind) == nil && sample.CheckLevel2Fields() == nil && sample.CheckLevel3Fields() == nil
}

// shape has the fields that the form gives by itself, but for its meters.
func (f *form) shape() event.Shape {
	return event.Shape{Tracked: f.parts&isTracked != 0, Boot: f.boot, Tracker: f.tracker, Note: f.note, Down: f.down}
}
