package block

import (
	"encoding/binary"
	"math/bits"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Token is one byte of a shape's numbers or, from FirstString on, the index of a string plus FirstString.
type Token uint32

// FirstString is the Token of the string with index 0.
const FirstString Token = 256

// The parts of a shape, in the order in which a block has them.
const (
	PartNames  = iota // the tenant and the sandbox: always two strings
	PartValues        // "given", the built-in sizes and the meters' names
	PartLabels
	PartOrigin // the boot, the change, the tracker and down
	PartSets   // the further sizes and the dimensions
	Parts
)

// Outline says where a shape's parts lie among the tokens: part i is from Cuts[i] up to Cuts[i+1].
type Outline struct {
	Cuts   [Parts + 1]int32
	Meters int32
}

// Pieces is a block taken apart, with no string made or checked. That is several times quicker than Decode,
// and is all that is needed to store each shape once for many blocks. The zero value is ready.
type Pieces struct {
	Version byte
	Strings [][]byte // as event.PackID gives them, in order of first use
	Tokens  []Token
	Shapes  []Outline
	Types   []event.Type
	Refs    []uint16
	Numbers []byte // the block's times, amounts and moves, as they are encoded
	IDs     []byte // likewise

	fields, text []byte // the streams, decompressed
	room         [2][]byte
	tail         []byte // all that follows the text
}

// Part returns the tokens of one part of a shape.
func (p *Pieces) Part(shape *Outline, part int) []Token {
	return p.Tokens[shape.Cuts[part]:shape.Cuts[part+1]]
}

// Split replaces p with the pieces of a block, which may point into data. It reports false for a block
// that has no events, a malformed layout, or a stream of over mostBytes.
// It checks much less than Decode does.
func (p *Pieces) Split(data []byte, mostBytes int) bool {
	r := readers.Get().(*reader)
	defer readers.Put(r)
	r.begin(data, mostBytes)
	events, shapes := r.UpTo(event.MaxColumnEvents), r.UpTo(event.MaxColumnEvents)
	p.fields = r.sized(&p.room[0])
	p.text = r.sized(&p.room[1])
	if r.Bad() || events == 0 || shapes == 0 || !p.splitText() || !p.splitFields(shapes) {
		return false
	}
	unread := func() []byte { return data[len(data)-r.Len():] }
	p.Version, p.tail = data[0], unread()
	amounts := p.splitKeys(r, events)
	numbers := unread()
	r.skipNumbers(events, amounts)
	p.Numbers, p.IDs = numbers[:len(numbers)-r.Len()], unread()
	return !r.Bad()
}

func (p *Pieces) splitText() bool {
	text := varint.NewReader(p.text)
	for p.Strings = p.Strings[:0]; text.Len() > 0; {
		p.Strings = append(p.Strings, text.Take(text.Limit(text.Uint(), MaxBytes)))
	}
	return text.Done()
}

// tokenizer turns the fields stream into tokens.
type tokenizer struct {
	fields []byte
	at     int     // in fields; past the end after a fault
	tokens []Token // with room for one for each byte of fields
	made   int32
	used   Token // of the strings
}

// numbers copies so many numbers, a byte to a token, and returns the first byte.
func (t *tokenizer) numbers(count int) (first int) {
	fields, tokens, at, made := t.fields, t.tokens, t.at, t.made
	if at < len(fields) {
		first = int(fields[at])
	}
	for ; count > 0 && at < len(fields); at, made = at+1, made+1 {
		tokens[made] = Token(fields[at])
		count -= int(^fields[at] >> 7)
	}
	t.at, t.made = at+count, made
	return first
}

// string takes one reference to a string. One of over two bytes is a fault, as small blocks have none.
func (t *tokenizer) string() {
	var number Token
	switch at := t.at; {
	case at < len(t.fields) && t.fields[at] < 0x80:
		number, t.at = Token(t.fields[at]), at+1
	case at+1 < len(t.fields) && t.fields[at+1] < 0x80:
		number, t.at = Token(t.fields[at]&0x7F)|Token(t.fields[at+1])<<7, at+2
	default:
		number = t.used + 1
	}
	if number > t.used {
		t.at = len(t.fields) + 1
		return
	}
	if number == 0 {
		t.used++
		number = t.used
	}
	t.tokens[t.made] = FirstString + number - 1
	t.made++
}

// count takes a number of up to two bytes, such as the length of a list.
func (t *tokenizer) count() int {
	from := t.at
	count := t.numbers(1)
	if count >= 0x80 && t.at == from+2 && t.at <= len(t.fields) {
		return count&0x7F | int(t.fields[from+1])<<7
	}
	return count
}

func (t *tokenizer) strings(count int) {
	for range count {
		t.string()
	}
}

func (p *Pieces) splitFields(shapes int) bool {
	t := tokenizer{fields: p.fields, tokens: resize(&p.Tokens, len(p.fields))}
	for p.Shapes = p.Shapes[:0]; len(p.Shapes) < shapes && t.at < len(t.fields); {
		var s Outline
		s.Cuts[PartNames] = t.made
		t.strings(2)
		s.Cuts[PartValues] = t.made
		given := t.count()
		t.numbers(bits.OnesCount(uint(given & builtInSizes)))
		s.Meters = int32(t.count())
		t.strings(int(s.Meters))
		s.Cuts[PartLabels] = t.made
		t.strings(2 * t.count())
		s.Cuts[PartOrigin] = t.made
		t.strings(bits.OnesCount(uint(given & (hasBoot | hasChange | hasTracker))))
		t.numbers(bits.OnesCount(uint(given & hasDown)))
		s.Cuts[PartSets] = t.made
		if given&hasMoreSizes != 0 {
			for range t.count() {
				t.string()
				t.numbers(1)
			}
		}
		if given&hasDimensions != 0 {
			t.strings(2 * t.count())
		}
		s.Cuts[Parts] = t.made
		p.Shapes = append(p.Shapes, s)
	}
	p.Tokens = p.Tokens[:t.made]
	return len(p.Shapes) == shapes && t.at == len(t.fields) && int(t.used) == len(p.Strings)
}

// splitKeys returns how many amounts the events have.
func (p *Pieces) splitKeys(r *reader, events int) (amounts int) {
	shift := shapeBits(len(p.Shapes))
	p.Types, p.Refs = p.Types[:0], p.Refs[:0]
	for _, key := range r.ints(&r.values, events) {
		ref, kind := key&(1<<shift-1), uint64(key>>shift)
		if !r.Check(ref < int64(len(p.Shapes)) && kind <= uint64(event.Note-event.Claim)) {
			return 0
		}
		p.Types, p.Refs = append(p.Types, event.Claim+event.Type(kind)), append(p.Refs, uint16(ref))
		amounts += int(p.Shapes[ref].Meters)
	}
	return amounts
}

// AppendPlain appends the block that was last split, with the streams of its shapes decompressed.
// It copies those streams and the rest of the block, and so does not depend on how they were taken apart.
func (p *Pieces) AppendPlain(dst []byte) []byte {
	return append(p.appendShapes(dst, p.fields, p.text), p.tail...)
}

func (p *Pieces) appendShapes(dst, fields, text []byte) []byte {
	dst = binary.AppendUvarint(append(dst, p.Version), uint64(len(p.Refs)))
	dst = binary.AppendUvarint(dst, uint64(len(p.Shapes)))
	for _, stream := range [][]byte{fields, text} {
		dst = append(binary.AppendUvarint(dst, uint64(len(stream))), streamRaw)
		dst = append(dst, stream...)
	}
	return dst
}

// Append appends the block that the exported fields make, with its shapes uncompressed. It uses only the length of Shapes.
func (p *Pieces) Append(dst []byte) []byte {
	w := getWriter()
	defer writers.Put(w)
	fields, text, next := w.fields[:0], w.text[:0], FirstString
	for _, token := range p.Tokens {
		switch {
		case token < FirstString:
			fields = append(fields, byte(token))
		case token == next:
			fields, next = append(fields, 0), next+1
		default:
			fields = binary.AppendUvarint(fields, uint64(token-FirstString+1))
		}
	}
	for _, s := range p.Strings {
		text = varint.AppendSized(text, s)
	}
	w.fields, w.text, w.out = fields, text, p.appendShapes(dst, fields, text)
	w.keys(p.Types, p.Refs, len(p.Shapes))
	dst, w.out = w.out, nil
	return append(append(dst, p.Numbers...), p.IDs...)
}

// InOrderOfUse reports whether events use all of so many shapes, and first use them in order. A host's blocks do.
func InOrderOfUse(refs []uint16, shapes int) bool {
	used := 0
	for _, ref := range refs {
		if int(ref) > used {
			return false
		}
		used = max(used, int(ref)+1)
	}
	return used == shapes
}
