package cli

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/amendment"
)

// An amendment is printed as one record for each set of dimensions, with the sums of all its windows.
var amendmentFields = []string{
	"id", "window_start", "tenant", "by", "reason", "undoes", "sandbox", "from", "to",
	"dimensions", "running_us", "vcpu_milli_us", "memory_mib_us", "values", "sizes_us",
}

func writeAmendment(out *recordWriter, a *bills.Amendment, window time.Duration) error {
	last := a.Changes[len(a.Changes)-1]
	span := bills.Void{From: a.Changes[0].For, To: last.For.Add(time.Duration(last.Windows) * window)}
	if a.Void != nil {
		span = *a.Void
	}
	var due any = ""
	if a.Due != event.Unset {
		due = a.Due.Window(window)
	}
	var total amendment.Total
	for _, c := range a.Changes {
		for i := range c.Lines {
			total.Add(&c.Lines[i], int64(c.Windows))
		}
	}
	for _, l := range total.Lines() {
		err := out.write(a.ID, due, a.Tenant, a.By, a.Reason, a.Undoes, span.Sandbox, span.From, span.To,
			object(l.Dimensions), exactInt{l.RunningUS}, exactInt{l.VCPUMilliUS}, exactInt{l.MemoryMiBUS}, sums(l.Values), sums(l.SizesUS))
		if err != nil {
			return err
		}
	}
	return nil
}

// printAmendments prints those that the range's rows include.
func (l *listing) printAmendments(ctx context.Context) error {
	all, err := l.db.Amendments(ctx)
	l.out.header(amendmentFields...)
	for _, a := range all {
		if start := a.Due.Window(l.pin.Window()); err == nil && l.wants(a.Tenant) && l.From <= start && start < l.end {
			err = writeAmendment(l.out, a, l.pin.Window())
		}
	}
	return err
}
