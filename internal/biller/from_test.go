package biller

import (
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// truncated lands a history in one cell, after a page that retention has dropped.
func truncated(h billingtest.History) []*fakeCell {
	c := cellsOf(h, 1)[0]
	c.pages, c.dropped = append([]reader.Page{{Watermark: billingtest.Start}}, c.pages...), 1
	for i := range c.pages {
		c.pages[i].Cursor = cell.Cursor{Cell: c.id, Life: 1, Index: uint64(1 + i)}
	}
	return []*fakeCell{c}
}

// Otherwise a biller that waits for a later day would keep every reaped sandbox in memory, and
// hold back retention until the store was full and could seal no more.
func TestWindowsThatFromLeavesOutAreCommittedAsState(t *testing.T) {
	t.Parallel()
	h := steady()
	h.Window, h.End = time.Second, billingtest.Start.Add(12*time.Second)
	for _, j := range h.Journals {
		for i := range j.Events {
			j.Events[i].Time = billingtest.Start.Add(time.Duration(i) * time.Second / 60)
		}
		j.Events[0].Values = []event.Value{{Name: event.VCPUMilli, Amount: 7}}
	}
	second := func(n int) event.Time { return billingtest.Start.Add(time.Duration(n) * time.Second) }
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		config := Config{DB: fresh(), From: second(8)}
		billEachWindow(t, h, config, second(5))
		for _, from := range []event.Time{event.Unset, second(4)} {
			if err := billUntil(t.Context(), Config{DB: config.DB, From: from}, cellsOf(h, 1), h.End); err == nil || !strings.Contains(err.Error(), "has left out") {
				t.Fatalf("from %v: %v", from, err)
			}
		}
		gap := cellsOf(h, 1)
		gap[0].dropped = gap[0].sealing(second(6))
		if err := billUntil(t.Context(), config, gap, h.End); err == nil || !strings.Contains(err.Error(), "saved state needs") {
			t.Fatalf("after a gap: %v", err)
		}
		// No restart may need a window that was left out to match its manifest.
		for _, end := range []event.Time{second(9), h.End} {
			cells := cut(cellsOf(h, 1), end.Add(h.Window))
			cells[0].pages[cells[0].sealing(second(8))-1].Sealed[0].Events++
			testkit.Check(t, billUntil(t.Context(), config, cells, end))
		}
		checkBills(t, config.DB, h, config.From)
	})
}
