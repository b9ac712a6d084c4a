package biller

import (
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug2274AResumedCellsHostAdjustsWhatItsLeaseWasCharged(t *testing.T) {
	t.Parallel()
	history := func(more string) billingtest.History {
		h := script("1/a 10 claim lease=900 size=1" + more)
		h.Journals = slices.DeleteFunc(h.Journals, func(j billingtest.Journal) bool { return j.Cell == 1 && j.Host == "ticker" })
		return h
	}
	for returned, refusal := range map[string]string{"; 1/a 70 reap at=400": "", "; 1/a 70 reap at=290": "since it was dropped"} {
		config := tempDB(t)
		stalled := func(at event.Time) []*fakeCell {
			cells := cellsOf(history(""), 1)
			return []*fakeCell{stalledAt(cells[0], at), cells[1]}
		}
		billWhile(t, Config{DB: config.DB, DropCells: []string{second}}, stalled(minute(2)), hasDropped)
		testkit.Check(t, billUntil(t.Context(), config, cut(cellsOf(history(""), 2)[:1], minute(6)), minute(5)))

		h := history(returned)
		cells := cellsOf(h, 3)
		if refusal == "" { // bug 2276
			if err := billUntil(t.Context(), config, cells, h.End); err == nil || !strings.Contains(err.Error(), "--resume-cell") {
				t.Fatalf("without the flag: %v", err)
			}
		}
		config.ResumeCells, cells[1].watermark = []string{second}, minute(6)
		switch err := billUntil(t.Context(), config, cells, h.End); {
		case refusal == "":
			testkit.Check(t, err)
			checkBills(t, config.DB, h, billingtest.Start)
		case err == nil || !strings.Contains(err.Error(), refusal):
			t.Errorf("an event in a closed window gives %v", err)
		}
	}
}
