package billing

import (
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// addMeters adds the slice's meters to the round's totals.
func (r *round) addMeters(b *Book) error {
	const metersPerPause = 1024
	r.MeterBytes = make([]int, len(r.Segments))
	return b.workOpenly(r, len(r.Segments), r.Size(), func(w *worker, i int) error {
		data, err := r.Segments[i].Meters()
		if err != nil {
			return err
		}
		var m fold.Meter
		for in := varint.NewReader(data); in.Len() > 0; {
			for n := 0; n < metersPerPause && in.Len() > 0; n++ {
				m.Read(&in)
				w.takeMeter(&m)
			}
			if r.MeterBytes[i] = len(data) - in.Len(); b.underway != nil {
				b.Guard.Pause()
			}
		}
		return nil
	})
}

// takeMeter adds one meter of a segment.
func (w *worker) takeMeter(m *fold.Meter) {
	if !w.bills(m.Tenant) {
		return
	}
	if m.Events > 0 {
		w.eventCounts.add(w.round.totals, m.Tenant, uint64(m.Events))
	}
	switch a := (account{m.Window, m.Tenant}); {
	case m.Use == fold.Summed:
		addMeter(&w.clerk, w.window, a, m.Dimensions, m.Name, wide.OfInt(m.Sum))
	case w.window < w.book.Since:
	case m.Use == fold.Guessed:
		w.addListed(listing{a, guessedEvents, strings.Clone(m.Name)}, m.Sum)
	case m.Use == fold.MaybeBilled:
		w.addListed(listing{a, MaybeBilled, strings.Clone(m.Name)}, m.Sum)
	}
}

// addMeter adds to a meter in the row of the open window. If the account's window is an earlier one, that is also an adjustment.
func addMeter(clerk *lines.Clerk, open event.Time, a account, dimensions sets.Dimensions, name string, sum wide.Sum) {
	clerk.AddMeter(lines.Account{Window: open, Tenant: a.tenant}, dimensions, name, sum)
	if a.window != open {
		clerk.AddMeter(lines.Account{Window: a.window, Tenant: a.tenant}, dimensions, name, sum)
	}
}
