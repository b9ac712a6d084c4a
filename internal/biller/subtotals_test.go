package biller

import (
	"context"
	"database/sql"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/sums"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestARunningBillerSumsEachClosedDay(t *testing.T) {
	testkit.Slow(t)
	const tenants, hours = billdb.TenantsPerRead + 1, 50
	journal := billingtest.Journal{Producer: event.Producer{Host: "h", Epoch: 1}, Level2From: 1}
	for hour := 0; hour < hours; hour += 7 {
		for n := range tenants {
			at, tokens := billingtest.Start.Add(time.Duration(hour)*time.Hour), []event.Value{{Name: "tokens", Amount: int64(n + hour)}}
			journal.Events = append(journal.Events, event.Event{Type: event.Usage, Tenant: fmt.Sprint(n), Time: at, Values: tokens})
		}
	}
	h := billingtest.History{Cells: 1, Window: time.Hour, End: billingtest.Start.Add(hours * time.Hour), Journals: []billingtest.Journal{journal}}
	config := Config{DB: filepath.Join(t.TempDir(), "bills.db"), subtotalsEvery: 10 * time.Millisecond}
	db := testkit.Must(billdb.Open(t.Context(), config.DB))
	defer db.Close()
	plain := testkit.Must(sql.Open("sqlite", config.DB+"?_pragma=busy_timeout(10000)"))
	defer plain.Close()
	ctx, stop := context.WithCancel(t.Context())
	var biller sync.WaitGroup
	defer biller.Wait()
	defer stop()
	biller.Go(func() {
		if err := run(ctx, config, sourcesOf(cellsOf(h, 1))); ctx.Err() == nil {
			t.Error(err)
		}
	})
	testkit.Eventually(t, "the subtotals of two runs of sheets for two days", func() bool {
		var count int
		testkit.Check(t, plain.QueryRowContext(ctx, "SELECT count(*) FROM subtotals WHERE day_start >= ?", int64(billingtest.Start)).Scan(&count))
		return count == 4
	})
	end := billingtest.Start.Add(2 * billdb.Day)
	for _, n := range []int64{0, 500, tenants - 2, tenants - 1} {
		var total sums.Total
		testkit.Check(t, db.AddTenantRows(ctx, fmt.Sprint(n), billdb.Span{To: end, ByDayUntil: end}, func(string, event.Time) *sums.Total { return &total }))
		if total.Events != 7 || total.Whole().Values["tokens"].Int64() != 7*(n+21) {
			t.Errorf("tenant %d has %d events and %v", n, total.Events, total.Whole().Values)
		}
	}
}
