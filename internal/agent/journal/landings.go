package journal

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
)

const (
	// Landings are noted in steps of this part of Keep, so a segment stays up to that much longer.
	landingSteps = 16
	maxLandings  = 2*landingSteps - 4 // so that they fit in a mark
)

// progress is how far the journal is known to have landed, and since when.
type progress struct {
	verified lineage.Verified
	reached  event.Seq // the highest that verified has been, in any life of the cell
	landings landings
}

// Verified is how far the journal is known to have landed.
func (p *progress) Verified() lineage.Verified { return p.verified }

// Reached is how far the journal is known to have landed in any life of the cell.
func (p *progress) Reached() event.Seq { return p.reached }

// landing says that the events up to a position, and those of earlier epochs, had landed by a time.
type landing struct {
	Epoch event.Epoch `json:"epoch"`
	Seq   event.Seq   `json:"seq"`
	By    event.Time  `json:"by"`
}

func (l landing) covers(epoch event.Epoch, seq event.Seq) bool {
	return epoch < l.Epoch || epoch == l.Epoch && seq <= l.Seq
}

// landings tell how long ago events landed, which is what Keep counts from: a recovered cell may
// need a backlog again however old it was. They are in order, and never changed in place.
type landings []landing

// with returns the landings after a look at how far the journal has landed. That can be less far
// than before, in a recovered cell.
func (ls landings) with(epoch event.Epoch, seq event.Seq, now event.Time, keep time.Duration) landings {
	present := landing{epoch, seq, now.Add(keep / landingSteps)}
	ls = slices.Clone(ls)
	for i := range ls {
		ls[i].By = min(ls[i].By, present.By) // the clock or Keep may have been set back
		if !present.covers(ls[i].Epoch, ls[i].Seq) {
			ls[i].Epoch, ls[i].Seq = epoch, seq
		}
	}
	switch last := len(ls) - 1; {
	case last >= 0 && ls[last].covers(epoch, seq):
	case last >= 0 && ls[last].By >= now:
		ls[last].Epoch, ls[last].Seq = epoch, seq
	default:
		ls = append(ls, present)
	}
	for len(ls) > maxLandings || len(ls) > 1 && ls[1].By <= now.Add(-keep) {
		ls = ls[1:]
	}
	return ls
}

// before reports whether all of a segment is known to have landed by a time.
func (ls landings) before(s *wal.Segment, t event.Time) bool {
	return slices.ContainsFunc(ls, func(l landing) bool { return l.By <= t && l.covers(s.Epoch(), s.End().Seq) })
}
