package biller

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// revisedStories must never change. Each is a tenant's one sandbox, and the vCPU-seconds that it ran in all and
// after revisedAt. Each release has billed them up to then, into testdata/bills-v*-stories.db.gz.
var revisedStories = map[string]struct {
	events     string
	all, after int64
}{
	"steady":               {"a 1 claim lease=500 size=1; a 100 renew; a 121 reap", 120, 41},
	"steady in cell 1":     {"1/d 1 claim lease=500 size=1; 1/d 79 renew; 1/d 121 reap", 120, 41},
	"reused name":          {"a 1 claim lease=30 size=64; a 2 reap; a 5 claim; a 100 reap", 64, 0},
	"reused, longer lease": {"a 1 claim lease=90 size=64; a 2 reap; a 5 claim size=1; a 120 reap", 64 + 115, 40},
	"raced its reap":       {"a 1 claim lease=500 size=1; a 2 reap; a 2.125 renew lease=500 size=1", 1, 0},
	"moved and back":       {"a 1 claim lease=500 size=2; a 3 reap; 1/d 3.5 adopt; 1/d 10 reap; a 10.5 adopt; 1/d 15 adopt; a 15.5 reap; 1/d 20 renew; 1/d 101 reap", 198, 42},
	"asleep":               {"a 1 claim lease=500 size=64; a 2 reap; a 5 claim size=1; a 6 hibernate; b 90 wake; b 100 reap", 64 + 11, 10},
	"cleared up late":      {"a 1 claim lease=500 size=1; b 3 adopt; b 5 hibernate; a 20 reap", 4, 0},
	"and woken late":       {"a 1 claim lease=500 size=1; b 3 adopt; b 5 hibernate; a 20 reap; c 90 wake; c 95 reap", 9, 5},
	"adopt before claim":   {"b 1 adopt lease=500 size=8; a 1.125 claim lease=500 size=8; b 3 renew size=1; c 90 adopt; c 100 reap", 16 + 97, 20},
}

var revisedAt = billingtest.Start.Add(80 * time.Second)

func revisedHistory() billingtest.History {
	h := billingtest.History{Cells: 2, Window: 2 * time.Second, End: revisedAt.Add(time.Minute)}
	for _, tenant := range slices.Sorted(maps.Keys(revisedStories)) {
		for _, j := range billingtest.Parse(revisedStories[tenant].events, h.Window).Journals {
			j.Host += " of " + tenant
			for i := range j.Events {
				j.Events[i].Tenant = tenant
			}
			h.Journals = append(h.Journals, j)
		}
	}
	return h
}

// billRevised goes on with a frozen database. It returns each tenant's vCPU-seconds for the time from an instant on.
func billRevised(t *testing.T, frozen string, retained bool, from event.Time) (billed map[string]int64, unresolved []string) {
	h, config := revisedHistory(), tempDB(t)
	thaw(t, frozen, config.DB)
	for i, end := range []event.Time{revisedAt.Add(h.Window), h.End} {
		cells := cellsOf(h, uint64(3+i))
		cells[1].id = 99 // as when the database was made
		for _, c := range cells {
			c.forgets = !retained
		}
		testkit.Check(t, billUntil(t.Context(), config, cells, end))
	}
	db, billed := openDB(t, config.DB), map[string]int64{}
	for row, err := range db.Rows(t.Context(), from, h.End) {
		testkit.Check(t, err)
		billed[row.Tenant] += row.VCPUMilliUS.Int64()
	}
	for _, u := range unresolvedIn(t, config.DB) {
		if unresolved = append(unresolved, u.Tenant); u.Reason != billing.BeforeHistory {
			t.Errorf("unresolved: %+v", u)
		}
	}
	return billed, unresolved
}

func TestP9WhatRelease02OverchargedIsTakenBack(t *testing.T) {
	t.Parallel()
	billed, unresolved := billRevised(t, "testdata/bills-v3-stories.db.gz", true, event.Unset)
	for tenant, story := range revisedStories {
		if billed[tenant] != story.all*1e6 || len(unresolved) > 0 {
			t.Errorf("%s: billed %d for %d, with %q unresolved", tenant, billed[tenant], story.all*1e6, unresolved)
		}
	}
}

func TestP9WhatRunsAcrossAnUpgradeFromRelease01IsBilledFromTheLog(t *testing.T) {
	t.Parallel()
	for _, frozen := range []string{"testdata/bills-v2-stories.db.gz", "testdata/bills-v3-from-v2-stories.db.gz"} {
		for _, retained := range []bool{true, false} {
			billed, unresolved := billRevised(t, frozen, retained, revisedAt)
			if retained && len(unresolved) > 0 || !retained && !slices.Contains(unresolved, "") {
				t.Errorf("%s, retained=%t: %q are unresolved", frozen, retained, unresolved)
			}
			for tenant, story := range revisedStories {
				if retained && billed[tenant] != story.after*1e6 {
					t.Errorf("%s: %s is billed %d for %d", frozen, tenant, billed[tenant], story.after*1e6)
				}
			}
		}
	}
}

// No checkpoint follows the first new window, as after a kill.
func TestP9WhatAnUpgradeHasReadOutlastsAKillAndRetention(t *testing.T) {
	t.Parallel()
	h, config := revisedHistory(), tempDB(t)
	h.Journals = append(h.Journals, billingtest.Parse("x 81 reap", h.Window).Journals...)
	thaw(t, "testdata/bills-v2-stories.db.gz", config.DB)
	for i, end := range []event.Time{revisedAt.Add(2 * h.Window), h.End} {
		cells := cellsOf(upTo(h, end), uint64(3+i))
		cells[1].id = 99
		for _, c := range cells {
			config.neverSaves, c.forgets = i == 0, i == 1
		}
		testkit.Check(t, billUntil(t.Context(), config, cells, end))
	}
	billed := map[string]int64{}
	for row, err := range openDB(t, config.DB).Rows(t.Context(), revisedAt, h.End) {
		testkit.Check(t, err)
		billed[row.Tenant] += row.VCPUMilliUS.Int64()
	}
	for tenant, story := range revisedStories {
		if billed[tenant] != story.after*1e6 {
			t.Errorf("%s is billed %d for %d", tenant, billed[tenant], story.after*1e6)
		}
	}
}
