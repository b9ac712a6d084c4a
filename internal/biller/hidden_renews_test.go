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
