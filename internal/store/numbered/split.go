package numbered

import (
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
)

// splitBlock is all that can be worked out of a block without the table.
type splitBlock struct {
	block.Pieces
	plain  []byte   // what the block would come back as, or empty if it cannot be numbered
	hashes []uint64 // of each string
	shapes []shapeHashes
}

// shapeHashes identifies the parts of a shape.
type shapeHashes struct {
	subject, labels uint64
	terms           [len(termParts)]uint64
}

// emptyPhrase is the hash of no tokens.
const emptyPhrase = 0

func (b *splitBlock) split(l *entry.Landing) {
	b.plain, b.hashes, b.shapes = b.plain[:0], b.hashes[:0], b.shapes[:0]
	if l.IsLarge() || !b.Split(l.Block, maxBlockBytes) || len(b.Refs) != int(l.Count) || !block.InOrderOfUse(b.Refs, len(b.Shapes)) {
		return
	}
	b.plain = b.AppendPlain(b.plain)
	for _, text := range b.Strings {
		b.hashes = append(b.hashes, xxh3.Hash(text))
	}
	for i := range b.Shapes {
		s := &b.Shapes[i]
		h := shapeHashes{labels: b.hash(emptyPhrase, b.Part(s, block.PartLabels))}
		h.subject = b.hash(h.labels, b.Part(s, block.PartNames))
		for j, part := range termParts {
			h.terms[j] = b.hash(emptyPhrase, b.Part(s, part))
		}
		b.shapes = append(b.shapes, h)
	}
}

func (b *splitBlock) hash(hash uint64, tokens []block.Token) uint64 {
	const odd = 0x9E3779B97F4A7C15
	for _, token := range tokens {
		value := (uint64(token) + 1) * odd
		if token >= block.FirstString {
			value = b.hashes[token-block.FirstString]
		}
		hash = (bits.RotateLeft64(hash, 29) ^ value) * odd
	}
	return hash
}
