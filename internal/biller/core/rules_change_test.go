package core_test

import (
	"fmt"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// charges is what is charged for each tenant's time in each window, once the adjustments are in.
type charges map[string]*big.Int

func (c charges) add(rows []billing.Row, window event.Time, sign int64) {
	for _, r := range rows {
		for i, amount := range []*big.Int{r.RunningUS, r.VCPUMilliUS, r.MemoryMiBUS} {
			key := fmt.Sprintf("%v %q %d", min(r.Start, window), r.Tenant, i)
			sum := new(big.Int).Mul(amount, big.NewInt(sign))
			if c[key] != nil {
				sum.Add(sum, c[key])
			}
			if c[key] = sum; sum.Sign() == 0 {
				delete(c, key)
			}
		}
	}
}

func (c charges) addWindow(start event.Time, rows, adjustments []billing.Row, sign int64) {
	c.add(rows, start, sign)
	c.add(adjustments, start, sign)
	for _, a := range adjustments {
		a.Start = start
		c.add([]billing.Row{a}, start, -sign)
	}
}

// beginByFormerRules gives the trial a database that release 0.2 has billed part of, and upgrades it.
// It returns false if that has no checkpoint.
func (x *trial) beginByFormerRules() bool {
	whole := x.cells
	x.cells = nil
	for _, pages := range whole {
		x.cells = append(x.cells, pages[:len(pages)*(1+x.r.IntN(8))/10])
	}
	x.started = func(b *billing.Book) { b.FormerUntil = event.MaxTime }
	if b := testkit.Must(x.run(0)); x.r.IntN(2) == 0 {
		testkit.Check(x.T, b.Save())
	}
	x.cells, x.started = whole, nil
	for _, c := range x.db.Checkpoints {
		c.ChangeRules(x.db.ClosedThrough, x.db.Closed.Through)
	}
	return len(x.db.Checkpoints) > 0
}

// checkRevised wants the naive rules' sums from the window after a change of rules on, and their very
// rows after that. It reports whether the change made a difference.
func (x *trial) checkRevised(changed event.Time) (differed bool) {
	excess := charges{}
	for _, w := range x.db.Windows {
		want, rows := x.Close(w.Start), billingtest.RowsOf(w.Lines, w.Start, w.End)
		excess.addWindow(w.Start, rows, x.adjustments(w), 1)
		excess.addWindow(w.Start, want.Rows, want.Adjustments, -1)
		switch {
		case w.End <= changed:
			differed = differed || len(excess) > 0
		case len(excess) > 0 || len(w.Unresolved) > 0:
			x.Fatalf("with window %v, the change at %v leaves %v unresolved and an excess of %v", w.Start, changed, w.Unresolved, excess)
		}
	}
	return differed
}

func TestP9AChangeOfRulesIsPostedAsAdjustments(t *testing.T) {
	t.Parallel()
	var differed int
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			generate := []func(uint64) billingtest.History{billingtest.Generate, billingtest.GenerateLives, billingtest.GenerateMoves, billingtest.GenerateReuses}[seed%4]
			x := newTrial(t, generate(seed), seed)
			x.faults = []float64{0, 0.02, 0.3}[x.r.IntN(3)]
			x.config.LongestSlice = x.Window / time.Duration(1+x.r.IntN(5))
			x.config.MaxDormant *= x.r.IntN(2)
			if x.r.IntN(8) == 0 {
				x.config.MaxBytes, x.config.Spread, x.config.Workers = 1<<12, spread.Tasks, 3
			}
			if x.config.ByTenant = x.r.IntN(3) == 0; x.config.ByTenant {
				x.land()
			}
			if !x.beginByFormerRules() {
				return
			}
			changed := slices.MaxFunc(x.db.Checkpoints, func(a, b *core.Checkpoint) int { return int(a.FormerUntil - b.FormerUntil) }).FormerUntil
			b := x.finish()
			if x.checkRevised(changed) {
				differed++
			}
			x.checkExplained(t.Name(), b)
		})
	}
	if differed < *seeds/10 {
		t.Errorf("the rules differed on only %d histories", differed)
	}
}
