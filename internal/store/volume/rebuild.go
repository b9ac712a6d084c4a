package volume

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
)

// No volume has a numbered block or an entry that is larger than these.
const maxBlockBytes, maxEntryBytes = 256 << 10, 16 << 20

// Entry implements seglog.Unpacked.
func (c *Chunk) Entry(i int) (kind uint8, data []byte, err error) {
	return c.entry(i, everyProducer)
}

// Sifted is Entry, except that a numbered landing has nothing but its count, unless its
// producer has the wanted host, tenant and sandbox. It takes no account of times.
func (c *Chunk) Sifted(i int, wanted entry.Wanted) (kind uint8, data []byte, err error) {
	candidates := c.Table.candidates(wanted)
	return c.entry(i, func(producer int) bool { return candidates[producer] })
}

// Outline is Entry, except that every numbered landing has nothing but its count. The Table has those landings' names.
func (c *Chunk) Outline(i int) (kind uint8, data []byte, err error) {
	return c.entry(i, func(int) bool { return false })
}

// TakenApart reports whether an entry is live and has landings that can be left out.
func (c *Chunk) TakenApart(i int) bool {
	return i >= 0 && i < len(c.entries) && c.entries[i].from < c.entries[i].to
}

func everyProducer(int) bool { return true }

func (c *Chunk) entry(i int, wanted func(producer int) bool) (kind uint8, data []byte, err error) {
	err = c.build(i, wanted, func(parts [][]byte) { kind, data = c.entries[i].kind, bytes.Join(parts, nil) })
	return kind, data, err
}

// build calls use with an entry in consecutive parts, which are valid only during the call.
func (c *Chunk) build(i int, wanted func(producer int) bool, use func(parts [][]byte)) error {
	if i < 0 || i >= len(c.entries) {
		return errMalformed
	}
	e := &c.entries[i]
	landings, events := c.landings[e.from:e.to], 0
	for j := range landings {
		if wanted(landings[j].producer) {
			events += len(landings[j].codes)
		}
	}
	var used [workers]*builder
	var errs [workers]error
	share(len(landings), events, func(worker, from, to int) {
		used[worker] = builders.Get().(*builder)
		errs[worker] = used[worker].build(c, landings[from:to], wanted)
	})
	parts := [][]byte{e.before}
	for _, b := range used {
		if b != nil {
			defer builders.Put(b)
			parts = append(parts, b.landings)
		}
	}
	if err := cmp.Or(errs[:]...); err != nil {
		return err
	}
	use(append(parts, e.after))
	return nil
}

// builder is the memory for rebuilding entries.
type builder struct {
	landings, block []byte
	pieces          block.Pieces
	shapes          []shape
	labels          [][]block.Token
	strings         []uint32 // the table's number of each string of the block
	slots           []slot
}

// slot maps the table's token for a string to the block's. Zero is empty.
type slot struct{ inTable, inBlock block.Token }

var builders = sync.Pool{New: func() any { return new(builder) }}

// build puts landings in b.landings. It fails if they pass the limits.
func (b *builder) build(c *Chunk, landings []landing, wanted func(producer int) bool) error {
	b.landings = b.landings[:0]
	for i := range landings {
		l := &landings[i]
		whole := l.Landing
		switch {
		case l.version == 0:
		case !wanted(l.producer):
			whole = entry.Landing{Count: l.Count}
		case len(b.landings) > maxEntryBytes || !b.buildBlock(c, l):
			return errMalformed
		default:
			whole.Block = b.block
		}
		b.landings = whole.AppendField(b.landings)
	}
	return nil
}

// buildBlock works in passes, each of which looks up many things in the table. The processor then waits for them all at once.
func (b *builder) buildBlock(c *Chunk, l *landing) bool {
	p := &b.pieces
	p.Version, p.Numbers, p.IDs = l.version, l.numbers, l.ids
	b.findShapes(l.codes, c.operands[l.operands:], c.Table.producers[l.producer].subjects)
	if !b.spellShapes(c.Table) {
		return false
	}
	b.renumberStrings()
	p.Strings = p.Strings[:0]
	textBytes := 0
	for _, number := range b.strings {
		text := c.Table.strings.at(number)
		p.Strings, textBytes = append(p.Strings, text), textBytes+len(text)
	}
	if textBytes > maxBlockBytes {
		return false
	}
	b.block = p.Append(b.block[:0])
	clear(p.Strings) // or the pool would keep the table
	clear(b.labels)
	return true
}

func (b *builder) findShapes(codes []byte, operands []uint32, subjects []shape) {
	shapes, types, refs := b.shapes[:0], b.pieces.Types[:0], b.pieces.Refs[:0]
	for _, code := range codes {
		operand := operands[0]
		operands = operands[1:]
		types = append(types, event.Claim+event.Type(code&typeBits))
		if code&repeated != 0 {
			refs = append(refs, uint16(operand))
			continue
		}
		refs, shapes = append(refs, uint16(len(shapes))), append(shapes, subjects[operand])
		for i := 0; code >= unusual && i < termParts; i++ {
			if code&(unusual<<i) != 0 {
				shapes[len(shapes)-1].terms[i], operands = operands[0], operands[1:]
			}
		}
	}
	b.shapes, b.pieces.Types, b.pieces.Refs = shapes, types, refs
	b.pieces.Shapes = len(shapes)
}

// spellShapes writes the shapes' tokens, with the table's numbers for strings.
func (b *builder) spellShapes(t *Table) bool {
	b.labels = b.labels[:0]
	for i := range b.shapes {
		b.labels = append(b.labels, t.phrases.at(b.shapes[i].labels))
	}
	tokens := b.pieces.Tokens[:0]
	for i := 0; i < len(b.shapes) && len(tokens) <= maxBlockBytes; i++ {
		s := &b.shapes[i]
		tokens = append(tokens, block.FirstString+block.Token(s.tenant), block.FirstString+block.Token(s.sandbox))
		tokens = append(tokens, t.phrases.at(s.terms[0])...)
		tokens = append(tokens, b.labels[i]...)
		tokens = append(tokens, t.phrases.at(s.terms[1])...)
		tokens = append(tokens, t.phrases.at(s.terms[2])...)
	}
	b.pieces.Tokens = tokens
	return len(tokens) <= maxBlockBytes
}

// renumberStrings numbers the tokens' strings in order of first use.
func (b *builder) renumberStrings() {
	const scatter = 0x9E3779B1
	tokens, strings := b.pieces.Tokens, b.strings[:0]
	width := bits.Len(uint(len(tokens) + len(tokens)/4))
	b.slots = slices.Grow(b.slots[:0], 1<<width)[:1<<width]
	slots := b.slots
	clear(slots)
	for i, token := range tokens {
		if token < block.FirstString {
			continue
		}
		at := int(uint32(token) * scatter >> ((32 - width) & 31))
		for slots[at].inTable != token {
			if slots[at].inTable == 0 {
				slots[at] = slot{token, block.FirstString + block.Token(len(strings))}
				strings = append(strings, uint32(token-block.FirstString))
				break
			}
			at = (at + 1) & (len(slots) - 1)
		}
		tokens[i] = slots[at].inBlock
	}
	b.strings = strings
}
