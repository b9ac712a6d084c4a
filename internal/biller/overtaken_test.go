package biller

import (
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP9ALateEventNeedsNoSecondReading(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	const run = "a 0 claim lease=30; a 1 renew; a 0.5 renew; a 20 renew; a 40 renew; a 55 renew; a 56 renew; a 57 renew; a 58 renew; a 59 renew; "
	for name, events := range map[string]string{
		"a reap among hidden renews":       run + "a 56.5 reap at=59.5",
		"the same, in the next window":     run + "a 61 renew; a 62 renew; a 56.5 reap at=62.5",
		"a host's first late event":        "a 0 claim lease=30; a 20 renew; a 40 renew; a 55 renew; a 56 renew; a 57 renew; a 58 renew; a 59 renew; a 56.5 reap at=59.5",
		"a reap that is minutes late":      run + "a 80 renew; a 100 renew; a 120 renew; a 140 renew; a 160 renew; a 180 renew; a 30 reap at=190",
		"another host's reap":              run + "b 56.5 reap",
		"a wake among them":                run + "a 56.5 wake at=59.5; a 70 reap",
		"another size among them":          run + "a 56.5 renew size=4 at=59.5; a 70 reap",
		"a wake before its own hibernate":  run + "a 63 hibernate; a 62 wake at=63; a 70 renew; a 70.1 renew; a 70.2 renew; a 70.3 renew; a 75 renew",
		"a renew before a stop and a wake": run + "a 63 hibernate; a 64 wake; a 62 renew at=64; a 65 renew; a 66 renew; a 67 renew",
	} {
		h, config := script(events), tempDB(t)
		cells := cellsOf(h, 1)
		testkit.Check(t, billUntil(t.Context(), config, cells, h.End))
		if checkBills(t, config.DB, h, billingtest.Start); len(cells[0].starts) != 1 {
			t.Errorf("%s: the cell was read %d times", name, len(cells[0].starts))
		}
	}
}
