package billing

import (
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
)

// uncommitted has the bills that have left the Book's totals, and that the database has yet to get.
// A preview counts their rows as open, so no usage is missing while a window is being committed.
type uncommitted struct {
	mu     sync.Mutex
	closed Progress
	bills  []*finishedBill
}

// finishedBill is the rows of a window or of an early part. The Book's Guard covers it.
type finishedBill struct {
	closes  Progress             // how far each tenant is closed once the bill is committed
	stripes [stripes]*stripeRows // nil for a stripe that is still in the totals
}

type finishedRow struct {
	window event.Time
	Line
}

// Committed says how far the database has closed each tenant's windows. Until it covers a Bill, the
// Bill's Lines must not be changed. It may overlap with any other method.
func (b *Book) Committed(closed Progress) {
	u := &b.uncommitted
	u.mu.Lock()
	defer u.mu.Unlock()
	u.closed = closed.Max(Progress{})
	u.dropCommitted()
}

// add returns the place for the rows of a bill that is about to be finished.
func (u *uncommitted) add(closes Progress) *finishedBill {
	u.mu.Lock()
	defer u.mu.Unlock()
	bill := &finishedBill{closes: closes}
	u.bills = append(u.bills, bill)
	u.dropCommitted()
	return bill
}

func (u *uncommitted) dropCommitted() {
	u.bills = slices.DeleteFunc(u.bills, func(bill *finishedBill) bool { return u.closed.Max(bill.closes).Equal(u.closed) })
}

// rowsOf returns how far the database has come, and copies of some tenants' rows that it may lack.
func (u *uncommitted) rowsOf(wanted *tags.Wanted) (closed Progress, rows []finishedRow) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, bill := range u.bills {
		for _, s := range bill.stripes {
			if s != nil {
				rows = s.appendRows(rows, wanted)
			}
		}
	}
	return u.closed, rows
}

func (s *stripeRows) appendRows(rows []finishedRow, wanted *tags.Wanted) []finishedRow {
	for i := range wanted.In(s.tags) {
		if number, _ := s.tenants.Find(s.own[i].Tenant); wanted.Has(number) {
			rows = append(rows, finishedRow{s.window, s.own[i]})
		}
	}
	for tenant, row := range s.others {
		if wanted.Has(tenant) {
			rows = append(rows, finishedRow{s.window, *row})
		}
	}
	return rows
}
