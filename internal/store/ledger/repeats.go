package ledger

import (
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/generation"
)

// The survivor of a recovery has no peer to repair a damaged entry, and must still read the numbered blocks that follow it. So a
// producer's definitions are repeated beside its later blocks, until two copies have RepeatGap bytes of other entries between them.
// One damaged entry or sector then cannot take both. Whatever a block needs is thus in the block's own entry, or is in the log
// twice. A definition that no later block follows is never repeated. See journal/2400-definitions-are-repeated.md.
const (
	// RepeatGap is the largest sector.
	RepeatGap = 4 << 10
	// An entry takes at least so many bytes of the disk besides its landings.
	leastEntryBytes = 48
)

// spacing measures the log's last entries, and errs on the short side. It counts the entries that this ledger has taken, from 0.
type spacing struct {
	// Every entry before far has RepeatGap bytes between it and the open entry.
	far int
	// sizes has the bytes of each closed entry from far on, and sum is their total.
	sizes []int
	sum   int
	// open is the bytes of the open entry's landings so far.
	open int
}

// now is the count of the open entry.
func (s *spacing) now() int { return s.far + len(s.sizes) }

func (s *spacing) close() {
	size := leastEntryBytes + s.open
	s.sizes, s.sum, s.open = append(s.sizes, size), s.sum+size, 0
	for s.sum-s.sizes[0] >= RepeatGap {
		s.far, s.sum, s.sizes = s.far+1, s.sum-s.sizes[0], s.sizes[1:]
	}
}

// exposed is the last definitions of a generation, of which one fault could take every copy.
type exposed struct {
	// text is never changed, since copies of a Producer share it.
	text []byte
	// The first older bytes of text were in the log by the entry olderIn, and all of it is in the entry lastIn.
	older, olderIn, lastIn int
}

// follow takes a numbered block, which continues the generation unless x is zero. Its entry repeats x.text.
func (x *exposed) follow(definitions []byte, s *spacing) {
	if x.older > 0 && x.olderIn < s.far {
		x.text, x.older = x.text[x.older:], 0
	}
	if len(definitions) > 0 || len(x.text) == 0 {
		x.text = slices.Concat(x.text, definitions)
	}
	if x.lastIn = s.now(); x.older == 0 || x.olderIn == x.lastIn {
		x.older, x.olderIn = len(x.text), x.lastIn
	}
}

// Repeated returns the preface that must go beside the next block of p, or nil.
func (l *Ledger) Repeated(p *Producer, block []byte) []byte {
	n := &p.numbering
	if len(n.exposed.text) == 0 || n.exposed.lastIn == l.generations.spacing.now() || !generation.Is(block) || generation.Begins(block) {
		return nil
	}
	return n.state.Repeat(n.exposed.text)
}
