package billing

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
)

// finish returns the bill of the window that starts at a time, and empties its totals. Meanwhile a preview finds
// each stripe either in the totals or in shown.
func (b *Book) finish(t *totals, window event.Time, shown *finishedBill) (Bill, error) {
	const nanosPerRow = 50
	if err := errors.Join(t.ledger.Err(), b.Sets.Err()); err != nil {
		return Bill{}, err
	}
	t.finishListed(&b.Tenants, b.Window)
	bill := Bill{Counts: t.Counts, Unresolved: slices.SortedFunc(maps.Keys(t.unresolved), compareUnresolved), Forgetful: b.store.Forgetting.Forgot}
	parts := make([]stripeRows, stripes)
	for i := range parts {
		parts[i] = stripeRows{stripe: &t.stripes[i], tenants: &b.Tenants, window: window}
		t.stripes[i].dropEmptyLines()
	}
	var starts [stripes + 1]int
	for i := range t.stripes {
		starts[i+1] = starts[i] + len(t.stripes[i].lines)
	}
	bill.Lines = make([]Line, starts[stripes])
	nanos := nanosPerRow*len(bill.Lines) + t.ledger.Weight()
	closing := t.ledger.Close()
	finishStripe := func(_, i int) error {
		parts[i].fill(bill.Lines[starts[i]:starts[i+1]])
		err := closing.Finish(i, &parts[i])
		b.Guard.Change(func() {
			t.stripes[i].empty()
			closing.Empty(i)
			shown.stripes[i] = &parts[i]
		})
		return err
	}
	err := b.Guard.Beside(func() error { return b.pool.Do(stripes, nanos, finishStripe) })
	bill.listBytes = closing.Bytes()
	for i := range parts {
		for _, row := range parts[i].others {
			bill.Lines = append(bill.Lines, *row)
		}
	}
	bill.Adjustments = b.adjustmentsOf(parts)
	t.unresolved, t.Counts = map[Unresolved]bool{}, Counts{}
	return bill, err
}

// stripeRows is the rows and adjustments of one stripe's tenants. It implements lines.Rows.
type stripeRows struct {
	stripe  *stripe
	tenants *ident.Table[string]
	window  event.Time

	own    []Line           // in step with stripe.lines
	tags   tags.Column      // likewise
	others map[uint32]*Line // of the tenants that the stripe lacks

	adjustments []*Adjustment
	adjusted    lines.Account // by the last of those
	slab        memory.Slab[Adjustment]
}

// fill makes a row of each of the stripe's tenants, in the given slice.
func (s *stripeRows) fill(own []Line) {
	for i := range own {
		u := &s.stripe.lines[i]
		own[i].Tenant, own[i].Usage = s.tenants.Value(u.tenant), u.Usage
	}
	s.own, s.tags = own, s.stripe.tags
}

// row returns an account's row or adjustment, which it adds if need be. Once it has been asked for another, it cannot find an adjustment again.
func (s *stripeRows) row(a lines.Account) *Line {
	if a.Window != s.window {
		if s.adjusted != a || s.adjustments == nil {
			next := &s.slab.Take(1)[0]
			next.For, next.Tenant = a.Window, s.tenants.Value(a.Tenant)
			s.adjusted, s.adjustments = a, append(s.adjustments, next)
		}
		return &s.adjustments[len(s.adjustments)-1].Line
	}
	if at := int(a.Tenant / stripes); at < len(s.stripe.index) && s.stripe.index[at] != 0 {
		return &s.own[s.stripe.index[at]-1]
	}
	if s.others == nil {
		s.others = map[uint32]*Line{}
	}
	if s.others[a.Tenant] == nil {
		s.others[a.Tenant] = &Line{Tenant: s.tenants.Value(a.Tenant)}
	}
	return s.others[a.Tenant]
}

func (s *stripeRows) Adjust(a lines.Account, time *lines.Time) {
	s.row(lines.Account{Window: s.window, Tenant: a.Tenant}) // which it has even if its adjustments cancel each other
	s.row(a).Usage = usageOf(time)
}

func (s *stripeRows) Time(a lines.Account) lines.Time { return s.row(a).time() }

func (s *stripeRows) Complete(a lines.Account, sizes, meters []lines.Named, list lines.List) {
	row := s.row(a)
	row.Sizes, row.Meters, row.Lines = sizes, meters, list
}

// adjustmentsOf takes the stripes' adjustments, and puts them in order. A passed host's return can bring millions.
func (b *Book) adjustmentsOf(parts []stripeRows) []Adjustment {
	const nanosPerAdjustment = 100
	byWindow, count := map[event.Time][]*Adjustment{}, 0
	for _, own := range takeByTenant(parts) {
		for _, a := range own.adjustments {
			byWindow[a.For] = append(byWindow[a.For], a)
		}
		count += len(own.adjustments)
	}
	if count == 0 {
		return nil
	}
	all, windows, starts := make([]Adjustment, count), slices.Sorted(maps.Keys(byWindow)), []int{0}
	for i, window := range windows {
		starts = append(starts, starts[i]+len(byWindow[window]))
	}
	_ = b.pool.Do(len(windows), count*nanosPerAdjustment, func(_, i int) error {
		for j, a := range byWindow[windows[i]] {
			all[starts[i]+j] = *a
		}
		return nil
	})
	return all
}

type tenantAdjustments struct {
	tenant      string
	adjustments []*Adjustment
}

// takeByTenant takes the stripes' adjustments, in the order of their tenants. A stripe has each tenant's together,
// and a return adjusts hundreds of windows for each, so it is the tenants that are sorted.
func takeByTenant(parts []stripeRows) (all []tenantAdjustments) {
	for i := range parts {
		for rest := parts[i].adjustments; len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].Tenant == rest[0].Tenant {
				n++
			}
			all, rest = append(all, tenantAdjustments{rest[0].Tenant, rest[:n]}), rest[n:]
		}
		parts[i].adjustments, parts[i].slab = nil, memory.Slab[Adjustment]{}
	}
	slices.SortFunc(all, func(a, b tenantAdjustments) int { return strings.Compare(a.tenant, b.tenant) })
	return all
}

func compareUnresolved(a, b Unresolved) int {
	return cmp.Or(cmp.Compare(a.For, b.For), cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Sandbox, b.Sandbox),
		cmp.Compare(a.Reason, b.Reason), cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Detail, b.Detail))
}
