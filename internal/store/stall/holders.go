package stall

import (
	"cmp"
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
		h.Remedy = v.remedy(h)
		holders = append(holders, h)
	}
	return holders
}

// AppendAbsent adds to a list from Holders the other producers that count and are not connected. While hosts rest,
// their bounds are seconds old, so a host that has just gone would take that long to be among the lowest.
func (v *View) AppendAbsent(holders []cell.Holder, counts func(*ledger.Producer) bool) []cell.Holder {
	listed := map[event.Producer]bool{}
	for _, h := range holders {
		listed[h.Producer] = true
	}
	var absent []*ledger.Producer
	for _, p := range v.Applied.Minimum() {
		if !v.Leader.Connected(p.Producer, v.Now) && !listed[p.Producer] && counts(p) {
			absent = append(absent, p)
		}
	}
	slices.SortStableFunc(absent, func(a, b *ledger.Producer) int { return cmp.Compare(a.Bound, b.Bound) })
	for _, p := range absent[:min(len(absent), mostHolders-len(holders))] {
		h := v.Explain(p)
		h.Remedy = v.remedy(h)
		holders = append(holders, h)
	}
	return holders
}

// Reasons counts the producers in the minimum by their reasons, and explains the producer with the lowest bound.
func (v *View) Reasons() (counts map[cell.Reason]int, furthest cell.Holder) {
	counts = map[cell.Reason]int{}
	for i, p := range v.Applied.Minimum() {
		h := v.Explain(p)
		counts[h.Reason]++
		if i == 0 {
			h.Remedy = v.remedy(h)
			furthest = h
		}
	}
	return counts, furthest
}
