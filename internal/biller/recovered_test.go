package biller

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A cell that has no room for all the windows which it must seal again needs the biller to move on meanwhile.
func TestABillerLetsARecoveredCellDropClosedWindowsThatItHasSealedAgain(t *testing.T) {
	const registrations = 6 * time.Second // it repeats its position every 5 s
	h, config := steady(), tempDB(t)
	hour := func(n int) event.Time { return billingtest.Start.Add(time.Duration(n) * h.Window) }
	billEachWindow(t, h, config, hour(9))
	cells := cut(cellsOf(h, 1), hour(10)) // all that has been served, since a checkpoint may have reached any of it
	c := cells[0]
	c.life, c.shared, c.pages = 2, c.sealing(hour(2)), c.pages[:c.sealing(hour(8))]
	for i := range c.pages {
		c.pages[i].Cursor.Life = c.life
	}
	ctx, cancel := context.WithCancel(testkit.Context(t))
	defer cancel()
	config.OnWatermark = func(low event.Time) {
		if low >= hour(8) {
			time.AfterFunc(registrations, cancel)
		}
	}
	_ = billUntil(ctx, config, cells, h.End) // the cell gets no further
	if len(c.registered) == 0 {
		t.Fatal("it never registered")
	}
	var wrong error
	if at := c.registered[len(c.registered)-1]; at.Index < c.sealing(hour(5)) {
		wrong = fmt.Errorf("it has read %d pages, and holds retention at page %d", len(c.pages), at.Index)
	}
	testkit.KnownBug(t, 372, wrong)
}
