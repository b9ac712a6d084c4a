package biller

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var relays = flag.Uint64("relays", 2, "how many histories each lane of the test of three billers has")

// relay has three billers bill a history. Only one or two of them are allowed to read each stretch, and so may have to take
// over. Now and then a biller is replaced. It returns the number of takeovers.
func relay(t *testing.T, dsn string, h billingtest.History, seed uint64) (takeovers int64) {
	r := rand.New(rand.NewPCG(seed, 2))
	start := func(through event.Time) *member {
		config := Config{DB: dsn, ByTenant: seed%2 == 1, Memory: []int64{1, 1 << 16, DefaultMemory}[r.IntN(3)], deference: 100 * time.Millisecond}
		config.noTrails = r.IntN(3) == 0
		cells := cellsOf(h, 1)
		for i := 0; i < len(cells) && config.ByTenant; i++ {
			h.AddEarly(cells[i].pages, rand.New(rand.NewPCG(seed, 1)))
		}
		return startOnCells(t, config, cells, through)
	}
	members := []*member{start(event.Unset), start(event.Unset), start(event.Unset)}
	replace := func(i int, by func() *member) {
		members[i].stop()
		takeovers += members[i].takeovers.Load()
		members[i] = by()
	}
	stride := max((h.End.Sub(billingtest.Start) / 8).Truncate(h.Window), h.Window)
	for end := billingtest.Start; end < h.End; {
		if r.IntN(3) == 0 {
			replace(r.IntN(len(members)), func() *member { return start(end) })
		}
		end = min(end.Add(stride), h.End)
		members[r.IntN(len(members))].allow(end)
		members[r.IntN(len(members))].allow(end)
		testkit.Eventually(t, fmt.Sprint("windows closed through ", end), func() bool {
			return slices.ContainsFunc(members, func(m *member) bool { return event.Time(m.known.Load()) >= end })
		})
	}
	for i := range members {
		replace(i, func() *member { return nil })
	}
	return takeovers
}

// fitsRelay reports whether a cell can state a history's window, which takes whole seconds, and whether the first
// window that a new database closes begins at billingtest.Start.
func fitsRelay(h billingtest.History) bool {
	return h.Window%time.Second == 0 && slices.ContainsFunc(h.Journals, func(j billingtest.Journal) bool {
		return len(j.Events) > 0 && j.Events[0].Time.Window(h.Window) == billingtest.Start
	})
}

func TestP7ThreeBillersThatTakeOverFromEachOtherWriteEachLineOnce(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	const lanes = 4 // the billers mostly wait for each other
	kinds := []func(uint64) billingtest.History{billingtest.Generate, billingtest.GenerateLives, billingtest.GenerateTracked}
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		var takeovers atomic.Int64
		for round := range *relays {
			var running sync.WaitGroup
			for seed := round * lanes; seed < (round+1)*lanes; seed++ {
				h, dsn := kinds[seed%3](seed).AmongTenants(1+seed%5).WithSets(seed), fresh()
				if !fitsRelay(h) {
					continue
				}
				running.Go(func() {
					t.Run(fmt.Sprint(seed), func(t *testing.T) {
						takeovers.Add(relay(t, dsn, h, seed))
						checkBills(t, dsn, h, billingtest.Start)
						checkViewsOfLines(t, dsn, h)
					})
				})
			}
			running.Wait()
		}
		t.Logf("%d takeovers", takeovers.Load())
		if takeovers.Load() == 0 {
			t.Fail()
		}
	})
}
