package billing

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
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
	for a, u := range t.late {
		if *u != (Usage{}) {
			t.add(a.tenant, u)
			parts[a.tenant%stripes].row(lines.Account{Window: a.window, Tenant: a.tenant}).Usage = *u
		}
	}
	t.late = map[account]*Usage{}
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
	others := 0
	for i := range parts {
		others += len(parts[i].others)
	}
	bill.Adjustments = slices.Grow(bill.Adjustments, others)
	for i := range parts {
		parts[i].addOthers(&bill)
	}
	slices.SortFunc(bill.Adjustments, func(a, b Adjustment) int { return cmp.Or(cmp.Compare(a.For, b.For), cmp.Compare(a.Tenant, b.Tenant)) })
	t.unresolved, t.Counts = map[Unresolved]bool{}, Counts{}
	return bill, err
}

// stripeRows is the rows and adjustments of one stripe's tenants. It implements lines.Rows.
type stripeRows struct {
	stripe  *stripe
	tenants *ident.Table[string]
	window  event.Time

	own    []Line                  // in step with stripe.lines
	tags   tags.Column             // likewise
	others map[lines.Account]*Line // of the accounts that the stripe lacks
}

// fill makes a row of each of the stripe's tenants, in the given slice.
func (s *stripeRows) fill(own []Line) {
	for i := range own {
		u := &s.stripe.lines[i]
		own[i].Tenant, own[i].Usage = s.tenants.Value(u.tenant), u.Usage
	}
	s.own, s.tags = own, s.stripe.tags
}

// row returns an account's row or adjustment, which it adds if need be.
func (s *stripeRows) row(a lines.Account) *Line {
	if at := int(a.Tenant / stripes); a.Window == s.window && at < len(s.stripe.index) && s.stripe.index[at] != 0 {
		return &s.own[s.stripe.index[at]-1]
	}
	if s.others == nil {
		s.others = map[lines.Account]*Line{}
	}
	if s.others[a] == nil {
		s.others[a] = &Line{Tenant: s.tenants.Value(a.Tenant)}
	}
	return s.others[a]
}

func (s *stripeRows) Time(a lines.Account) lines.Time { return s.row(a).time() }

func (s *stripeRows) Complete(a lines.Account, sizes, meters []lines.Named, list lines.List) {
	row := s.row(a)
	row.Sizes, row.Meters, row.Lines = sizes, meters, list
}

func (s *stripeRows) addOthers(bill *Bill) {
	for a, row := range s.others {
		if a.Window == s.window {
			bill.Lines = append(bill.Lines, *row)
		} else {
			bill.Adjustments = append(bill.Adjustments, Adjustment{a.Window, *row})
		}
	}
}

func compareUnresolved(a, b Unresolved) int {
	return cmp.Or(cmp.Compare(a.For, b.For), cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Sandbox, b.Sandbox),
		cmp.Compare(a.Reason, b.Reason), cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Detail, b.Detail))
}
