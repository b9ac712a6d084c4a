package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestRunningSandboxesThatDoNotFitWaitInScratchFiles(t *testing.T) {
	const sandboxes, memory = 2000, 128 << 10
	h := billingtest.History{Cells: 1, Window: time.Minute, End: billingtest.Start.Add(3 * time.Minute)}
	for host := range 4 {
		j := billingtest.Journal{Producer: event.Producer{Host: fmt.Sprint("h", host), Epoch: 1}}
		for round, kind := range []event.Type{event.Claim, event.Renew, event.Renew, event.Renew} {
			for n := host; n < sandboxes; n += 4 {
				at := billingtest.Start.Add(time.Duration(round)*45*time.Second + time.Duration(n)*time.Millisecond)
				e := event.Event{Type: kind, Tenant: fmt.Sprint("t", n%7), Sandbox: fmt.Sprint("sb", n), Time: at}
				if kind == event.Claim {
					e.Values = []event.Value{{Name: event.LeaseMS, Amount: 44_000 + int64(n)}, {Name: event.VCPUMilli, Amount: int64(n)}}
				}
				j.Events = append(j.Events, e)
			}
		}
		h.Journals = append(h.Journals, j)
	}
	x := newTrial(t, h, 1)
	x.config.MaxBytes, x.config.Spread, x.config.Workers = memory, spread.Tasks, 3
	first := x.finish()
	x.check(t.Name())
	x.checkExplained(t.Name(), first)
	restarted := testkit.Must(x.db.Start(x.config))
	defer restarted.Discard()
	for name, book := range map[string]*billing.Book{"billed": first.Book(), "loaded": restarted.Book()} {
		if stowed, held := book.Stowed(); stowed+held != sandboxes || held == 0 || book.Bytes() > memory {
			t.Errorf("%s: %d sandboxes are stowed, and %d take %d bytes of %d", name, stowed, held, book.Bytes(), memory)
		}
	}
}
