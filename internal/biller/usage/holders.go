package usage

import (
	"slices"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
)

// holdersOf lists the hosts that are not keeping up, but for those whose grants show that they do not hold a tenant.
func holdersOf(fleet *survey.Fleet, tenant string) []bills.Holder {
	const most = 100
	holders := []bills.Holder{}
	for i := 0; i < len(fleet.HeldBy) && len(holders) < most; i++ {
		h := &fleet.HeldBy[i]
		holdsOthers := h.Tenants != nil && h.Tenants.Count == len(h.Tenants.Names) && !slices.Contains(h.Tenants.Names, tenant)
		if !h.Healthy() && !holdsOthers {
			holders = append(holders, bills.Holder{Cell: h.Cell, Producer: h.Producer, Bound: h.Bound, Reason: h.Reason})
		}
	}
	return holders
}

func silentCells(fleet *survey.Fleet) (names []string) {
	for i := range fleet.Cells {
		if c := &fleet.Cells[i]; !c.Serves() {
			names = append(names, c.Name())
		}
	}
	return names
}
