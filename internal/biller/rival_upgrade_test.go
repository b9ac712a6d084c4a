package biller

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

type rereadHook = func(ctx context.Context, visit func(*reader.Page) error) error

// upgradeByRivals has two billers go on from a database of 0.1. The second starts when join is closed. Each has
// pages to write once it has read the first cell again, and comes to its hook at the second cell.
func upgradeByRivals(t *testing.T, first, second rereadHook, join <-chan struct{}) {
	h, config := upgradedHistory(), tempDB(t)
	config.deference = time.Second
	thaw(t, "testdata/bills-v2-two-cells.db.gz", config.DB)
	var billers sync.WaitGroup
	for i, hook := range []rereadHook{first, second} {
		if i > 0 {
			select {
			case <-join:
			case <-time.After(time.Minute):
				t.Error("the first biller has not read the second cell again")
			}
		}
		cells := cellsOf(h, 1)
		cells[1].id = 99 // as when the database was made, so it is read first
		cells[0].beforeReread = hook
		billers.Go(func() {
			if err := billUntil(t.Context(), config, cells, h.End); err != nil {
				t.Error(err)
			}
		})
	}
	billers.Wait()
	checkBills(t, config.DB, h, billingtest.Start)
}

func TestTwoBillersDoNotDropEachOthersSecondReading(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	var finished atomic.Int32
	underWay := make(chan struct{})
	join := sync.OnceFunc(func() { close(underWay) })
	slow := func(ctx context.Context, visit func(*reader.Page) error) error {
		for page := range 120 {
			if page == 80 {
				join()
			}
			if !clock.Sleep(ctx, 50*time.Millisecond) {
				return ctx.Err()
			}
			if err := visit(&reader.Page{}); err != nil {
				return err
			}
		}
		finished.Add(1)
		return nil
	}
	upgradeByRivals(t, slow, slow, underWay)
	if n := finished.Load(); n < 1 || n > 2 {
		t.Errorf("two billers finished the long reading %d times", n)
	}
}

func TestABillerTakesOverFromOneWhoseSecondReadingHangs(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	hung := make(chan struct{})
	hang := sync.OnceFunc(func() { close(hung) })
	upgradeByRivals(t, func(ctx context.Context, _ func(*reader.Page) error) error {
		hang()
		<-ctx.Done()
		return ctx.Err()
	}, nil, hung)
}
