package biller

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// killedAtPart returns a SQLite database as a kill would leave it, right after so many commits of early rows.
// It reports false if the cells were closed through a time before that.
func killedAtPart(t *testing.T, config Config, cells []*fakeCell, commits int, end event.Time) (killed Config, found bool) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	killed, pool := config, testkit.Must(sql.Open("sqlite", config.DB))
	defer pool.Close()
	killed.DB = tempDB(t).DB
	config.OnClosedEarly = func(billing.Progress) {
		if commits--; commits == 0 {
			if _, err := pool.Exec("VACUUM INTO $1", killed.DB); err != nil {
				t.Error(err)
			}
			stop()
		}
	}
	testkit.Check(t, billUntil(ctx, config, cells, end))
	return killed, commits <= 0
}

// holdAt has an absent host keep a cell's watermark at a time, while all other tenants are final up to a frontier.
func (c *fakeCell) holdAt(stall, frontier event.Time) {
	early := &cell.Early{Frontier: frontier, HeldTenants: map[string]event.Time{"held": stall}}
	for i, page := range c.pages {
		for _, m := range page.Sealed {
			if m.End <= frontier {
				early.Add(m.Tally)
			}
		}
		c.pages[i].Watermark, c.pages[i].Sealed = min(page.Watermark, stall), nil
	}
	c.pages = append(c.pages, reader.Page{Cursor: c.pages[len(c.pages)-1].Cursor, Watermark: stall, Early: early})
}

func TestBug2260AReapInARowThatClosedEarlyOutlivesItsCell(t *testing.T) {
	t.Parallel()
	history := func(events string) billingtest.History {
		h := withLargeState(billingtest.Parse(events, time.Minute))
		h.End = minute(2)
		return h
	}
	for _, lost := range []bool{false, true} {
		h, config := history("1/a 0 claim; 1/a 57 reap"), tempDB(t)
		config.ByTenant = true
		cells := cellsOf(h, 1)
		for _, c := range cells {
			c.holdAt(minute(0).Add(55*time.Second), minute(1))
		}
		config, _ = killedAtPart(t, config, cells, 1, h.End)
		if cells = cellsOf(history("1/a 0 claim"), 2); lost {
			config.LostCells, cells = []string{second}, cellsOf(h, 1)[:1]
		}
		testkit.Check(t, billUntil(t.Context(), config, cells, h.End))
		checkBills(t, config.DB, h, billingtest.Start)
	}
}

// withoutBilled returns a history in which every event of a closed row has become one that bills nothing.
func withoutBilled(h billingtest.History, closed billing.Progress) billingtest.History {
	h.Journals = slices.Clone(h.Journals)
	for i := range h.Journals {
		events := slices.Clone(h.Journals[i].Events)
		for k, e := range events {
			if e.Time < closed.Of(e.Tenant) {
				events[k] = event.Event{Type: event.Reap, Tenant: e.Tenant, Sandbox: "gone", Time: e.Time}
			}
		}
		h.Journals[i].Events = events
	}
	return h
}

// rereading is a cell whose second readings come from another.
type rereading struct {
	*fakeCell
	whole *fakeCell
}

func (c rereading) each(ctx context.Context, options reader.StreamOptions, visit func(*reader.Page) error) error {
	if options.Follow {
		return c.fakeCell.each(ctx, options, visit)
	}
	options.From = cell.Cursor{}
	return c.whole.each(ctx, options, visit)
}

func TestBug2260LaterBillsNeedNothingOfTheCellsEarlyRows(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	kills := 0
	for seed, h := range keptHistories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			config, cells := tempDB(t), cellsOf(h, 1)
			config.ByTenant, config.Memory = true, []int64{0, 0, 0, 1}[seed%4]
			for _, c := range cells {
				h.AddEarly(c.pages, rand.New(rand.NewPCG(seed, c.id)))
				c.pace = 50 * time.Microsecond
			}
			config, found := killedAtPart(t, config, cells, 1+int(seed/3%4), h.End)
			if !found {
				return
			}
			kills++
			closed, whole := testkit.Must(openDB(t, config.DB).Closed(t.Context())), cellsOf(h, 2)
			var recovered []source
			for i, c := range cellsOf(withoutBilled(h, closed.Tenants), 2) {
				recovered = append(recovered, rereading{c, whole[i]})
			}
			billSources(t, config, recovered, h.End)
			checkBills(t, config.DB, h, min(billingtest.Start, firstWindowOf(h)))
		})
	}
	t.Logf("%d histories had enough early rows", kills)
}
