package biller

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// unreadStories must never change. Each is the one sandbox of eight tenants, and the vCPU-seconds that it ran after
// revisedAt. Release 0.1 has billed them up to then, and 0.2 for 20 s more, into testdata/bills-v3-from-v2-unread.db.gz.
var unreadStories = map[string]struct {
	events string
	after  int64
}{
	"one renew":   {"a 1 claim lease=500 size=1; a 3 reap; a 30 renew lease=500 size=1", 0},
	"two renews":  {"a 1 claim lease=500 size=1; a 3 reap; a 30 renew lease=500 size=2; a 40 renew lease=500 size=2; a 130 reap", 100},
	"heard again": {"a 1 claim lease=500 size=1; a 3 reap; a 30 renew lease=500 size=2; a 40 renew lease=500 size=2; a 90 renew; a 130 reap", 100},
	"soon":        {"a 1 claim lease=500 size=1 memory_mib=1; a 3.5 reap; a 4.5 renew lease=500 size=1 memory_mib=1", 0},
	"soon twice":  {"a 1 claim lease=500 size=1 memory_mib=1; a 3.5 reap; a 7 renew lease=500 size=1 memory_mib=1; a 10 renew lease=500 size=1 memory_mib=1; a 130 reap", 50},
	"lapsed":      {"a 1 claim lease=50 size=1; a 3 reap; a 30 renew lease=50 size=1; a 40 renew lease=50 size=1", 10},
	"steady":      {"a 1 claim lease=500 size=1; a 30 renew; a 130 reap", 50},
}

func unreadHistory() billingtest.History {
	h := billingtest.History{Cells: 1, Window: 2 * time.Second, End: revisedAt.Add(time.Minute)}
	for _, story := range slices.Sorted(maps.Keys(unreadStories)) {
		for n := range 8 {
			j, tenant := billingtest.Parse(unreadStories[story].events, h.Window).Journals[0], fmt.Sprint(story, "/", n)
			j.Host += " of " + tenant
			for i := range j.Events {
				j.Events[i].Tenant = tenant
			}
			h.Journals = append(h.Journals, j)
		}
	}
	ticker := billingtest.Journal{Producer: event.Producer{Host: "ticker", Epoch: 1}}
	for at := billingtest.Start; at < h.End; at = at.Add(time.Second / 4) {
		ticker.Events = append(ticker.Events, event.Event{Type: event.Reap, Tenant: "ticks", Sandbox: "tick", Time: at})
	}
	h.Journals = append(h.Journals, ticker)
	return h
}

// Bug 239: release 0.1 archived each name at its reap, and 0.2 charged it by the later summary alone.
func TestP9ASummaryThatRelease02NeverReadChangesNoBill(t *testing.T) {
	t.Parallel()
	h, config := unreadHistory(), tempDB(t)
	thaw(t, "testdata/bills-v3-from-v2-unread.db.gz", config.DB)
	testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 3), h.End))
	billed := map[string]int64{}
	for row, err := range openDB(t, config.DB).Rows(t.Context(), revisedAt, h.End) {
		testkit.Check(t, err)
		billed[row.Tenant] += row.VCPUMilliUS.Int64()
	}
	for _, j := range h.Journals {
		tenant := j.Events[0].Tenant
		story, _, _ := strings.Cut(tenant, "/")
		if want := unreadStories[story].after * 1e6; billed[tenant] != want {
			t.Errorf("%s is billed %d for %d", tenant, billed[tenant], want)
		}
	}
	if unresolved := unresolvedIn(t, config.DB); len(unresolved) > 0 {
		t.Errorf("unresolved: %+v", unresolved)
	}
}
