package stall

import (
	"cmp"
	"iter"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// LeastHolders is how many of the lowest bounds a list of holders always has. The list goes on up to the first healthy
// producer. In a recovered cell it also has every producer that keeps the cell from serving, healthy or not.
const LeastHolders = 10

// mostHolders limits a list of holders.
const mostHolders = 1000

// Holders lists the producers that hold the watermark, lowest bound first, out of those for which counts is true.
// secondsLeft is how long the cell's whole backlog will take to land.
func (v *View) Holders(counts func(*ledger.Producer) bool, secondsLeft float64) []cell.Holder {
	holders := []cell.Holder{}
	for p := range v.Applied.ByBound() {
		if !counts(p) {
			continue
		}
		h := v.Explain(p)
		if len(holders) == mostHolders || len(holders) >= LeastHolders && h.Reason == cell.Healthy && p.Bound >= v.Published {
			break
		}
		if h.BacklogEvents > 0 { // the oldest bounds land first, so backlogs tend to end together
			h.SecondsLeft = secondsLeft
		}
		h.Remedy, h.Passed = v.remedy(h), v.Applied.Passes(p)
		holders = append(holders, h)
	}
	return holders
}

// AppendAbsent adds to a list from Holders the other producers that count and are not connected. While hosts rest,
// their bounds are seconds old, so a host that has just gone would take that long to be among the lowest.
func (v *View) AppendAbsent(holders []cell.Holder, notConnected iter.Seq[*ledger.Producer], counts func(*ledger.Producer) bool) []cell.Holder {
	if len(holders) == mostHolders {
		return holders
	}
	listed := map[event.Producer]bool{}
	for _, h := range holders {
		listed[h.Producer] = true
	}
	var absent []*ledger.Producer
	for p := range notConnected {
		if !listed[p.Producer] && counts(p) {
			absent = append(absent, p)
		}
	}
	slices.SortFunc(absent, func(a, b *ledger.Producer) int { return cmp.Or(cmp.Compare(a.Bound, b.Bound), a.Compare(b.Producer)) })
	for _, p := range absent[:min(len(absent), mostHolders-len(holders))] {
		h := v.Explain(p)
		h.Remedy, h.Passed = v.remedy(h), v.Applied.Passes(p)
		holders = append(holders, h)
	}
	return holders
}

// Furthest explains the producer with the lowest bound, if there is one.
func (v *View) Furthest() (h cell.Holder) {
	for p := range v.Applied.ByBound() {
		h = v.Explain(p)
		h.Remedy = v.remedy(h)
		break
	}
	return h
}

// countStep is how many producers one step of a Count explains, which takes under a millisecond.
const countStep = 512

// Count counts the producers in the minimum by their reasons. It goes in steps, so that batches can land in between.
type Count struct {
	Reasons map[cell.Reason]int
	// rest has the producers that have yet to be explained.
	rest []*ledger.Producer
}

// Done reports whether every producer has been counted.
func (c *Count) Done() bool { return len(c.rest) == 0 }

// BeginCount returns a Count of the producers that are in the minimum now.
func (v *View) BeginCount() Count {
	return Count{Reasons: map[cell.Reason]int{}, rest: slices.Clone(v.Applied.Minimum())}
}

// CountMore takes one step of a Count.
func (v *View) CountMore(c *Count) {
	step := min(len(c.rest), countStep)
	for _, p := range c.rest[:step] {
		if !p.Left() {
			c.Reasons[v.Explain(p).Reason]++
		}
	}
	c.rest = c.rest[step:]
}
