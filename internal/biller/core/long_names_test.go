package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestLongNamesCountAgainstMemoryAndFillPages(t *testing.T) {
	const sandboxes, nameBytes, memory, largestPage = 400, 20_000, 2 << 20, 2 << 20
	j := billingtest.Journal{Producer: event.Producer{Host: "h", Epoch: 1}}
	for n := range sandboxes {
		j.Events = append(j.Events, event.Event{
			Type: event.Claim, Tenant: "t", Sandbox: fmt.Sprint(n, strings.Repeat("x", nameBytes)), Time: billingtest.Start + event.Time(n),
			Values: []event.Value{{Name: event.LeaseMS, Amount: 600_000}},
		})
	}
	x := newTrial(t, billingtest.History{Cells: 1, Window: time.Minute, End: billingtest.Start.Add(time.Minute), Journals: []billingtest.Journal{j}}, 1)
	x.config.MaxBytes = memory
	first := x.finish()
	x.check(t.Name())
	x.checkExplained(t.Name(), first)
	restarted := testkit.Must(x.db.Start(x.config))
	defer restarted.Discard()
	for name, book := range map[string]*billing.Book{"billed": first.Book(), "loaded": restarted.Book()} {
		if stowed, held := book.Store().Stowed(); stowed+held != sandboxes || held == 0 || held*nameBytes > memory {
			t.Errorf("%s: %d sandboxes are stowed, and the names of %d take %d bytes of %d", name, stowed, held, held*nameBytes, memory)
		}
	}
	for _, page := range testkit.Must(x.db.Scan(first.Book().File, 0, 1000)) {
		_, content, err := page.Open()
		testkit.Check(t, err)
		if len(content) > largestPage {
			t.Errorf("a page of the checkpoint has %d bytes", len(content))
		}
	}
}

// A step with a long name is filed early, and so is not joined with those that follow it.
func TestP9LongNamesAreBilledAsTheNaiveRulesHaveIt(t *testing.T) {
	testkit.Slow(t)
	kinds := []func(uint64) billingtest.History{
		billingtest.Generate, billingtest.GenerateLives, billingtest.GenerateMoves, billingtest.GenerateReuses, billingtest.GenerateImages,
	}
	for seed := range uint64(*seeds / 7) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := kinds[int(seed)%len(kinds)](seed)
			for i := range h.Journals {
				h.Journals[i].Events = slices.Clone(h.Journals[i].Events)
				for j := range h.Journals[i].Events {
					h.Journals[i].Events[j].Sandbox += strings.Repeat("x", []int{300, 1500}[seed%2])
				}
			}
			x := newTrial(t, h, seed)
			x.faults = []float64{0, 0.02, 0.3}[x.r.IntN(3)]
			x.config.LongestSlice = x.Window / time.Duration(1+x.r.IntN(5))
			if x.r.IntN(8) == 0 {
				x.config.MaxBytes, x.config.Spread, x.config.Workers = 1<<12, spread.Tasks, 3
			}
			b := x.finish()
			x.check(t.Name())
			x.checkExplained(t.Name(), b)
		})
	}
}
