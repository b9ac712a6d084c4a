package ledger

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/generation"
)

// Every replica follows the generation in which each producer numbers its sandboxes, so that a host can go on with it under
// a new leader. None of this is in a checkpoint, and replicas may differ in it: one that has restarted knows only the generations that
// began since its checkpoint. If that replica comes to lead, the other hosts begin new ones.
//
// Readers need a generation's definitions from its first block on, so the leader ends old generations. Each entry's Lookback reaches
// to the oldest that is still open. Every replica then ends those before it, and so no later leader can go on with one.

// generations lists the entries in which the open generations began.
type generations struct {
	beginnings []beginning // in order
	ended      int         // how many earlier beginnings have been removed
	beginsNow  bool        // one begins in the entry that has yet to be closed
	openNow    int         // as beginning.open, for that entry
	spacing    spacing
}

type beginning struct {
	index uint64
	clock event.Time
	open  int // how many of its generations are still their producers' last, in the minimum
}

// numbering is the generation of a producer's last numbered block.
type numbering struct {
	state     generation.State
	beginning int  // its place among all of the ledger's, with those that have ended
	counted   bool // in that beginning's open
	exposed   exposed
}

// Generation returns the state that the next numbered block of p must continue, unless it begins a generation.
func (l *Ledger) Generation(p *Producer) generation.State {
	if p.numbering.beginning < l.generations.ended {
		return generation.State{}
	}
	return p.numbering.state
}

// Lookbacks returns a DefinedFrom that later steps do not change.
func (l *Ledger) Lookbacks() func(index uint64) uint64 {
	return (&Ledger{marks: slices.Clone(l.marks)}).DefinedFrom
}

// EndGenerations ends those that began before a time by the cell clock, and the oldest that no producer can go on with. Only a leader calls it, and before an entry's first step.
func (l *Ledger) EndGenerations(before event.Time) {
	l.generations.endWhile(func(b beginning) bool { return b.clock < before || b.open == 0 })
}

func (g *generations) endWhile(ends func(beginning) bool) {
	for len(g.beginnings) > 0 && ends(g.beginnings[0]) {
		g.beginnings, g.ended = g.beginnings[1:], g.ended+1
	}
}

// follow takes any landing.
func (g *generations) follow(p *Producer, b *entry.Landing) {
	g.spacing.open += len(b.Host) + len(b.Block) + len(b.Repeated)
	n := &p.numbering
	if n.beginning < g.ended {
		n.exposed = exposed{}
	}
	if !generation.Is(b.Block) {
		return
	}
	h, err := generation.HeadOf(b.Block)
	if err != nil {
		return
	}
	if n.state.Follow(&h); generation.Begins(b.Block) {
		g.abandon(n)
		n.beginning, n.counted, n.exposed = g.ended+len(g.beginnings), true, exposed{}
		g.beginsNow, g.openNow = true, g.openNow+1
	}
	if n.state.Bytes == 0 { // the generation began before this replica's checkpoint
		n.exposed = exposed{}
		return
	}
	n.exposed.follow(h.Definitions(), &g.spacing)
}

// abandon says that a producer has begun another generation, or has left.
func (g *generations) abandon(n *numbering) {
	switch at := n.beginning - g.ended; {
	case !n.counted || at < 0:
	case at == len(g.beginnings):
		g.openNow--
	default:
		g.beginnings[at].open--
	}
	n.counted = false
}

// close ends an entry, and returns its Lookback.
func (g *generations) close(index uint64, clock event.Time) (lookback uint64) {
	if g.spacing.close(); g.beginsNow {
		g.beginnings, g.beginsNow, g.openNow = append(g.beginnings, beginning{index, clock, g.openNow}), false, 0
	}
	if len(g.beginnings) == 0 {
		return 0
	}
	return index - g.beginnings[0].index
}
