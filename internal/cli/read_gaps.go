package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/reader"
)

// readGaps gathers the declared losses and drops that bear on a read, each once.
type readGaps struct {
	wanted entry.Wanted // only its host and times count
	losses map[cell.Loss]bool
	drops  map[cell.Drop]bool
}

func newReadGaps(wanted entry.Wanted) *readGaps {
	return &readGaps{wanted: wanted, losses: map[cell.Loss]bool{}, drops: map[cell.Drop]bool{}}
}

func (g *readGaps) wants(host string, from, to event.Time) bool {
	w := g.wanted
	return (w.Host == "" || w.Host == host) && to >= w.From && (w.To == event.Unset || from < w.To)
}

func (g *readGaps) add(losses []cell.Loss, drops []cell.Drop) {
	for _, l := range losses {
		if g.wants(l.Host, l.From, l.To) {
			g.losses[l] = true
		}
	}
	for _, d := range drops {
		if g.wants(d.Host, d.From, d.To) {
			g.drops[d] = true
		}
	}
}

func (g *readGaps) addPage(p *reader.Page) {
	for _, m := range p.Sealed {
		g.add(m.Losses, m.Drops)
	}
	for _, n := range p.Notices {
		if n.Loss != nil {
			g.add([]cell.Loss{*n.Loss}, nil)
		}
		if n.Drop != nil {
			g.add(nil, []cell.Drop{*n.Drop})
		}
	}
}

// print begins each sentence with subject.
func (g *readGaps) print(out io.Writer, subject string) {
	for _, l := range slices.SortedFunc(maps.Keys(g.losses), func(a, b cell.Loss) int { return a.Compare(b.Producer) }) {
		fmt.Fprintf(out, "%s may lack events of %s after seq %d, declared lost by %s: %q.\n", subject, l.Producer, l.LandedSeq, l.By, l.Reason)
	}
	if len(g.drops) > 0 {
		first := slices.MinFunc(slices.Collect(maps.Keys(g.drops)), func(a, b cell.Drop) int { return cmp.Or(cmp.Compare(a.From, b.From), a.Compare(b.Producer)) })
		fmt.Fprintf(out, "%s lacks any usage that its dropped hosts had not confirmed. They number %d, and the first is %s.\n", subject, len(g.drops), first.Producer)
	}
}
