package ledger

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Early says which tenants are final in unsealed windows, after the entry at index, which must be the
// ledger's last. It is nil unless the frontier is ahead of the watermark. Its count and losses are
// those of the window that begins at start, which must be among those, or of them all if that is Unset.
//
// The answer comes from a function, which may be called while the ledger changes.
func (l *Ledger) Early(index uint64, start event.Time, window time.Duration) func() *wire.Early {
	frontier := l.Frontier(window)
	from, to := l.watermark.Window(window), frontier
	if start != event.Unset {
		from, to = max(from, start), min(to, start.Add(window))
	}
	if from >= to {
		return func() *wire.Early { return nil }
	}
	landed := Window{Start: from}
	for at, _ := search(l.open, from); at < len(l.open) && l.open[at].Start < to; at++ {
		landed.Add(l.open[at].Tally)
		landed.FirstIndex = l.open[at].FirstIndex
	}
	early := &wire.Early{Index: index, Frontier: int64(frontier), HeldTenants: map[string]int64{}, Landed: landed.Wire(), Losses: l.lossesIn(from, to)}
	holdings := l.HoldingsLater(window)
	return func() *wire.Early {
		for tenant, watermark := range holdings() {
			if watermark < to {
				early.HeldTenants[tenant] = int64(watermark)
			}
		}
		return early
	}
}
