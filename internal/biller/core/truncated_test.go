package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
)

// Retention has dropped all before second 0, and the database begins with the window at 60.
func TestP9ASandboxWhoseBeginningWasDroppedIsUnresolved(t *testing.T) {
	for events, want := range map[string]bool{
		"a 90 reap":      true,
		"a 90 hibernate": true,
		"a 200 renew lease=30 size=1; a 210 reap":       true,
		"a 90 hibernate; a 100 wake size=1; a 110 reap": true,
		"b 90 adopt lease=30 size=1; b 100 reap":        true,
		"a 70 renew lease=300 size=1; a 100 reap":       true,
		"1/b 70 claim size=1; a 90 reap; 1/b 100 reap":  true,
		"a 30 reap":                                false,
		"a 30 renew lease=300 size=1; a 90 reap":   false,
		"a 70 claim size=1; a 90 reap; c 400 reap": false,
		"a 70 wake size=1; a 90 reap":              false,
		"a 70 claim size=1; a 71 reap; b 400 adopt lease=9 size=1; b 401 reap": false,
		"a 70.125 claim size=1; b 70 adopt size=1; b 90 reap":                  false,
	} {
		x := newTrial(t, billingtest.Parse(events, time.Minute), 1)
		x.oldest, x.config.From, x.config.MaxDormant = billingtest.Start, billingtest.Start.Add(time.Minute), 0
		x.finish()
		var got []billing.Unresolved
		for _, w := range x.db.Windows {
			got = append(got, w.Unresolved...)
		}
		listed := func(u billing.Unresolved) bool {
			return u.Reason == billing.BeforeHistory && u.Sandbox == "sb" && u.For == x.config.From
		}
		if slices.ContainsFunc(got, listed) != want || !want && len(got) > 0 {
			t.Errorf("%s: %+v are unresolved", events, got)
		}
	}
}
