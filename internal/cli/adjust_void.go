package cli

import (
	"context"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/meters"
	"github.com/larchpoint/plimsoll/internal/format/amendment"
)

// workOutVoid gives a void its changes, which cancel what `bills --explain` shows of its sandbox.
func (r *adjusting) workOutVoid(ctx context.Context, a *bills.Amendment) error {
	if err := r.checkProven(ctx); err != nil {
		return err
	}
	a.Void.Seen = r.closed.Tenants.Of(r.Tenant)
	stays, err := explainPatiently(ctx, r.db, r.pin, r.Tenant, r.Sandbox, r.From, r.To)
	if err != nil {
		return err
	}
	owed := refund{window: r.pin.Window(), byWindow: map[event.Time]*amendment.Total{}}
	for i := range stays {
		if err := owed.addStay(&stays[i]); err != nil {
			return err
		}
	}
	if !r.TimeOnly {
		q := meters.Query{Tenant: r.Tenant, Sandbox: r.Sandbox, From: r.From, To: r.To, Billed: a.Void.Seen}
		if err := r.readMeters(ctx, r.db, r.Store, q, owed.addMeter); err != nil {
			return fmt.Errorf("%w. To void the sandbox's time and leave any meters charged, add --time-only", err)
		}
	}
	if a.Changes = owed.changes(); len(a.Changes) == 0 {
		return fmt.Errorf("tenant %q was charged nothing for sandbox %q from %v to %v; `plimsoll bills --explain` shows what it was charged for", r.Tenant, r.Sandbox, r.From, r.To)
	}
	return nil
}

// checkProven refuses a void whose amounts the database cannot know in full.
func (r *adjusting) checkProven(ctx context.Context) error {
	leftOut, err := r.db.LeftOutBefore(ctx)
	if err != nil {
		return err
	}
	if r.From < leftOut {
		return fmt.Errorf("the database lacks the windows before %v: give that time or a later one as --from, and use --credit for the rest", leftOut)
	}
	proven := r.closed.Tenants.Of(r.Tenant)
	last, err := r.db.LastWindow(ctx, proven)
	if last.End == proven { // or else the tenant has closed early, which proves it
		proven = last.CompleteThrough
	}
	if err == nil && r.To > proven {
		return fmt.Errorf("a void needs windows that are closed and proven, and those of tenant %q are so only through %v: wait, or give an earlier --to", r.Tenant, proven)
	}
	return err
}

// refund is the negative of some charges, by their windows.
type refund struct {
	window   time.Duration
	byWindow map[event.Time]*amendment.Total
}

func (r refund) add(at event.Time, charged *bills.Line, times int64) error {
	start := at.Window(r.window)
	if r.byWindow[start] == nil {
		r.byWindow[start] = new(amendment.Total)
	}
	if r.byWindow[start].Add(charged, -times); len(r.byWindow) > amendment.MaxLines {
		return fmt.Errorf("the sandbox was charged in over %d windows: divide its time among several voids", amendment.MaxLines)
	}
	return nil
}

func (r refund) addStay(s *billing.Stay) error {
	rate := amendment.NewLine(s.Dimensions.Map()) // for one microsecond
	rate.RunningUS, rate.SizesUS = big.NewInt(1), s.SizesTimes(billing.Sum{1})
	for _, c := range s.Charged {
		rate.VCPUMilliUS, rate.MemoryMiBUS = big.NewInt(c.Size[rules.VCPU]), big.NewInt(c.Size[rules.Memory])
		for from := c.From; from < c.To; {
			to := min(c.To, from.Window(r.window).Add(r.window))
			if err := r.add(from, &rate, int64(to-from)); err != nil {
				return err
			}
			from = to
		}
	}
	return nil
}

func (r refund) addMeter(use meters.Use) error {
	line := amendment.NewLine(use.Dimensions.Map())
	line.Values = map[string]*big.Int{use.Name: big.NewInt(use.Amount)}
	return r.add(use.Time, &line, 1)
}

func (r refund) changes() (changes []bills.Change) {
	for _, start := range slices.Sorted(maps.Keys(r.byWindow)) {
		if lines := r.byWindow[start].Lines(); len(lines) > 0 {
			changes = amendment.AppendChange(changes, start, r.window, lines)
		}
	}
	return changes
}
