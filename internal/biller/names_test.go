package biller

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestWindowsCloseWithoutTheirNamesAndARestartAsksAgain(t *testing.T) {
	h, config := billingtest.Generate(5), tempDB(t)
	half := billingtest.Start.Add(h.End.Sub(billingtest.Start) / 2).Window(h.Window)
	cells := cut(cellsOf(h, 1), half.Add(h.Window))
	cells[0].mute = true
	testkit.Check(t, billUntil(t.Context(), config, cells, half))
	db := openDB(t, config.DB)
	if named := testkit.Must(db.BilledNames(t.Context(), cells[0].id)); named.Names.Count() > 0 || named.From != half {
		t.Fatalf("a cell that gave no names has %d from %v", named.Names.Count(), named.From)
	}

	testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 1), h.End))
	checkBills(t, config.DB, h, billingtest.Start)
	for _, c := range cellsOf(h, 1) {
		var events uint64
		for _, page := range c.pages {
			for _, m := range page.Sealed {
				events += m.Events
			}
		}
		named := testkit.Must(db.BilledNames(t.Context(), c.id))
		if named.From != billingtest.Start || named.Closed.Through != h.End || named.Names.Count() != events {
			t.Errorf("%d names from %v to %v, want %d for all the windows", named.Names.Count(), named.From, named.Closed.Through, events)
		}
		if len(named.Runs) != len(named.Names) {
			t.Errorf("%d of %d runs have a host", len(named.Runs), len(named.Names))
		}
	}
}

// awayCell leaves its first request for names unanswered, and says that it is unavailable to the second.
type awayCell struct {
	*fakeCell
	asked atomic.Int32
}

func (c *awayCell) Names(ctx context.Context, request cell.NamesRequest) (cell.Names, error) {
	if len(request.Events) > 0 {
		switch c.asked.Add(1) {
		case 1:
			<-ctx.Done()
			return cell.Names{}, ctx.Err()
		case 2:
			return cell.Names{}, cell.Errorf(cell.Unavailable, "no replica answers")
		}
	}
	return c.fakeCell.Names(ctx, request)
}

func TestACellThatWasAwayAfterACloseIsAskedForTheNamesAgain(t *testing.T) {
	h, config := steady(), tempDB(t)
	c := &awayCell{fakeCell: cellsOf(h, 1)[0]}
	db := testkit.Must(billdb.Open(t.Context(), config.DB))
	defer db.Close()
	ctx, stop := context.WithCancel(t.Context())
	var biller sync.WaitGroup
	defer biller.Wait()
	defer stop()
	biller.Go(func() {
		if err := run(ctx, config, []source{c}); err != nil && !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
	testkit.Eventually(t, "names for every window", func() bool {
		named, err := db.BilledNames(ctx, c.id)
		return err == nil && named.Closed.Through == h.End && named.From == billingtest.Start
	})
}
