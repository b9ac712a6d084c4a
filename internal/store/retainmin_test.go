package store_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const smallBudget, overflowingEvents = 2 << 20, 400

// overflow saves twice smallBudget, slowly enough that a window fits, and checks that the cell stays full with all of its history.
func (c *testCell) overflow(oldest cell.Cursor) (landed func() event.Seq) {
	a := c.host("a", "")
	for range overflowingEvents / 4 {
		c.save(a, 4, 10<<10)
		time.Sleep(60 * time.Millisecond)
	}
	testkit.Eventually(c, "push-back", func() bool { return strings.Contains(c.watermark().HeldBy[0].Detail, "too full") })
	time.Sleep(3 * upkeep.RetentionEvery)
	c.get("/v1/events?limit=1&cursor="+oldest.String(), nil)
	return func() event.Seq { return a.Status().LandedSeq }
}

func (c *testCell) moveBiller(to cell.Cursor) cell.Cursor {
	var reader cell.Reader
	c.check(c.operator.Call(testkit.Context(c), http.MethodPut, "/v1/readers/biller", cell.Reader{Cursor: to}, &reader))
	return reader.Cursor
}

// biller returns a function that moves the biller to the end of the last sealed window.
// It never asks for a window that it has passed, since retention is free to drop that one.
func (c *testCell) biller() (billAll func()) {
	var billed cell.Manifest
	return func() {
		if last := c.watermark().Watermark.Add(-time.Second); last >= billed.End {
			billed = c.sealed(last)
		}
		c.moveBiller(billed.ToCursor)
	}
}

func TestHistoryGivesWayOnlyOnceItsReaderHasPassedIt(t *testing.T) {
	c := newCell(t, 3, store.Config{MaxBytes: smallBudget, Retain: time.Hour, RetainMin: time.Millisecond})
	landed := c.overflow(c.moveBiller(cell.Cursor{}))
	billAll := c.biller()
	testkit.Eventually(c, "everything to land", func() bool {
		billAll()
		return landed() == overflowingEvents
	})
	billAll()
	time.Sleep(3 * upkeep.RetentionEvery)
	var status cell.Status
	if c.get("/v1/status", &status); status.Bytes < smallBudget/3 {
		t.Errorf("more history gave way than had to: %d bytes are left", status.Bytes)
	}
}

func TestNoHistoryGivesWayWithoutARegisteredReader(t *testing.T) {
	c := newCell(t, 1, store.Config{MaxBytes: smallBudget, Retain: time.Hour, RetainMin: time.Millisecond})
	oldest := c.moveBiller(cell.Cursor{})
	c.check(c.operator.Call(testkit.Context(c), http.MethodDelete, "/v1/readers/biller", nil, nil))
	c.overflow(oldest)
}

func TestAFullStoreKeepsItsLeastHistoryAndSaysThatRetainWillNotFit(t *testing.T) {
	const retain = 3 * time.Minute
	for _, least := range []time.Duration{0, retain - time.Second} {
		t.Run(least.String(), func(t *testing.T) {
			c := newCell(t, 1, store.Config{MaxBytes: smallBudget, Retain: retain, RetainMin: least})
			oldest := c.moveBiller(cell.Cursor{})
			c.overflow(oldest)
			billAll := c.biller()
			billAll()
			time.Sleep(3 * upkeep.RetentionEvery)
			c.get("/v1/events?limit=1&cursor="+oldest.String(), nil)
			var status cell.Status
			if c.get("/v1/status", &status); status.Shortfall == nil || status.Shortfall.RetainMinSeconds != int64(least.Seconds()) {
				t.Errorf("the forecast is %+v", status.Shortfall)
			}
			c.command(0, "--retain will not fit on "+c.addrs[0], "status")
		})
	}
}
