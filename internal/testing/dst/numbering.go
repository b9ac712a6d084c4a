package dst

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// generations follows the numbered blocks of a committed log. It forgets no definition, so that it can judge each entry's lookback.
type generations struct {
	open map[event.Producer]openGeneration
	// definedFrom is the latest entry from which some lookback has said that a reader may begin.
	definedFrom uint64
	// bytes is the size of the entries so far.
	bytes int
}

type openGeneration struct {
	table *generation.Table
	began uint64
	// exposed has the blocks whose definitions one damaged sector could take every copy of, in order.
	exposed []exposedBlock
}

type exposedBlock struct {
	// from is where its definitions start among the generation's, and end is where its entry ends in the log.
	from uint32
	end  int
	// lastIn is the last entry that has them.
	lastIn uint64
}

// checkRepeated fails unless a landing's entry has all of the exposed definitions. start is where that entry starts in the log.
func (h *history) checkRepeated(open *openGeneration, b *wire.Landing, index uint64, start int) {
	for i := range open.exposed {
		if x := &open.exposed[i]; x.lastIn != index {
			if len(b.Repeated) < int(open.table.Mark().Bytes-x.from) {
				fail("repeats", "entry %d has a block of %s, and does not repeat definitions that have no distant copy", index, b.Host)
			}
			x.lastIn = index
		}
	}
	if len(b.Repeated) > 0 {
		h.check.reached["numbered block with repeated definitions"]++
		if again, err := open.table.After(b.Repeated); err != nil || again != open.table {
			fail("repeats", "entry %d repeats other definitions than those of %s: %v", index, b.Host, err)
		}
	}
	open.exposed = slices.DeleteFunc(open.exposed, func(x exposedBlock) bool { return start-x.end >= sectorBytes })
}

// The log's record of an entry has recordBytes besides its data.
const sectorBytes, recordBytes = 4096, 38

// expand gives an entry ordinary blocks in the place of its numbered ones. That verifies their journals' checksums.
func (h *history) expand(index uint64, e *wire.Entry) {
	g := &h.generations
	if g.open == nil {
		g.open = map[event.Producer]openGeneration{}
	}
	if index-e.Lookback < g.definedFrom {
		fail("lookback", "entry %d looks back to entry %d, and an earlier one only to entry %d", index, index-e.Lookback, g.definedFrom)
	}
	g.definedFrom = index - e.Lookback
	start := g.bytes
	g.bytes += recordBytes + proto.Size(e)
	for _, b := range e.Batches {
		if !generation.Is(b.Block) {
			continue
		}
		p := event.Producer{Host: b.Host, Epoch: event.Epoch(b.Epoch)}
		open := g.open[p]
		if generation.Begins(b.Block) {
			open = openGeneration{began: index}
			h.check.reached["numbered block that begins a generation"]++
		} else {
			h.check.reached["numbered block that continues a generation"]++
		}
		if open.began < g.definedFrom {
			fail("lookback", "entry %d has a block of %v whose generation began at entry %d, and looks back to entry %d", index, p, open.began, g.definedFrom)
		}
		if h.checkRepeated(&open, b, index, start); generation.Preface(b.Block) != nil {
			open.exposed = append(open.exposed, exposedBlock{from: open.table.Mark().Bytes, end: g.bytes, lastIn: index})
		}
		var err error
		if open.table, err = open.table.After(b.Block); err == nil {
			l := entry.Landing{Host: []byte(b.Host), Epoch: p.Epoch, FirstSeq: event.Seq(b.FirstSeq), Count: b.Count, Block: b.Block, Table: open.table}
			b.Block, err = l.Plain()
		}
		if err != nil {
			fail("numbering", "entry %d has a block of %v that no reader can read: %v", index, p, err)
		}
		g.open[p] = open
	}
}

// misnumbered takes a fault that a host has caught before sending its block. No bill is wrong, but the shipped encoder must have none.
func misnumbered(err error) { fail("misnumbered", "the host caught this before it was sent: %v", err) }
