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

func TestARestartAsksForTheNamesThatClosedWindowsLack(t *testing.T) {
	t.Parallel()
	h, config := billingtest.Generate(5), tempDB(t)
	half := billingtest.Start.Add(h.End.Sub(billingtest.Start) / 2).Window(h.Window)
	cells := cut(cellsOf(h, 1), half.Add(h.Window))
	cells[0].nameless, config.neverSaves = true, true
	testkit.Check(t, billUntil(t.Context(), config, cells, half))
	db := openDB(t, config.DB)
	if named := testkit.Must(db.BilledNames(t.Context(), cells[0].id)); named.Names.Count() > 0 || named.From != half {
		t.Fatalf("a cell that gave no names has %d from %v", named.Names.Count(), named.From)
	}

	config.neverSaves = false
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
	t.Parallel()
	testkit.Slow(t)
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

// endingCell fails each request for names.
type endingCell struct {
	*fakeCell
	end func() error
}

func (c *endingCell) Names(context.Context, cell.NamesRequest) (cell.Names, error) {
	return cell.Names{}, c.end()
}

// The cell's last pages have been read when it is destroyed, or recovered, and then the biller is stopped.
func TestP7EveryClosedWindowHasItsNamesThoughItsCellEnds(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	for _, code := range []cell.Code{cell.Unavailable, cell.CursorDiverged} {
		t.Run(string(code), func(t *testing.T) {
			h, config := billingtest.Generate(5), tempDB(t)
			half := billingtest.Start.Add(h.End.Sub(billingtest.Start) / 2).Window(h.Window)
			testkit.Check(t, billUntil(t.Context(), config, cut(cellsOf(h, 1), half.Add(h.Window)), half))

			ctx, stop := context.WithCancel(testkit.Context(t))
			defer stop()
			var sources []source
			for _, c := range cellsOf(h, 1) {
				sources = append(sources, &endingCell{c, func() error { stop(); return cell.Errorf(code, "it has ended") }})
			}
			t.Log(run(ctx, config, sources))
			for _, c := range cellsOf(h, 1) {
				if named := testkit.Must(openDB(t, config.DB).BilledNames(t.Context(), c.id)); named.From != billingtest.Start {
					t.Errorf("windows are closed up to %v, and the record begins at %v", named.Closed.Through, named.From)
				}
			}
		})
	}
}
