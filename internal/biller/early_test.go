package biller

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// Each run stops after a few parts, and sees the cells in another life. The last does not close by
// tenant, and must keep to the rows that the others wrote.
func TestP10RivalsThatRestartWriteEachEarlyRowOnce(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		h, dsn := billingtest.GenerateBusy(1).AmongTenants(12), fresh()
		var parts atomic.Int32
		run := func(life uint64, memory int64) {
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			cells := cellsOf(h, life)
			for _, c := range cells {
				h.AddEarly(c.pages, rand.New(rand.NewPCG(life, c.id)))
				c.pace = 50 * time.Microsecond
			}
			config := Config{DB: dsn, Memory: memory, ByTenant: true, OnClosedEarly: func(billing.Progress) {
				if parts.Add(1)%3 == 0 {
					stop()
				}
			}}
			if err := billUntil(ctx, config, cells, h.End); err != nil {
				t.Error(err)
			}
		}
		var billers sync.WaitGroup
		for _, memory := range []int64{1 << 20, DefaultMemory} {
			billers.Go(func() {
				for life := range uint64(3) {
					run(1+life, memory)
				}
			})
		}
		billers.Wait()
		if parts.Load() == 0 {
			t.Fatal("nothing closed early")
		}
		testkit.Check(t, billUntil(t.Context(), Config{DB: dsn}, cellsOf(h, 9), h.End))
		checkBills(t, dsn, h, billingtest.Start)
		db, retries := openDB(t, dsn), map[event.Time]int64{}
		for _, u := range unresolvedIn(t, dsn) { // each new life makes the meters that are moved out of closed windows suspect
			if retries[u.Start]++; !h.MayBeRetry(u.Unresolved, u.Start) {
				t.Errorf("%+v is unresolved", u)
			}
		}
		for w, err := range db.Windows(t.Context(), 0, 0) {
			if want := len(h.Close(w.Start).Adjustments); err != nil || w.Unresolved != retries[w.Start] || w.Adjustments != int64(want) {
				t.Errorf("%+v, want %d adjustments: %v", w, want, err)
			}
		}
	})
}

func TestBug3012TheFrontierIsReportedWithinAWindow(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		config, c := tempDB(t), cellsOf(steady(), 1)[0]
		early := &cell.Early{Frontier: minute(7), HeldTenants: map[string]event.Time{"held": minute(0)}}
		c.pages = []reader.Page{{Cursor: cell.Cursor{Cell: c.id, Life: 1, Index: 1}, Watermark: minute(1), Early: early}}
		var frontier event.Time
		config.ByTenant, config.OnFrontier = true, func(f event.Time) { frontier = f }
		if testkit.Check(t, runFor(t, config, c)); frontier != minute(7) {
			t.Errorf("it reports %v", frontier)
		}
	})
}
