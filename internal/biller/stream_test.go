package biller

import (
	"context"
	"maps"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billstream"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// idCharger follows the stream of bills, and keeps the first row that it gets under each id.
type idCharger struct {
	cursor  bills.Cursor
	charged map[string]string
	repeats int
}

func (c *idCharger) readPage(t *testing.T, dsn string, limit int) (more bool) {
	stream := testkit.Must(billstream.Open(t.Context(), dsn))
	defer func() { _ = stream.Close() }()
	page, err := stream.Read(t.Context(), c.cursor, limit)
	testkit.Check(t, err)
	for _, row := range page.Rows {
		if c.charged[row.ID] != "" {
			c.repeats++
		} else {
			c.charged[row.ID] = string(row.AppendJSON(nil))
		}
	}
	c.cursor = page.Cursor
	return page.More
}

// Each run hears of other tenants being final, so it closes the lost windows in other parts.
func TestP10ARowIsTheSameInWhicheverPartARestoredDatabaseClosesIt(t *testing.T) {
	testkit.Slow(t)
	repeats := 0
	for seed := range uint64(8) {
		h, r := billingtest.GenerateBusy(seed).AmongTenants(12).WithSets(seed), rand.New(rand.NewPCG(seed, 0))
		config, now := tempDB(t), h.End
		bill := func(commits int32) {
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			now = now.Add(h.Window)
			cells := cellsOf(h, 1)
			for _, c := range cells {
				h.AddEarly(c.pages, r)
				c.clock, c.pace = now, 50*time.Microsecond
			}
			var made atomic.Int32
			count := func() {
				if made.Add(1) == commits {
					stop()
				}
			}
			config.ByTenant = r.IntN(4) > 0
			config.OnClosed = func(_, _ event.Time) { count() }
			config.OnClosedEarly = func(billing.Progress) { count() }
			testkit.Check(t, billUntil(ctx, config, cells, h.End))
		}
		follower, fresh := idCharger{charged: map[string]string{}}, idCharger{charged: map[string]string{}}
		billAt(t, config, h, 1, billingtest.Start.Add(h.Window), now)
		for range 4 {
			backup := testkit.Must(os.ReadFile(config.DB))
			bill(1 + r.Int32N(4))
			follower.readPage(t, config.DB, 1+r.IntN(60))
			testkit.Check(t, os.WriteFile(config.DB, backup, 0o600))
			bill(1 + r.Int32N(2))
			follower.readPage(t, config.DB, 1+r.IntN(60))
		}
		bill(0)
		for follower.readPage(t, config.DB, 0) || fresh.readPage(t, config.DB, 0) {
		}
		if !maps.Equal(follower.charged, fresh.charged) {
			t.Fatalf("with seed %d, the follower has charged\n%v\nand the bills are\n%v", seed, follower.charged, fresh.charged)
		}
		checkBills(t, config.DB, h, billingtest.Start)
		repeats += follower.repeats
	}
	if t.Log(repeats, "rows came again"); repeats == 0 {
		t.Error("no restore made a row come again")
	}
}
