package delivertest

import (
	"errors"
	"fmt"
	"net/http/httptest"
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
	paid := ran.Add(2 * time.Second)
	l.readBills(paid.Add(time.Second))
	testkit.Must(journal.Append(l.Context(), []event.Event{
		{Type: event.Claim, Tenant: "acme", Sandbox: "sb", Time: ran, Values: []event.Value{{Name: "vcpu_milli", Amount: 1000}}},
		{Type: event.Reap, Tenant: "acme", Sandbox: "sb", Time: ran.Add(time.Second)},
	}))

	fake := stripefake.New("compute")
	fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: paid.Std(), TrialFor: time.Hour})
	server := httptest.NewServer(fake)
	l.Cleanup(server.Close)
	files := site{dir: l.dir}
	mapping := files.write("stripe.yaml", "customers: {acme: cus_acme}\nmeters: [{event_name: compute, amount: running_us, unit: 1s}]")
	l.start(binary, "deliver", "--db", l.db, "--state", l.path("state"), "--to", "stripe:"+server.URL,
		"--mapping", mapping, "--secret-file", files.write("secret", stripefake.Key))
	var events []stripefake.Event
	testkit.Retry(l, func() error {
		if events = fake.Events("cus_acme", "compute"); len(events) == 0 {
			return errors.New("no event has reached Stripe")
		}
		return nil
	})
	var wrong error
	if !events[0].Time.Before(paid.Std()) {
		wrong = fmt.Errorf("%s s of the trial are on the paid invoice", events[0].Value.FloatString(3))
	}
	testkit.KnownBug(t, 2343, wrong)
}
