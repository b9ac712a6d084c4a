package biller

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// retaining is a cell that has dropped its events before a time, when they are read again.
type retaining struct {
	*fakeCell
	from event.Time
}

func (c retaining) each(ctx context.Context, options reader.StreamOptions, visit func(*reader.Page) error) error {
	return c.fakeCell.each(ctx, options, func(page *reader.Page) error {
		if page.Batches = slices.Clone(page.Batches); options.Follow {
			return visit(page)
		}
		for i := range page.Batches {
			var kept event.Builder
			b := &page.Batches[i]
			dropped, _ := slices.BinarySearch(b.Times, c.from)
			kept.AddColumns(b.Columns)
			kept.Drop(dropped)
			b.Columns, b.FirstSeq = &kept.Columns, b.FirstSeq+event.Seq(dropped)
		}
		return visit(page)
	})
}

// billRetaining bills a history with no trails, as after a restart.
func billRetaining(t *testing.T, h billingtest.History, from event.Time) (dsn string) {
	ctx, stop := context.WithCancel(testkit.Context(t))
	defer stop()
	config := tempDB(t)
	config.noTrails = true
	config.OnClosed = func(_, end event.Time) {
		if end == h.End {
			stop()
		}
	}
	if err := run(ctx, config, []source{retaining{cellsOf(h, 1)[0], from}}); ctx.Err() == nil {
		t.Fatal(err)
	}
	return config.DB
}

const twoLateResizes = "; a 255 renew size=8 at=310; a 205 renew size=4 at=430"

func TestBug2252ALateChangeNeedsOnlyTheRenewsNearIt(t *testing.T) {
	t.Parallel()
	h := script("a 0 claim lease=30 size=1" + renews("a", 10, 310) + twoLateResizes)
	dsn := billRetaining(t, h, minute(2))
	checkBills(t, dsn, h, billingtest.Start)
	if got := unresolvedIn(t, dsn); len(got) > 0 {
		t.Errorf("unresolved: %+v", got)
	}
}

func TestBug2252EachLateChangeAmongDroppedRenewsIsUnresolved(t *testing.T) {
	t.Parallel()
	h := script("a 0 claim lease=30 size=1" + renews("a", 10, 310) + twoLateResizes)
	got := unresolvedIn(t, billRetaining(t, h, h.End))
	if !slices.EqualFunc(got, []event.Time{minute(5), minute(7)}, func(u billdb.Unresolved, start event.Time) bool {
		return u.Start == start && u.Reason == billing.NotRetained
	}) {
		t.Errorf("unresolved: %+v", got)
	}
}

func TestBug2254LiveUsageHasTheTimeThatHiddenRenewsProve(t *testing.T) {
	t.Parallel()
	h, config := billingtest.Parse("a 0 claim lease=30 size=1"+renews("a", 10, 200)+"; a 55 renew size=8 at=200; a 200 reap", time.Hour), tempDB(t)
	c := cellsOf(h, 1)[0]
	for i := range c.pages {
		c.pages[i].Watermark, c.pages[i].Sealed = min(c.pages[i].Watermark, minute(4)), nil
	}
	var u bills.Usage
	ask := serveUsage(&config)
	billWhile(t, config, []*fakeCell{c}, func(*billdb.DB) bool {
		return json.Unmarshal(ask("tenant=acme").Body.Bytes(), &u) == nil && u.AsOf >= minute(4)
	})
	if want := h.Close(billingtest.Start).Rows[0]; u.Open.VCPUMilliUS.Cmp(want.VCPUMilliUS) != 0 {
		t.Errorf("the open usage is %v, and the window will close with %v", u.Open.VCPUMilliUS, want.VCPUMilliUS)
	}
}

// Only the leader can find the renews that a late reap needs.
func TestBug2259AStandbyThatLacksRenewsTakesTheLeadersStateOrListsThem(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	for leaderSaves, want := range map[bool]int{true: 0, false: 1} {
		h, config := script("a 0 claim lease=30"+renews("a", 10, 100)+"; a 45 reap at=200"), tempDB(t)
		config.deference, config.neverSaves = time.Hour, !leaderSaves
		stalled := stalledAt(cellsOf(h, 1)[0], minute(7))
		leader := startOnCells(t, config, []*fakeCell{stalled}, minute(2))
		leader.await(t, minute(2))
		cells := cellsOf(h, 1)
		cells[0].forgets, config.noTrails, config.neverSaves = true, true, false
		for i := range cells[0].pages {
			cells[0].life, cells[0].pages[i].Cursor.Life = stalled.life, stalled.life
		}
		standby := startOnCells(t, config, cells, minute(2))
		testkit.Eventually(t, "a standby", standby.standsBy.Load)
		for n := 5; n <= 7; n++ {
			leader.allow(minute(n))
			standby.allow(minute(n))
			standby.await(t, minute(n))
		}
		if leaderSaves {
			testkit.Eventually(t, "the standby to load again", func() bool { return standby.passes.Load() > 1 })
		}
		leader.stop()
		standby.allow(h.End)
		standby.await(t, h.End)
		if got := unresolvedIn(t, config.DB); len(got) != want {
			t.Errorf("leaderSaves=%t: %+v are unresolved", leaderSaves, got)
		}
	}
}
