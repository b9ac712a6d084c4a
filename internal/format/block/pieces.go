package block

import (
	"encoding/binary"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Token is one byte of a shape's numbers or, from FirstString on, the index of a string plus FirstString.
type Token uint32

// FirstString is the Token of the string with index 0.
const FirstString Token = 256

// Pieces is a block in the parts that a volume stores, from which it is put together with no string made or checked.
type Pieces struct {
	Version byte
	Strings [][]byte // as event.PackID gives them, in order of first use
	Tokens  []Token
	Shapes  int
	Types   []event.Type
	Refs    []uint16
	Numbers []byte // the block's times, amounts and moves, as they are encoded
	IDs     []byte // likewise
}

func (p *Pieces) appendShapes(dst, fields, text []byte) []byte {
	dst = binary.AppendUvarint(append(dst, p.Version), uint64(len(p.Refs)))
	dst = binary.AppendUvarint(dst, uint64(p.Shapes))
	for _, stream := range [][]byte{fields, text} {
		dst = append(binary.AppendUvarint(dst, uint64(len(stream))), streamRaw)
		dst = append(dst, stream...)
	}
	return dst
}

// Append appends the block that the pieces make, with its shapes uncompressed.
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
	w.keys(p.Types, p.Refs, p.Shapes)
	dst, w.out = w.out, nil
	return append(append(dst, p.Numbers...), p.IDs...)
}
