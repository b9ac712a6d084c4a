package cli

import (
	"cmp"
	"context"
	"fmt"
	"runtime/debug"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	totals "github.com/larchpoint/plimsoll/internal/biller/sums"
)

// readPeriod turns --period into --from and --to.
func (cmd *billsCmd) readPeriod() error {
	switch {
	case cmd.Period == "" && cmd.TZ != "":
		return usagef("--tz needs --period; --from and --to take an offset of their own, as in 2027-01-01T00:00:00+01:00")
	case cmd.Period == "":
		return nil
	case cmd.From != event.Unset || cmd.To != event.Unset:
		return usagef("give either --period, or --from and --to")
	}
	cmd.TZ = cmp.Or(cmd.TZ, "UTC")
	zone, err := totals.Zone(cmd.TZ)
	if err != nil {
		return usagef("--tz: %v", err)
	}
	if cmd.From, cmd.To, err = totals.Period(cmd.Period, zone); err != nil {
		return usagef("--period: %v", err)
	}
	return nil
}

// checkPeriod is checkRange's refusals in the words of --period.
func (l *listing) checkPeriod() error {
	window, name := l.pin.Window(), fmt.Sprintf("--period %s in %s", l.Period, l.TZ)
	for _, at := range []event.Time{l.From, l.To} {
		if start := at.Window(window); start != at {
			return fmt.Errorf("%s has an end at %v, inside a window of %v, which cannot be divided; give --from and --to, such as the nearest ends of windows, %v and %v",
				name, at, window, start, start.Add(window))
		}
	}
	if closed := l.closedThrough(); closed != event.Unset && l.closed.Tenants.Through < l.To {
		return fmt.Errorf("%s ends at %v, and windows are closed only through %v; for what is closed, give --from %v in its place", name, l.To, closed, l.From)
	}
	return nil
}

// printSums prints a record for each tenant, or for each of its lines.
func (l *listing) printSums(ctx context.Context) error {
	q := billdb.SumQuery{Tenant: l.Tenant, From: l.From, To: l.end, Lines: l.Lines}
	if l.AsUsed {
		q.AsUsed = l.closedThrough()
	}
	proven, err := l.db.ProvenThrough(ctx, q.To, q.AsUsed)
	if err != nil {
		return err
	}
	q.Progress = func(done, of int) { l.progress.show("Summed", done, "sheets", of) }
	defer l.progress.clear()
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // a sum keeps little and drops much, so the collector would never rest
	first := []string{"period_start", "period_end", "tenant", "events"}
	if l.Lines {
		first = first[:len(first)-1]
	}
	l.amountsHeader(first, []string{"complete_through"})
	from, to, after := l.out.encode(q.From), l.out.encode(q.To), []any{l.out.encode(proven)}
	return l.db.Sum(ctx, q, func(tenant string, total *totals.Total) error {
		before, amounts := []any{from, to, tenant, count(total.Events)}[:len(first)], []billing.RowLine{total.Whole()}
		if l.Lines {
			amounts = total.Lines()
		}
		for _, line := range amounts {
			if err := l.writeLine(before, line, after); err != nil {
				return err
			}
		}
		return nil
	})
}
