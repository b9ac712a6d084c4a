package delivertest

import (
	"errors"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestUsageOfAFreeTrialIsFreeThoughItIsReportedAfterTheTrial(t *testing.T) {
	l := newLab(t)
	t.Parallel()
	l.startCell()
	l.startBiller()
	journal := l.openHost("h", false)
	l.Cleanup(func() { testkit.Check(l, journal.Close()) })
	ran := soon()
	paid := event.TimeOf(ran.Std().Add(2 * time.Second).Truncate(time.Second))
	l.readBills(paid.Add(time.Second))
	stay := func(name, kind string, from event.Time, length time.Duration) []event.Event {
		return []event.Event{
			{Type: event.Claim, Tenant: "acme", Sandbox: name, Time: from, Values: []event.Value{{Name: "vcpu_milli", Amount: 1000}},
				Dimensions: []event.Label{{Name: "gpu_type", Text: kind}}},
			{Type: event.Reap, Tenant: "acme", Sandbox: name, Time: from.Add(length)},
		}
	}
	// Both are adjustments, and one line has free time and paid time.
	testkit.Must(journal.Append(l.Context(), slices.Concat(stay("free", "a", ran, time.Second), stay("both", "b", ran, paid.Sub(ran)+250*time.Millisecond))))

	fake := stripefake.New("compute")
	fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: paid.Std(), TrialFor: time.Hour})
	server := httptest.NewServer(fake)
	l.Cleanup(server.Close)
	files := site{dir: l.dir}
	mapping := files.write("stripe.yaml", "customers: {acme: cus_acme}\nmeters: [{event_name: compute, amount: running_us, unit: 1s}]")
	l.start(l.binary, "deliver", "--db", l.db, "--state", l.path("state"), "--to", "stripe:"+server.URL,
		"--mapping", mapping, "--secret-file", files.write("secret", stripefake.Key))
	var events []stripefake.Event
	testkit.Retry(l, func() error {
		if events = fake.Events("cus_acme", "compute"); len(events) == 0 {
			return errors.New("no event has reached Stripe")
		}
		return nil
	})
	if len(events) != 1 || events[0].Value.FloatString(3) != "0.250" {
		t.Errorf("Stripe has %v, and 0.25 s were used after the trial", events)
	}
}
