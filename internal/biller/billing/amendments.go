package billing

import (
	"cmp"
	"maps"
	"math/big"
	"slices"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/format/amendment"
)

// An amendment is only amounts, which join a window's totals just before those are finished. So no rule, saved state
// or preview knows of it, and it does not matter in which slice the biller heard of it.

// amend adds the amendments that are due in a window to its totals, for the tenants that those are of. It returns all
// that are known, for Bill.Amendments.
func (b *Book) amend(t *totals, window event.Time, has func(tenant string) bool) []*bills.Amendment {
	if b.Amendments == nil {
		return nil
	}
	known, clerk := b.Amendments(), lines.Clerk{Ledger: t.ledger}
	for _, a := range known {
		if a.Due.Window(b.Window) != window || !has(a.Tenant) {
			continue
		}
		tenant := b.TenantNumber(a.Tenant)
		for adjustment := range a.Adjustments(b.Window) {
			for i := range adjustment.Lines {
				line := lineOf(&adjustment.Lines[i])
				t.adjust(&clerk, account{adjustment.For, tenant}, new(usageOf(&line.Time)))
				clerk.AddLine(lines.Account{Window: window, Tenant: tenant}, line)
				clerk.AddLine(lines.Account{Window: adjustment.For, Tenant: tenant}, line)
			}
		}
	}
	clerk.Flush()
	return known
}

func lineOf(l *bills.Line) *lines.Line {
	named := func(sums map[string]*big.Int) (list []lines.Named) {
		for _, name := range slices.Sorted(maps.Keys(sums)) {
			list = append(list, lines.Named{Name: name, Sum: wide.Of(sums[name])})
		}
		return list
	}
	return &lines.Line{
		Dimensions: sets.Dimensions(sets.AppendDimensions(nil, amendment.Labels(l.Dimensions))),
		Time:       lines.Time{wide.Of(l.RunningUS), wide.Of(l.VCPUMilliUS), wide.Of(l.MemoryMiBUS)},
		Sizes:      named(l.SizesUS), Meters: named(l.Values),
	}
}

// Adjustment returns what the bill adds to a tenant's earlier window, or nil.
func (b *Bill) Adjustment(window event.Time, tenant string) *Adjustment {
	at, found := slices.BinarySearchFunc(b.Adjustments, window, func(a Adjustment, window event.Time) int {
		return cmp.Or(cmp.Compare(a.For, window), cmp.Compare(a.Tenant, tenant))
	})
	if !found {
		return nil
	}
	return &b.Adjustments[at]
}
