package billdb

import (
	"errors"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A standby that took over with such a file would name it in its checkpoints, and so lose history for good.
func TestAStandbyNoticesAFileThatIsPartlySwept(t *testing.T) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		ctx := t.Context()
		db := testkit.Must(Open(ctx, fresh()))
		defer db.Close()
		testkit.Must(db.Pin(ctx, Pin{Cells: []Cell{{ID: 1, Name: "c"}}, WindowSeconds: 60}))
		pages := []history.Page{history.NewPage(1, 100, history.End, nil), history.NewPage(2, 0, history.End, nil)}
		for n := range int64(100) {
			pages = append(pages, history.NewPage(1, n, n, nil))
		}
		leader := testkit.Must(db.Load(ctx))
		testkit.Check(t, leader.Write(ctx, &Write{Pages: pages, Checkpoint: &core.Checkpoint{State: billing.State{File: 2}}}))
		standby := testkit.Must(db.Load(ctx))
		leader.Spare([]int64{1})
		testkit.Check(t, leader.sweepFor(ctx, 0))
		testkit.Check(t, standby.Follow(ctx, []int64{1}))
		leader.Spare(nil)
		testkit.Check(t, leader.sweepFor(ctx, 0))
		if left := testkit.Must(db.Pages(ctx).Scan(1, 0, 200)); len(left) == 0 || len(left) > 100 {
			t.Fatalf("the sweep has left %d pages", len(left))
		}
		if err := standby.Follow(ctx, []int64{1}); !errors.Is(err, ErrOvertaken) {
			t.Errorf("Follow gives %v", err)
		}
	})
}
