package biller

import (
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// No checkpoint follows the first run's windows, so the second run bills the late reap again.
// One entry is wanted, whichever run is the first to miss the renews.
func TestP9RenewsThatAreDroppedBeforeAReplayAreUnresolved(t *testing.T) {
	t.Parallel()
	for _, alreadyDropped := range []bool{false, true} {
		h, config := script("a 0 claim lease=30"+renews("a", 10, 100)+"; a 45 reap at=400"), tempDB(t)
		config.noTrails = true
		cells := cellsOf(upTo(h, minute(7)), 1)
		config.neverSaves, cells[0].forgets = true, alreadyDropped
		testkit.Check(t, billUntil(t.Context(), config, cells, minute(7)))
		cells = cellsOf(h, 2)
		config.neverSaves, cells[0].forgets = false, true
		testkit.Check(t, billUntil(t.Context(), config, cells, h.End))
		if got := unresolvedIn(t, config.DB); len(got) != 1 || got[0].Reason != billing.NotRetained || got[0].Sandbox != "sb" {
			t.Errorf("alreadyDropped=%t: %+v are unresolved", alreadyDropped, got)
		}
	}
}

// upTo returns a history as it was at the end of a window.
func upTo(h billingtest.History, end event.Time) billingtest.History {
	h.End, h.Journals = end, slices.Clone(h.Journals)
	for i, j := range h.Journals {
		h.Journals[i].Events = slices.DeleteFunc(slices.Clone(j.Events), func(e event.Event) bool { return e.Time >= end })
	}
	return h
}
