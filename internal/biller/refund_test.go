package biller

import (
	"fmt"
	"maps"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// straysHistory must never change. Release 0.2 has billed its first five minutes into
// testdata/bills-v3-strays.db.gz, and charged the renews that each late stop has left unconfirmed,
// but for those of tenant "same slice".
func straysHistory() billingtest.History {
	h := script("a 0 claim lease=500 size=3; a 400 reap")
	for i, story := range [][2]string{
		{"acme", "b 10 reap; b 20 renew size=2; b 50 renew size=2; b 48 reap at=130"},
		{"woken", "c 10 hibernate; c 20 renew size=5; c 50 renew size=5; c 45 wake at=200; c 400 reap"},
		{"same slice", "d 10 reap; d 20 renew size=7; d 40 renew size=7; d 30 reap at=50"},
	} {
		j := billingtest.Parse(story[1], h.Window).Journals[0]
		for k := range j.Events {
			j.Events[k].Tenant, j.Events[k].Sandbox = story[0], fmt.Sprint("stray", i)
		}
		h.Journals = append(h.Journals, j)
	}
	return h
}

func TestP9StraysThatRelease02ChargedAreTakenBack(t *testing.T) {
	t.Parallel()
	h, config := straysHistory(), tempDB(t)
	thaw(t, "testdata/bills-v3-strays.db.gz", config.DB)
	testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 2), h.End))
	billed := map[string][2]int64{}
	for row, err := range openDB(t, config.DB).Rows(t.Context(), event.Unset, h.End) {
		testkit.Check(t, err)
		sum := billed[row.Tenant]
		billed[row.Tenant] = [2]int64{sum[0] + row.RunningUS.Int64(), sum[1] + row.VCPUMilliUS.Int64()}
	}
	want := map[string][2]int64{"acme": {400e6, 3 * 400e6}, "woken": {355e6, 5 * 350e6}, "same slice": {}, "ticks": {}}
	if unresolved := unresolvedIn(t, config.DB); !maps.Equal(billed, want) || len(unresolved) > 0 {
		t.Errorf("billed %v with %v unresolved, want %v", billed, unresolved, want)
	}
}
