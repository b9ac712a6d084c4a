package ledger

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Recoveries returns a testimony with only what the cell knows of its recoveries.
func (l *Ledger) Recoveries() cell.Testimony {
	t := cell.Testimony{
		Published: event.Time(l.life.GetPublished()), BilledThrough: l.bills.Before, LateThrough: l.bills.LateThrough, SurvivorCutoff: l.bills.SurvivorCutoff,
	}
	for _, lost := range l.life.GetLostCuts() {
		t.EarlierCuts = append(t.EarlierCuts, cell.LostCuts{From: event.Time(lost.From), To: event.Time(lost.To)})
	}
	return t
}

// lostCuts returns what the next life must remember of the recoveries so far, since its own bills may say less.
// A recovery that was given no bills and never confirmed has left the cutoff where it was, so the next speaks for it.
func (l *Ledger) lostCuts() (all []*wire.LostCuts) {
	if l.unconfirmed && l.bills.Before == event.Unset {
		return l.life.GetLostCuts()
	}
	t := l.Recoveries()
	for _, lost := range t.LostCuts() {
		all = append(all, &wire.LostCuts{From: int64(lost.From), To: int64(lost.To)})
	}
	return all
}
