package generation

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

var (
	// ErrUnfit marks events that need an ordinary block.
	ErrUnfit = errors.New("the events do not fit a numbered block")
	// ErrMisnumbered marks a block that an Encoder has thrown away, because it did not read back as the events that were given.
	ErrMisnumbered = errors.New("a numbered block did not read back as its events")
)

// Encoder numbers one producer's events. The zero value is ready, and its first block begins a generation.
//
// It knows its definitions only by their hashes. A collision, like any other fault, shows when the block is read back.
type Encoder struct {
	table  *Table // as a reader has it after the last block
	unsent []byte // the definitions that the next block begins with

	numbers               map[uint64]uint32 // by hash, of each layout, form and word, and of the latest subject of each name
	subjects              []knownSubject
	layouts, forms, words uint32
	events                int
	running               int // the names that have not been stopped
}

// knownSubject has a number for each part of a subject that an event may give. Those of the built-in sizes come first.
type knownSubject struct {
	parts   [len(sizeNames) + 3]uint64
	earlier int32 // the subject before it with the same name, or -1
	stopped bool  // on the latest subject of a name
}

// encoding is the scratch space of one Append. Thousands of encoders may share a process, so they keep none.
type encoding struct {
	*Encoder
	definitions, columns, scratch []byte
	keys                          []Key
	subjectOf                     []int32 // for each shape, or -1
	expander
	back event.Columns
	text []byte
}

var encodings = sync.Pool{New: func() any { return new(encoding) }}

// Begin makes the next block begin a generation.
func (e *Encoder) Begin() { *e = Encoder{} }

// Begun reports whether the next block continues a generation.
func (e *Encoder) Begun() bool { return e.table != nil }

// Resume prepares for a block that follows the given definitions, which are those that have landed. The next block defines
// again whatever came after them. If they are not of the present generation, it begins another.
func (e *Encoder) Resume(landed Mark) {
	if landed == e.table.Mark() && e.Begun() {
		return
	}
	if landed.Bytes == 0 || !e.table.has(landed) {
		e.Begin()
		return
	}
	text := e.table.text
	p := preface{to: landed, definitions: text[:landed.Bytes]}
	e.unsent = slices.Concat(text[landed.Bytes:], e.unsent)
	if e.table, _ = (*Table)(nil).After(p.append(nil)); e.table == nil { // the mark is inside a definition
		e.Begin()
	}
}

// full reports whether the next block might take the generation past a limit.
func (e *Encoder) full() bool {
	return len(e.subjects) > maxSubjects-MaxEvents || e.table.Mark().Bytes > MaxBytes/2 || e.forms > maxForms*3/4 || e.layouts > maxLayouts*3/4
}

// stale reports whether most of the generation's subjects are no longer in use. Every reader holds those in memory.
func (e *Encoder) stale() bool {
	const few, perRunning = 1024, 8
	return len(e.subjects) > few+perRunning*e.running
}

// Append appends a block of the events, the first of which has the given seq. They must be valid. After an error,
// which is ErrUnfit or ErrMisnumbered, they need an ordinary block, and the Encoder can go on.
//
// A generation that is full or stale ends early. But if it has filled before its subjects were used twice each, the next would
// too, and ordinary blocks are smaller. No events then fit until Begin is called.
func (e *Encoder) Append(dst []byte, first event.Seq, c *event.Columns) ([]byte, error) {
	if !fits(c) || e.full() && e.events < 2*len(e.subjects) {
		return dst, ErrUnfit
	}
	if e.full() || e.stale() {
		e.Begin()
	}
	if e.numbers == nil {
		e.numbers = map[uint64]uint32{}
	}
	x := encodings.Get().(*encoding)
	defer encodings.Put(x)
	x.Encoder, x.definitions, e.unsent = e, append(x.definitions[:0], e.unsent...), nil
	defer func() { x.Encoder = nil }()
	x.number(c)
	e.events += c.Len()
	before := e.table.Mark()
	if len(e.subjects) > maxSubjects || e.layouts > maxLayouts || e.forms > maxForms || int(before.Bytes)+len(x.definitions) > MaxBytes {
		e.Begin()
		return dst, ErrUnfit
	}
	p := preface{events: c.Len(), from: before.Bytes, to: Mark{CRC: crc.Update(before.CRC, x.definitions)}, definitions: x.definitions}
	x.encodeColumns(c)
	x.prints = c.Fingerprints(x.prints[:0])
	const fixed = 32
	out := p.append(slices.Grow(dst, fixed+len(x.definitions)+len(x.columns)+len(c.IDs.Packed)))
	out = binary.LittleEndian.AppendUint64(out, uint64(event.Sum(0).After(first, x.prints)))
	out = appendIDs(varint.AppendSized(out, x.columns), c)
	if err := x.readBack(out[len(dst):], c); err != nil {
		e.Begin()
		return dst, fmt.Errorf("%w: %w", ErrMisnumbered, err)
	}
	return out, nil
}

func fits(c *event.Columns) bool {
	for i := range c.Shapes {
		if !shapeFits(&c.Shapes[i]) {
			return false
		}
	}
	for i := range c.IDs.Ends {
		if len(c.IDs.At(i)) > maxText {
			return false
		}
	}
	return 0 < c.Len() && c.Len() <= MaxEvents
}

func shapeFits(s *event.Shape) bool {
	return len(s.Tenant) <= maxText && len(s.Sandbox) <= maxText && len(s.Labels) <= maxList && len(s.Meters) <= maxList &&
		!slices.ContainsFunc(s.Labels, func(l event.Label) bool { return len(l.Name) > maxName || len(l.Text) > maxText }) &&
		!slices.ContainsFunc(s.Meters, func(name string) bool { return len(name) > maxName }) &&
		!slices.ContainsFunc(s.Sizes, func(v event.Value) bool { return v.Amount < 0 })
}

// readBack reads a block as any reader will, and compares every field of its events with the originals.
func (x *encoding) readBack(block []byte, c *event.Columns) (err error) {
	if x.table, err = x.table.After(block); err != nil {
		return err
	}
	back := &x.back
	defer back.Reset()
	if _, err := x.expand(x.table, block, back, false, &x.text); err != nil {
		return err
	}
	if !slices.Equal(back.Times, c.Times) || !slices.Equal(back.Types, c.Types) || !slices.Equal(back.Amounts, c.Amounts) || !slices.Equal(back.Moves, c.Moves) {
		return errors.New("a column differs")
	}
	for i, ref := range c.Refs {
		if !equalShapes(&back.Shapes[back.Refs[i]], &c.Shapes[ref]) || !bytes.Equal(back.IDs.At(i), c.IDs.At(i)) {
			return fmt.Errorf("event %d of the block differs", i)
		}
	}
	return nil
}

func equalShapes(a, b *event.Shape) bool {
	return a.Tenant == b.Tenant && a.Sandbox == b.Sandbox &&
		slices.Equal(a.Sizes, b.Sizes) && slices.Equal(a.Meters, b.Meters) && slices.Equal(a.Labels, b.Labels) &&
		slices.Equal(a.MoreSizes, b.MoreSizes) && (a.MoreSizes == nil) == (b.MoreSizes == nil) &&
		slices.Equal(a.Dimensions, b.Dimensions) && (a.Dimensions == nil) == (b.Dimensions == nil) &&
		a.Tracked == b.Tracked && a.Boot == b.Boot && a.Change == b.Change && a.Note == b.Note && a.Tracker == b.Tracker && a.Down == b.Down
}

func (x *encoding) encodeColumns(c *event.Columns) {
	out := appendKeys(appendTimes(x.columns[:0], c.Times), x.keys)
	for _, amount := range c.Amounts {
		out = binary.AppendVarint(out, amount)
	}
	for _, ref := range c.Refs {
		if change := c.Shapes[ref].Change; change != "" {
			out, _ = hex.AppendDecode(out, []byte(change)) // a valid change is hex
		}
	}
	x.columns = appendMoves(out, c)
}

// number gives each event its key, and defines whatever the generation lacks.
func (x *encoding) number(c *event.Columns) {
	keys, subjectOf := resize(&x.keys, c.Len()), resize(&x.subjectOf, len(c.Shapes))
	for i := range subjectOf {
		subjectOf[i] = -1
	}
	for i, ref := range c.Refs {
		s, kind := &c.Shapes[ref], c.Types[i]
		if subjectOf[ref] < 0 || kind.IsStop() {
			subjectOf[ref] = x.subject(s, kind.IsStop())
		}
		keys[i] = Key{Subject: uint16(subjectOf[ref]), Form: uint8(x.form(s, kind))}
	}
}

// What is hashed for Encoder.numbers begins with defLayout, defForm or one of these.
const (
	hashedName = defSubject + iota
	hashedLabel
	hashedTenant // a tenant never takes a label's word, or Defined would miss it
)

// numberOf returns the number of the layout or form in x.scratch, and defines it if it is new.
func (x *encoding) numberOf(count *uint32) uint32 {
	hash := xxh3.Hash(x.scratch)
	number, known := x.numbers[hash]
	if !known {
		number, *count = *count, *count+1
		x.numbers[hash], x.definitions = number, append(x.definitions, x.scratch...)
	}
	return number
}

func (x *encoding) form(s *event.Shape, kind event.Type) uint32 {
	parts := builtInOf(s) | bit(len(s.Labels) > 0)*hasLabels | bit(s.MoreSizes != nil)*hasMoreSizes | bit(s.Dimensions != nil)*hasDimensions |
		bit(s.Tracked)*isTracked | bit(s.Change != "")*hasChange | bit(s.Sandbox == "")*isUnnamed
	def := binary.AppendUvarint(append(x.scratch[:0], defForm, byte(kind)), parts)
	def = binary.AppendUvarint(append(def, byte(s.Note)), uint64(s.Down))
	if s.Tracked {
		def = varint.AppendSized(varint.AppendSized(def, s.Boot), s.Tracker)
	}
	def = append(def, byte(len(s.Meters)))
	for _, name := range s.Meters {
		def = varint.AppendSized(def, name)
	}
	x.scratch = def
	return x.numberOf(&x.forms)
}

func builtInOf(s *event.Shape) (sizes uint64) {
	for _, v := range s.Sizes {
		sizes |= 1 << slices.Index(sizeNames[:], v.Name)
	}
	return sizes
}

// partsOf returns a number for each part that the shape gives, and zero for the others.
func (x *encoding) partsOf(s *event.Shape) (k knownSubject) {
	for _, v := range s.Sizes {
		k.parts[slices.Index(sizeNames[:], v.Name)] = uint64(v.Amount) + 1
	}
	rest := k.parts[len(sizeNames):]
	if len(s.Labels) > 0 {
		rest[0] = x.hashOf(s.Labels)
	}
	if s.Dimensions != nil {
		rest[1] = x.hashOf(s.Dimensions)
	}
	if s.MoreSizes != nil {
		x.scratch = x.scratch[:0]
		for _, v := range s.MoreSizes {
			x.scratch = binary.AppendVarint(varint.AppendSized(x.scratch, v.Name), v.Amount)
		}
		rest[2] = xxh3.Hash(x.scratch) | 1
	}
	return k
}

func (x *encoding) hashOf(labels []event.Label) uint64 {
	text := x.scratch[:0]
	for _, l := range labels {
		text = varint.AppendSized(varint.AppendSized(text, l.Name), l.Text)
	}
	x.scratch = text
	return xxh3.Hash(text) | 1
}

// gives reports whether k has every part that the other has.
func (k *knownSubject) gives(other *knownSubject) bool {
	for i, part := range other.parts {
		if part != 0 && part != k.parts[i] {
			return false
		}
	}
	return true
}

// subject returns one that has every part of the shape. stops says that the event ends its sandbox's run.
func (x *encoding) subject(s *event.Shape, stops bool) int32 {
	const depth = 4 // a sandbox whose labels change with every event must not have them all searched
	x.scratch = append(varint.AppendSized(append(x.scratch[:0], hashedName), s.Tenant), s.Sandbox...)
	name := xxh3.Hash(x.scratch)
	wanted := x.partsOf(s)
	wanted.earlier, wanted.stopped = -1, stops
	if latest, known := x.numbers[name]; known {
		wanted.earlier = int32(latest)
		x.running -= int(bit(!x.subjects[latest].stopped))
		x.subjects[latest].stopped = stops
	}
	x.running += int(bit(!stops))
	for at, left := wanted.earlier, depth; at >= 0 && left > 0; at, left = x.subjects[at].earlier, left-1 {
		if x.subjects[at].gives(&wanted) {
			return at
		}
	}
	x.defineSubject(s, wanted.earlier)
	x.numbers[name] = uint32(len(x.subjects))
	x.subjects = append(x.subjects, wanted)
	return int32(len(x.subjects) - 1)
}

// defineSubject takes an earlier subject with the same name, or -1.
func (x *encoding) defineSubject(s *event.Shape, earlier int32) {
	layout := x.layout(s)
	start, kind := len(x.definitions), defSubject
	if earlier >= 0 {
		x.definitions, kind = binary.AppendUvarint(x.definitions, uint64(earlier)), defAgain
	} else {
		x.scratch = event.PackID(x.scratch[:0], s.Sandbox)
		if s.Sandbox == "" { // every subject must make a valid event with a form that has a sandbox
			x.scratch = append(x.scratch, '-')
		}
		x.definitions = varint.AppendSized(x.definitions, x.scratch)
		x.word(s.Tenant, hashedTenant)
	}
	terms := len(x.definitions)
	x.definitions = binary.AppendUvarint(x.definitions, uint64(layout))
	for _, sizes := range [...][]event.Value{s.Sizes, s.MoreSizes} {
		for _, v := range sizes {
			x.definitions = binary.AppendUvarint(x.definitions, uint64(v.Amount))
		}
	}
	for _, labels := range [...][]event.Label{s.Labels, s.Dimensions} {
		for _, l := range labels {
			x.word(l.Text, hashedLabel)
		}
	}
	x.scratch = binary.AppendUvarint(x.scratch[:0], uint64(kind+2*(len(x.definitions)-terms)))
	x.definitions = slices.Insert(x.definitions, start, x.scratch...)
}

func (x *encoding) layout(s *event.Shape) uint32 {
	def := append(x.scratch[:0], defLayout, byte(builtInOf(s)), byte(len(s.MoreSizes)))
	for _, v := range s.MoreSizes {
		def = varint.AppendSized(def, v.Name)
	}
	for _, labels := range [...][]event.Label{s.Labels, s.Dimensions} {
		def = append(def, byte(len(labels)))
		for _, l := range labels {
			def = varint.AppendSized(def, l.Name)
		}
	}
	x.scratch = def
	return x.numberOf(&x.layouts)
}

func (x *encoding) word(text string, use byte) {
	x.scratch = append(append(x.scratch[:0], use), text...)
	hash := xxh3.Hash(x.scratch)
	number, known := x.numbers[hash]
	x.definitions = binary.AppendUvarint(x.definitions, uint64(number))
	if known {
		return
	}
	x.scratch = event.PackID(x.scratch[:0], text)
	x.definitions = varint.AppendSized(x.definitions, x.scratch)
	if getsNumber(len(text)) {
		x.words++
		x.numbers[hash] = x.words
	}
}
