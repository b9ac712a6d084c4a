package billing

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// addMeters adds the slice's meters to the round's totals.
func (r *round) addMeters(b *Book) error {
	return b.work(r, len(r.Segments), r.Size(), func(w *worker, i int) error {
		data, err := r.Segments[i].Part(fold.MeterPart)
		if err != nil {
			return err
		}
		for in := varint.NewReader(data); in.Len() > 0; {
			w.readMeter(&in)
		}
		return nil
	})
}

// readMeter reads one meter of a segment, and adds it.
func (w *worker) readMeter(in *varint.Reader) {
	tenant := w.book.TenantNumber(ident.Borrow(in.Sized()))
	name := in.Sized()
	dimensions := sets.Dimensions(ident.Borrow(in.Sized()))
	window, what, sum := event.Time(in.Int()), fold.Use(in.Uint()), wide.Read(in)
	switch {
	case !w.bills(tenant):
	case what == fold.Summed:
		addMeter(&w.clerk, w.window, account{window, tenant}, dimensions, ident.Borrow(name), sum)
	case what == fold.UsageEvents:
		w.line(tenant).Events += sum[0]
	case w.window < w.book.Since:
	case what == fold.Guessed:
		w.addListed(listing{account{window, tenant}, guessedEvents, string(name)}, int64(sum[0]))
	default:
		w.addListed(listing{account{window, tenant}, MaybeBilled, string(name)}, int64(sum[0]))
	}
}

// addMeter adds to a meter in the row of the open window. If the account's window is an earlier one, that is also an adjustment.
func addMeter(clerk *lines.Clerk, open event.Time, a account, dimensions sets.Dimensions, name string, sum wide.Sum) {
	clerk.AddMeter(lines.Account{Window: open, Tenant: a.tenant}, dimensions, name, sum)
	if a.window != open {
		clerk.AddMeter(lines.Account{Window: a.window, Tenant: a.tenant}, dimensions, name, sum)
	}
}
