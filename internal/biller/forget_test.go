package biller

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var churned = flag.Int("churn", 300, "how many sandboxes a minute the tests of --history have")

// churn has sandboxes that each live half a minute, for 20 minutes. One more sandbox sleeps from the first minute to the last.
// One host has them all, and any further events, so that the watermark rises a window at a time.
func churn(perMinute int, further ...event.Event) billingtest.History {
	journal := billingtest.Parse("a 1 claim lease=60 size=3; a 5 hibernate; a 1150 wake; a 1160 reap", time.Minute).Journals[0]
	journal.Events = append(journal.Events, further...)
	for half := range 40 {
		e := event.Event{Type: []event.Type{event.Claim, event.Reap}[half%2], Tenant: "t", Time: minute(0).Add(time.Duration(half) * 30 * time.Second)}
		for i := range perMinute {
			e.Sandbox = fmt.Sprint(half/2, "-", i)
			journal.Events = append(journal.Events, e)
		}
	}
	slices.SortStableFunc(journal.Events, func(a, b event.Event) int { return cmp.Compare(a.Time, b.Time) })
	return billingtest.History{Cells: 1, Window: time.Minute, End: minute(20), Journals: []billingtest.Journal{journal}}
}

// archivedBytes waits for a checkpoint that has reached a time, and returns the size of its archive.
func archivedBytes(t *testing.T, dsn string, asOf event.Time) (bytes int64) {
	db := openDB(t, dsn)
	var saved billing.State
	testkit.Eventually(t, "a checkpoint", func() bool {
		if last := testkit.Must(db.Load(t.Context())).Saved().Checkpoint; last != nil {
			saved = last.State
		}
		return saved.AsOf >= asOf
	})
	for _, run := range saved.Runs {
		bytes += run.Bytes
	}
	return bytes
}

// With -v and a large -churn, this also shows what forgetting costs a close.
func TestHistoryStopsTheArchiveFromGrowing(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h := churn(*churned)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		var sizes []int64
		for _, history := range []time.Duration{0, 2 * time.Minute} {
			config := Config{DB: fresh(), History: history}
			biller := startMember(t, config, h, minute(0))
			var closes []time.Duration
			var bytes int64
			for end := minute(1); end <= h.End; end = end.Add(time.Minute) {
				began := time.Now()
				biller.allow(end)
				biller.await(t, end)
				closes = append(closes, time.Since(began))
				bytes = archivedBytes(t, config.DB, end)
			}
			biller.stop()
			slices.Sort(closes)
			t.Logf("--history %v: %d bytes are archived; a window took %v, and at most %v", history, bytes, closes[len(closes)/2], slices.Max(closes))
			sizes = append(sizes, bytes)
			checkBills(t, config.DB, h, billingtest.Start)
			if listed := unresolvedIn(t, config.DB); len(listed) > 0 {
				t.Errorf("%+v is unresolved", listed[0])
			}
		}
		if sizes[1] > sizes[0]/3 {
			t.Errorf("the archive has %d bytes, and %d if nothing is forgotten", sizes[1], sizes[0])
		}
	})
}

func TestP9AnEventOfAForgottenSandboxIsUnresolvedByAStandbyWithoutTheFlag(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h := churn(10,
		event.Event{Type: event.Claim, Tenant: "t", Sandbox: "0-0", Time: minute(16), ReportedTime: minute(0) + 5e6},
		event.Event{Type: event.Wake, Tenant: "t", Sandbox: "0-1", Time: minute(19)},
		event.Event{Type: event.Claim, Tenant: "t", Sandbox: "0-2", Time: minute(19)}, // a new life needs no earlier one
	)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		dsn := fresh()
		leader := startMember(t, Config{DB: dsn, History: 2 * time.Minute}, h, minute(0))
		for n := 1; n <= 12; n++ {
			leader.allow(minute(n))
			leader.await(t, minute(n))
			archivedBytes(t, dsn, minute(n))
		}
		standby := startMember(t, Config{DB: dsn, deference: time.Hour}, h, h.End)
		testkit.Eventually(t, "a standby", standby.standsBy.Load)
		leader.stop()
		standby.await(t, h.End)
		standby.stop()
		listed := func(in, from int, sandbox string) billdb.Unresolved {
			return billdb.Unresolved{Start: minute(in), Unresolved: billing.Unresolved{For: minute(from), Reason: billing.Forgotten, Tenant: "t", Sandbox: sandbox}}
		}
		if got, want := unresolvedIn(t, dsn), []billdb.Unresolved{listed(16, 0, "0-0"), listed(19, 19, "0-1")}; !slices.Equal(got, want) {
			t.Errorf("%+v is unresolved, want %+v", got, want)
		}
		_, err := openDB(t, dsn).Explain(t.Context(), billing.Options{Cells: 1, Window: h.Window}, "t", minute(0), minute(1))
		if !errors.Is(err, billdb.ErrNoHistory) {
			t.Errorf("forgotten time is explained: %v", err)
		}
	})
}
