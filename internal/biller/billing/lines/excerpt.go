package lines

import "github.com/larchpoint/plimsoll/internal/biller/billing/tags"

// CopyTo adds some tenants' amounts to another Ledger. It changes nothing of l.
func (l *Ledger) CopyTo(to *Ledger, wanted *tags.Wanted) error {
	clerk := &Clerk{Ledger: to}
	defer clerk.Flush()
	for number := range l.stripes {
		s := &l.stripes[number]
		for i := range wanted.In(s.tags) {
			if wanted.Has(s.cells[i].tenant) {
				s.copyTo(clerk, &s.cells[i])
			}
		}
		for _, r := range s.runs {
			if err := r.copyTo(clerk, wanted); err != nil {
				return err
			}
		}
	}
	return l.Err()
}

// copyTo reads those chunks of a stripe's run whose range of tenants has a wanted one.
func (r *run) copyTo(clerk *Clerk, wanted *tags.Wanted) error {
	var e entry
	for i := range r.chunks {
		if !r.chunks[i].mayHave(wanted) {
			continue
		}
		for c := (cursor{run: r, place: place{chunk: int32(i)}}); c.data == nil || int(c.offset) < len(c.data); {
			if _, err := c.next(&e); err != nil {
				return err
			}
			if wanted.Has(e.Tenant) {
				clerk.addEntry(&e)
			}
		}
	}
	return nil
}

func (c *chunk) mayHave(wanted *tags.Wanted) bool {
	for tenant := c.tenants.first; tenant <= c.tenants.last; tenant += Stripes {
		if wanted.Has(tenant) {
			return true
		}
	}
	return false
}
