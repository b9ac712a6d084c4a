package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// A recovery loses host a's claim. Either no row rests on it, or the window that had it is unresolved.
func TestP9AnEventThatARecoveryLosesIsNeverChargedSilently(t *testing.T) {
	const others = "b 0 reap; b 50 reap; b 70 reap; b 90 reap; b 110 reap; b 130 reap; b 170 reap; b 190 reap; b 400 reap"
	history := func(events string) billingtest.History {
		h := billingtest.Parse(events, time.Minute)
		h.End = minute(7)
		for i := range h.Journals[0].Events {
			h.Journals[0].Events[i].Tenant = "other"
		}
		return h
	}
	outcomes := map[bool]int{}
	for seed := range testkit.Seeds(uint64(300)) {
		x := newTrial(t, history(others+"; a 65 claim lease=200 size=1"), seed)
		x.config.LongestSlice, x.config.ByTenant, x.faults = 10*time.Second, seed%3 == 0, float64(seed%2)
		x.life = 2 * seed
		x.land()
		x.cells = [][]reader.Page{x.cells[0][:x.r.IntN(len(x.cells[0]))]}
		testkit.Must(x.run(0))
		if x.db.ClosedThrough == x.End {
			continue
		}
		x.History = history(others)
		x.land()
		x.finish()
		var charged, listed bool
		for _, w := range x.db.Windows {
			charged = charged || slices.ContainsFunc(w.Lines, func(l billing.Line) bool { return l.Tenant == "acme" })
			listed = listed || slices.ContainsFunc(w.Unresolved, func(u billing.Unresolved) bool { return u.Reason == billing.Resealed && u.For == minute(1) })
		}
		if outcomes[charged]++; charged != listed {
			t.Errorf("seed %d: charged is %t, and unresolved %t", seed, charged, listed)
		}
	}
	if len(outcomes) < 2 {
		t.Errorf("the outcomes are %v", outcomes)
	}
}
