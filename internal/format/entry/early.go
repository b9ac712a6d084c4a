package entry

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Early returns the form that readers see, which is nil for nil.
func Early(e *wire.Early) *cell.Early {
	if e == nil {
		return nil
	}
	early := &cell.Early{Frontier: event.Time(e.Frontier), HeldTenants: make(map[string]event.Time, len(e.HeldTenants)), Losses: []cell.Loss{}}
	if e.Landed != nil {
		early.Tally = Tally(e.Landed)
	}
	for tenant, watermark := range e.HeldTenants {
		early.HeldTenants[tenant] = event.Time(watermark)
	}
	for _, l := range e.Losses {
		appendLossOrDrop(&early.Losses, &early.Drops, l)
	}
	return early
}
