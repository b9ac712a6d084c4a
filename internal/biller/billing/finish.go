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
	const nanosPerRow, nanosPerEmpty, rowsPerOther = 50, 10, 256
	if err := errors.Join(t.ledger.Err(), b.Sets.Err(), t.failure); err != nil {
		return Bill{}, err
	}
	var spilled SpilledUnresolved
	if len(t.spilled.tapes) > 0 {
		err := b.Guard.Beside(func() (err error) {
			spilled, err = b.finishSpilled(t)
			return err
		})
		if err != nil {
			return Bill{}, err
		}
	}
	t.finishListed(&b.Tenants, b.Window)
	bill := Bill{Counts: t.Counts, Unresolved: slices.SortedFunc(maps.Keys(t.unresolved), compareUnresolved), Spilled: spilled, Forgetful: b.store.Forgetting.Forgot}
	parts := make([]stripeRows, stripes)
	_ = b.pool.Do(stripes, nanosPerEmpty*stripes*len(t.stripes[0].lines), func(_, i int) error {
		parts[i] = stripeRows{stripe: &t.stripes[i], tenants: &b.Tenants, window: window}
		t.stripes[i].dropEmptyLines()
		return nil
	})
	var starts [stripes + 1]int
	for i := range t.stripes {
		starts[i+1] = starts[i] + len(t.stripes[i].lines)
	}
	bill.Lines = make([]Line, starts[stripes], starts[stripes]+starts[stripes]/rowsPerOther) // or one other row would copy all
	nanos := nanosPerRow*len(bill.Lines) + t.ledger.Weight()
	closing, adjustments := t.ledger.Close(), make([]Adjustments, stripes)
	finishStripe := func(_, i int) error {
		parts[i].fill(bill.Lines[starts[i]:starts[i+1]])
		parts[i].earlier = adjustmentWriter{newTape: closing.NewTape, most: b.adjustmentsPerTape()}
		err := errors.Join(closing.Finish(i, &parts[i]), parts[i].endAdjustments(&adjustments[i]))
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
		bill.Adjustments.join(&adjustments[i])
	}
	t.unresolved, t.Counts = map[Unresolved]bool{}, Counts{}
	return bill, err
}

// adjustmentsPerTape has the workers take about as much memory for sorting as a ledger may.
func (b *Book) adjustmentsPerTape() int {
	const bytesEach, fewest, most = 512, 16, 32 << 10
	return min(max(int(b.room.MaxBytes)/len(b.workers)/bytesEach, fewest), most)
}

// stripeRows is the rows and adjustments of one stripe's tenants. It implements lines.Rows.
type stripeRows struct {
	stripe  *stripe
	tenants *ident.Table[string]
	window  event.Time

	own    []Line           // in step with stripe.lines
	tags   tags.Column      // likewise
	others map[uint32]*Line // of the tenants that the stripe lacks

	earlier   adjustmentWriter
	last      Adjustment    // which that has yet to get, if adjusting is set
	adjusted  lines.Account // by last
	adjusting bool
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
		if s.adjusted != a || !s.adjusting {
			s.endAdjustment()
			s.last.For, s.last.Line = a.Window, Line{Tenant: s.tenants.Value(a.Tenant)}
			s.adjusted, s.adjusting = a, true
		}
		return &s.last.Line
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

func (s *stripeRows) endAdjustment() {
	if s.adjusting {
		s.earlier.add(&s.last)
	}
}

// endAdjustments hands them over, so that a preview's hold on the rows keeps nothing of them.
func (s *stripeRows) endAdjustments(to *Adjustments) (err error) {
	s.endAdjustment()
	s.earlier.flush()
	*to, err = s.earlier.Adjustments, s.earlier.err
	s.earlier, s.last = adjustmentWriter{}, Adjustment{}
	return err
}

func (s *stripeRows) Adjust(a lines.Account, time *lines.Time) {
	s.row(lines.Account{Window: s.window, Tenant: a.Tenant}) // which it has even if its adjustments cancel each other
	s.row(a).Usage = usageOf(time)
}

func (s *stripeRows) Time(a lines.Account) lines.Time { return s.row(a).time() }

func (s *stripeRows) Complete(a lines.Account, sizes, meters []lines.Named, list lines.List) {
	row := s.row(a)
	if a.Window != s.window {
		list = list.Detach()
	} else if s.adjusting { // they share their memory with the sums of many adjustments
		sizes, meters = slices.Clone(sizes), slices.Clone(meters)
	}
	row.Sizes, row.Meters, row.Lines = sizes, meters, list
}

func compareUnresolved(a, b Unresolved) int {
	if order := cmp.Or(cmp.Compare(a.For, b.For), cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Sandbox, b.Sandbox)); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.Reason, b.Reason), cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Detail, b.Detail))
}
