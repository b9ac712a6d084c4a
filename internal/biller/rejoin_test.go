package biller

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// crossedStories must never change. Each is a tenant's one sandbox, as "HOST SECOND TYPE [VCPU_MILLI]".
// Hosts a and c are in one cell, and b and d in another. Every lease is 100 s. The database is upgraded at 60 s.
var crossedStories = map[string]string{
	"failed over":            "a 10 claim 2; a 40 renew; b 50 adopt 2; b 90 renew; b 120 reap",
	"failed over and ended":  "a 10 claim 2; a 20 renew; b 25 adopt 2; b 30 reap",
	"failed over and silent": "a 10 claim 2; b 50 adopt 2",
	"failed over and back":   "a 10 claim 2; b 20 adopt 2; c 30 adopt 2; c 80 reap",
	"failed over, no size":   "a 10 claim 2; b 50 adopt; b 80 reap",
	"migrating":              "a 10 claim 2; b 55 adopt 4; a 65 reap; b 80 reap",
	"twins":                  "a 10 claim 2; b 20 claim 4; a 70 reap; b 90 reap",
	"twins, one woken":       "a 10 claim 2; b 20 claim 4; b 30 hibernate; b 40 wake 4; b 90 reap; a 100 reap",
	"twins, one migrated":    "a 10 claim 2; b 20 claim 4; d 30 adopt 4; b 31 reap; d 90 reap; a 100 reap",
}

func crossedHistory(end event.Time) billingtest.History {
	h := billingtest.History{Cells: 2, Window: 10 * time.Second, End: end}
	for i, host := range []string{"a", "b", "c", "d"} {
		j := billingtest.Journal{Cell: i % 2, Producer: event.Producer{Host: host, Epoch: 1}}
		for _, tenant := range slices.Sorted(maps.Keys(crossedStories)) {
			for told := range strings.SplitSeq(crossedStories[tenant], ";") {
				words := strings.Fields(told)
				e := event.Event{Tenant: tenant, Sandbox: "sb"}
				second, _ := strconv.Atoi(words[1])
				e.Time = billingtest.Start.Add(time.Duration(second) * time.Second)
				e.Type, _ = event.ParseType(words[2])
				e.Values = []event.Value{{Name: event.LeaseMS, Amount: 100_000}}
				if len(words) > 3 {
					size, _ := strconv.Atoi(words[3])
					e.Values = append(e.Values, event.Value{Name: event.VCPUMilli, Amount: int64(size)})
				}
				if words[0] == host && e.Time < end {
					j.Events = append(j.Events, e)
				}
			}
		}
		slices.SortStableFunc(j.Events, func(a, b event.Event) int { return int(a.Time - b.Time) })
		h.Journals = append(h.Journals, j)
	}
	return h
}

var crossedAt = billingtest.Start.Add(60 * time.Second)

// billCrossed upgrades what release 0.1 made of crossedStories. It returns each tenant's vCPU-seconds
// since then, which its stays must explain, and the tenants that are unresolved.
func billCrossed(t *testing.T, retained bool) (billed map[string]int64, unresolved []string) {
	h, config := crossedHistory(crossedAt.Add(140*time.Second)), tempDB(t)
	thaw(t, "testdata/bills-v2-crossed.db.gz", config.DB)
	for i, end := range []event.Time{crossedAt.Add(h.Window), h.End} {
		cells := cellsOf(crossedHistory(end), uint64(2+i))
		for _, c := range cells {
			c.forgets = !retained
		}
		cells[1].id = 99 // as when the database was made
		testkit.Check(t, billUntil(t.Context(), config, cells, end))
	}
	db, billed := openDB(t, config.DB), map[string]int64{}
	for tenant := range crossedStories {
		var rows, stays int64
		for row, err := range db.TenantRows(t.Context(), tenant, crossedAt, h.End) {
			testkit.Check(t, err)
			rows += row.VCPUMilliUS.Int64()
		}
		for _, stay := range testkit.Must(db.Explain(t.Context(), billing.Options{Cells: 2, Window: h.Window}, tenant, crossedAt, h.End)) {
			stays += stay.Sized[0].Big().Int64()
		}
		if retained && stays != rows {
			t.Errorf("%s: the rows have %d, and the stays %d", tenant, rows, stays)
		}
		billed[tenant] = rows / 1e6
	}
	for _, u := range unresolvedIn(t, config.DB) {
		unresolved = append(unresolved, u.Tenant)
	}
	slices.Sort(unresolved)
	return billed, slices.Compact(unresolved)
}

func TestP9NameThatWasInTwoCellsBeforeAnUpgradeIsBilledForWhatRan(t *testing.T) {
	t.Parallel()
	ran := map[string]int64{
		"failed over": 60 * 2, "failed over and ended": 0, "failed over and silent": 90 * 2, "failed over and back": 20 * 2,
		"failed over, no size": 20 * 2, "migrating": 20 * 4,
		"twins": 10*2 + 30*4, "twins, one woken": 40*2 + 30*4, "twins, one migrated": 40*2 + 30*4,
	}
	// The release had charged five seconds of the migration twice.
	billed, unresolved := billCrossed(t, true)
	if !maps.Equal(billed, ran) || !slices.Equal(unresolved, []string{"migrating"}) {
		t.Errorf("billed %v with %q unresolved, want %v", billed, unresolved, ran)
	}

	// With no log, the window says that any tenant may be concerned, and names those that it can.
	if _, unresolved = billCrossed(t, false); !slices.Contains(unresolved, "") || !slices.Contains(unresolved, "failed over") {
		t.Errorf("with no log, %q are unresolved", unresolved)
	}
}
