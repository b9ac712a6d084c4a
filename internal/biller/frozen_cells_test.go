package biller

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Release 0.5.0 billed the lease up to minute 5, after it had dropped, resumed or given up the second cell at minute 2.
func TestP7FrozenDatabasesWithACellThatLeftResume(t *testing.T) {
	t.Parallel()
	const lease = "1/a 10 claim lease=900 size=1"
	for fate, events := range map[string]string{"dropped": lease, "resumed": lease + "; 1/a 70 reap at=400", "lost": lease} {
		t.Run(fate, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h, config := script(events), tempDB(t)
				h.Journals = slices.DeleteFunc(h.Journals, func(j billingtest.Journal) bool { return j.Cell == 1 && j.Host == "ticker" })
				thaw(t, "testdata/bills-v6-"+fate+".db.gz", config.DB)
				f := newFleet(h)
				cells := f.cells(h.End, 0, 1)
				if fate == "resumed" {
					wantRefusal(t, runFor(t, config, cells[0]), "no --store names")
					testkit.Check(t, runFor(t, config, sourcesOf(cells)...))
				} else {
					testkit.Check(t, runFor(t, config, cells[0]))
				}
				checkBills(t, config.DB, h, billingtest.Start)
				if pin := pinOf(t, config); pin.IDPrefix != "" || len(pin.Setbacks) > 0 {
					t.Errorf("the ids have changed, or an alarm is raised: %+v", pin)
				}
				db, firstWithLoss := openDB(t, config.DB), h.End
				defer db.Close()
				if fate == "lost" {
					firstWithLoss = minute(2)
				}
				wantLossFrom(t, db, firstWithLoss)
			})
		})
	}
}
