package block

import (
	"math/bits"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Skimmer gives the Gist of each of a batch's shapes, and makes a whole shape only when asked. What it returns is valid
// until the next batch. The zero value is ready.
type Skimmer struct {
	Gists []Gist
	// IDBytes is how many bytes at the end of the block are its ids. NoIDs can take their place.
	IDBytes int

	decoded []event.Shape // those of Take, or nil after Skim
	columns event.Columns
	reader  *reader  // its own, since text points into that
	text    []byte   // the text stream
	words   []word   // the strings in that, from 1 on
	numbers []uint64 // the fields stream, with the number of a word in the place of each 0 that stands for one
	strings []byte   // the words that have been unpacked
	packed  []byte
	shape   event.Shape
	pools   event.Columns // of shape
	numbered
}

type word struct {
	hash       Hash // zero until it is needed
	at, length uint32
	assumed    bool // whether it is event.AssumedLabel
}

// Skim decodes a block as DecodeBare does, but leaves out the Shapes. It is for blocks that a cell has checked:
// it refuses only what it cannot read.
func (s *Skimmer) Skim(data []byte) (*event.Columns, error) {
	c := &s.columns
	c.Reset()
	s.Gists, s.IDBytes, s.decoded, s.strings, s.table = s.Gists[:0], 0, nil, s.strings[:0], nil
	if err := checkHead(data); err != nil {
		return nil, err
	}
	if s.reader == nil {
		s.reader = readers.Get().(*reader)
	}
	r := s.reader
	r.begin(data, MaxBytes)
	if n := r.UpTo(event.MaxColumnEvents); n > 0 {
		hasMeters := s.readShapes()
		r.keys(c, n, len(s.Gists))
		r.times(c, n)
		if hasMeters && !r.Bad() {
			s.readAmounts()
		}
		r.moves(c)
		s.IDBytes = len(r.Take(r.Len()))
	}
	if !r.Done() {
		return nil, ErrMalformed
	}
	return c, nil
}

func (s *Skimmer) readAmounts() {
	n := 0
	for _, ref := range s.columns.Refs {
		n += s.Gists[ref].Meters
	}
	s.reader.Check(n <= maxAmounts)
	s.reader.ints(&s.columns.Amounts, n)
}

// mostFields is more numbers than any shape has.
const mostFields = 32 + event.MaxValues + 2*(event.MaxLabels+event.MaxSizes+event.MaxDimensions)

// readNumbers decodes all of the fields, and returns how many there are. It has no branch, since their lengths are hard
// to predict. A shape that begins among them can be read to its end with no check.
func (s *Skimmer) readNumbers(fields []byte) int {
	numbers := resize(&s.numbers, len(fields)+mostFields)
	var value, shift, n uint64
	for _, b := range fields {
		more := uint64(int64(int8(b)) >> 7)
		value |= uint64(b&0x7F) << (shift & 63)
		numbers[n] = value
		n, value, shift = n+1+more, value&more, (shift+7)&more
	}
	return int(n)
}

func (s *Skimmer) readWords() {
	s.text = s.reader.sized(&s.reader.text)
	text, words := varint.NewReader(s.text), append(s.words[:0], word{})
	for text.Len() > 0 && text.Check(len(words) <= maxShapeBytes/16) {
		packed := text.Take(text.Limit(text.Uint(), event.MaxBytes+1))
		at := len(s.text) - text.Len() - len(packed)
		const padded = len(event.AssumedLabel) + 1
		assumed := len(packed) == padded && string(packed[:padded-1]) == event.AssumedLabel
		words = append(words, word{at: uint32(at), length: uint32(len(packed)), assumed: assumed})
	}
	s.words = words
	s.reader.Check(!text.Bad())
}

// cursor goes through a Skimmer's numbers.
type cursor struct {
	numbers    []uint64
	at         int
	used, last uint64 // of the words
	bad        bool
}

func (c *cursor) number() uint64 {
	c.at++
	return c.numbers[c.at-1]
}

func (c *cursor) signed() int64 {
	n := c.number()
	return int64(n>>1) ^ -int64(n&1)
}

func (c *cursor) upTo(limit int) int {
	n := c.number()
	if n > uint64(limit) {
		c.bad, n = true, 0
	}
	return int(n)
}

// word follows a reference to the text, and leaves the word's number in its place.
func (c *cursor) word() uint64 {
	n := c.numbers[c.at]
	isNext := uint64(int64(n-1) >> 63)
	c.used -= isNext
	if n |= c.used & isNext; n > c.last {
		c.bad, n = true, 0
	}
	c.numbers[c.at] = n
	c.at++
	return n
}

func (s *Skimmer) readShapes() (hasMeters bool) {
	r := s.reader
	n := r.UpTo(event.MaxColumnEvents)
	count := s.readNumbers(r.sized(&r.fields))
	s.readWords()
	c, mostGiven := cursor{numbers: s.numbers, last: uint64(len(s.words) - 1)}, r.mostGiven()
	gists := resize(&s.Gists, min(n, count))
	for i := 0; i < len(gists) && r.Check(c.at < count); i++ {
		s.readGist(&gists[i], &c, mostGiven)
		hasMeters = hasMeters || gists[i].Meters > 0
	}
	r.Check(!c.bad && c.at == count && len(gists) == n)
	return hasMeters
}

func (s *Skimmer) readGist(g *Gist, c *cursor, mostGiven int) {
	name, form := emptyHash, emptyHash
	g.fields = c.at
	name.addHash(s.hashOf(c.word()))
	name.addHash(s.hashOf(c.word()))
	given := c.upTo(mostGiven)
	for left := uint(given & builtInSizes); left != 0; left &= left - 1 {
		g.amounts[bits.TrailingZeros(left)] = c.signed()
	}
	g.Meters = c.upTo(event.MaxValues)
	form.addNumber(uint64(given | g.Meters<<16))
	for range g.Meters {
		form.addHash(s.hashOf(c.word()))
	}
	for range c.upTo(event.MaxLabels) {
		if label, text := c.word(), c.word(); s.words[label].assumed {
			form.addHash(s.hashOf(text))
		}
	}
	g.Boot, g.Change, g.Down = "", "", event.Unset
	if given&hasBoot != 0 {
		g.Boot = event.Boot(s.stringOf(c.word()))
	}
	if given&hasChange != 0 {
		g.Change = s.stringOf(c.word())
	}
	if given&hasTracker != 0 {
		c.word()
	}
	if given&hasDown != 0 {
		g.Down = event.Time(c.upTo(int(event.MaxTime)))
	}
	if given&hasMoreSizes != 0 {
		sizes := c.upTo(event.MaxSizes)
		form.addNumber(uint64(sizes))
		for range sizes {
			form.addHash(s.hashOf(c.word()))
			form.addNumber(c.number())
		}
	}
	if given&hasDimensions != 0 {
		for range 2 * c.upTo(event.MaxDimensions) {
			form.addHash(s.hashOf(c.word()))
		}
	}
	g.Name, g.Form, g.given = name.name(), form, given
}

func (s *Skimmer) hashOf(number uint64) *Hash {
	w := &s.words[number]
	if w.hash[0] == 0 {
		w.hash = s.hashPacked(s.text[w.at:][:w.length])
	}
	return &w.hash
}

func (s *Skimmer) hashPacked(packed []byte) Hash {
	if len(packed) > uuidBytes { // which could be packed in more than one way
		s.packed = event.PackID(s.packed[:0], unsafe.String(&packed[0], len(packed)-1))
		packed = s.packed
	}
	return hashOf(packed)
}

func (s *Skimmer) stringOf(number uint64) string {
	w := &s.words[number]
	text := s.text[w.at:][:w.length]
	if len(text) > uuidBytes {
		text = text[:len(text)-1]
	} else if at := len(s.strings); len(text) == uuidBytes {
		s.strings = event.UnpackID(s.strings, text)
		text = s.strings[at:]
	}
	return unsafe.String(unsafe.SliceData(text), len(text))
}

// Names returns a shape's tenant and sandbox.
func (s *Skimmer) Names(shape int) (tenant, sandbox string) {
	if s.decoded != nil {
		return s.decoded[shape].Tenant, s.decoded[shape].Sandbox
	}
	if s.table != nil {
		return s.table.NameOf(s.rows.Shapes[shape].Key, &s.strings)
	}
	words := s.numbers[s.Gists[shape].fields:]
	return s.stringOf(words[0]), s.stringOf(words[1])
}

// PackedNames is Names as event.PackID gives them. They are valid until the next call of any method.
func (s *Skimmer) PackedNames(shape int) (tenant, sandbox []byte) {
	if s.table != nil {
		return s.table.PackedNameOf(s.rows.Shapes[shape].Key)
	}
	tenantText, sandboxText := s.Names(shape)
	s.packed = event.PackID(s.packed[:0], tenantText)
	middle := len(s.packed)
	s.packed = event.PackID(s.packed, sandboxText)
	return s.packed[:middle], s.packed[middle:]
}

// Shape returns the whole of a shape. Only its strings outlast the next call.
func (s *Skimmer) Shape(number int) *event.Shape {
	if s.decoded != nil {
		return &s.decoded[number]
	}
	if s.table != nil {
		s.pools.Reset()
		s.shape = s.table.Shape(s.rows.Shapes[number], &s.pools, &s.strings, true)
		return &s.shape
	}
	g, shape, pools := &s.Gists[number], &s.shape, &s.pools
	c := cursor{numbers: s.numbers, at: g.fields}
	next := func() string { return s.stringOf(c.number()) }
	*shape = event.Shape{Tenant: next(), Sandbox: next(), Tracked: g.Tracked(), Boot: g.Boot, Change: g.Change, Down: g.Down}
	shape.Note = event.NoteKind(g.given & level2Given >> noteShift)
	pools.Reset()
	pools.SizePool = append(pools.SizePool, g.Sizes(new([len(sizeNames)]event.Value))...)
	c.at += 1 + len(pools.SizePool)
	for range c.number() {
		pools.MeterPool = append(pools.MeterPool, next())
	}
	for range c.number() {
		if label := (event.Label{Name: next(), Text: next()}); label.Name == event.AssumedLabel {
			pools.LabelPool = append(pools.LabelPool, label)
		}
	}
	shape.Sizes, shape.Meters, shape.Labels = pools.SizePool, pools.MeterPool, pools.LabelPool
	c.at += bits.OnesCount(uint(g.given & (hasBoot | hasChange)))
	if g.given&hasTracker != 0 {
		shape.Tracker = next()
	}
	c.at += bits.OnesCount(uint(g.given & hasDown))
	if g.given&hasMoreSizes != 0 {
		for range c.number() {
			pools.SizePool = append(pools.SizePool, event.Value{Name: next(), Amount: c.signed()})
		}
		shape.MoreSizes = setFrom(pools.SizePool, len(shape.Sizes))
	}
	if g.given&hasDimensions != 0 {
		for range c.number() {
			pools.LabelPool = append(pools.LabelPool, event.Label{Name: next(), Text: next()})
		}
		shape.Dimensions = setFrom(pools.LabelPool, len(shape.Labels))
	}
	return shape
}
