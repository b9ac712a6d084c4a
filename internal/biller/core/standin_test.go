package core_test

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
)

// What a stand-in forgets, at the default window and slices.
func TestP9AStandInChangesNothing(t *testing.T) {
	at := func(kind event.Type, second, reported, leaseMS int64) event.Event {
		e := event.Event{Type: kind, Tenant: "t", Sandbox: "s", Time: billingtest.Start + event.Time(second*1e6)}
		if reported > 0 {
			e.ReportedTime = billingtest.Start + event.Time(reported*1e6)
		}
		if leaseMS >= 0 {
			e.Values = []event.Value{{Name: event.LeaseMS, Amount: leaseMS}}
		}
		return e
	}
	for name, events := range map[string][]event.Event{
		"a late stop between two renews that confirmed each other": {
			at(event.Reap, 10, 0, -1), at(event.Renew, 20, 0, -1), at(event.Renew, 280, 0, -1), at(event.Reap, 310, 270, -1),
		},
		"an unsized stay with a lease of 0 in its middle is counted once": {
			at(event.Renew, 10, 0, -1), at(event.Renew, 20, 0, 0), at(event.Renew, 400, 0, 30_000),
		},
	} {
		t.Run(name, func(t *testing.T) {
			journal := billingtest.Journal{Producer: event.Producer{Host: "h", Epoch: 1}, Events: events}
			h := billingtest.History{Cells: 1, Window: time.Hour, End: billingtest.Start.Add(time.Hour), Journals: []billingtest.Journal{journal}}
			for seed := range uint64(8) { // how the events are cut into batches
				x := newTrial(t, h, seed)
				x.life = seed
				x.land()
				x.finish()
				x.check(name)
			}
		})
	}
}
