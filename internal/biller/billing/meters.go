package billing

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// addMeters adds the slice's meters to the round's totals.
func (r *round) addMeters(b *Book) error {
	for i := range r.Segments {
		data, err := r.Segments[i].Part(fold.MeterPart)
		if err != nil {
			return err
		}
		for in := varint.NewReader(data); in.Len() > 0; {
			tenant, name := b.TenantNumber(string(in.Sized())), in.Sized()
			window, what, sum := event.Time(in.Int()), fold.Use(in.Uint()), wide.Read(&in)
			switch {
			case !r.bills(tenant):
			case what == fold.Summed:
				r.totals.addMeter(account{window, tenant}, ident.Borrow(name), sum)
			case what == fold.UsageEvents:
				r.totals.add(tenant, &Usage{Events: sum[0]})
			case r.window < b.Since:
			case what == fold.Guessed:
				r.totals.listed[listing{account{window, tenant}, guessedEvents, string(name)}] += int64(sum[0])
			default:
				r.totals.listed[listing{account{window, tenant}, MaybeBilled, string(name)}] += int64(sum[0])
			}
		}
	}
	return nil
}
