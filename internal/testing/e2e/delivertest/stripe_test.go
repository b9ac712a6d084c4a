package delivertest

import (
	"fmt"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The load's windows last a second, so it makes more events than Stripe's usual limit allows.
const (
	stripeRate    = 5000
	stripeMapping = `rate: %d
meters:
  - {event_name: gpu_hours, amount: sizes_us.gpu, unit: 1h, dimensions: [gpu_type]}
  - {event_name: tokens, amount: values.tokens, unit: 1000}
customers:
`
)

// stripeReceiver is a fake Stripe with a customer for each tenant, which appends each accepted event to a file.
type stripeReceiver struct{}

// midPeriodAnchor returns the start of a subscription none of whose periods ends near the present time.
func midPeriodAnchor() time.Time {
	began := time.Now().UTC().AddDate(0, 0, -10)
	return began.AddDate(0, 0, min(0, 28-began.Day()))
}

func recordedStripe(log []byte) *stripefake.Fake {
	fake := stripefake.New("gpu_hours", "tokens")
	for n := range tenants {
		fake.AddCustomer(stripefake.Customer{ID: "cus_" + tenantName(n), Began: midPeriodAnchor()})
	}
	testkit.OK(fake.Replay(log))
	return fake
}

func (stripeReceiver) serve(s site) error {
	earlier := wholeRequests(s)
	log := testkit.Must(os.OpenFile(filepath.Join(s.dir, "requests"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	testkit.OK(log.Truncate(int64(len(earlier))))
	fake := recordedStripe(earlier)
	fake.Rate, fake.Latency, fake.Log = stripeRate, 10*time.Millisecond, log
	return http.ListenAndServe(s.addr, fake)
}

func (stripeReceiver) flags(_ *lab, s site) []string {
	var mapping strings.Builder
	fmt.Fprintf(&mapping, stripeMapping, stripeRate)
	for n := range tenants {
		fmt.Fprintf(&mapping, "  %s: cus_%[1]s\n", tenantName(n))
	}
	return []string{"--to", "stripe:http://" + s.addr, "--mapping", s.write("stripe.yaml", mapping.String()), "--secret-file", s.write("secret", stripefake.Key)}
}

// check compares each tenant's tokens exactly, and its GPU-hours of each type rounded down to six decimal places.
func (stripeReceiver) check(l *lab, s site, billed *billed) error {
	difference := map[account]*big.Rat{}
	add := func(key account, units *big.Rat) {
		if key.amount == "values.tokens" { // that meter has no dimensions
			key.dimensions = ""
		}
		if difference[key] == nil {
			difference[key] = new(big.Rat)
		}
		difference[key].Add(difference[key], units)
	}
	for key, sum := range billed.totals {
		switch key.amount {
		case "values.tokens":
			add(key, new(big.Rat).SetFrac(sum, big.NewInt(-1000)))
		case "sizes_us.gpu":
			add(key, big.NewRat(sum.Int64()/3600, -1_000_000))
		}
	}
	fake := recordedStripe(wholeRequests(s))
	for n := range tenants {
		for eventName, amount := range map[string]string{"gpu_hours": "sizes_us.gpu", "tokens": "values.tokens"} {
			for _, e := range fake.Events("cus_"+tenantName(n), eventName) {
				add(account{tenantName(n), fmt.Sprint(e.Dimensions), amount}, e.Value)
			}
		}
	}
	counts := fake.Counts()
	for key, excess := range difference {
		if excess.Sign() != 0 {
			return fmt.Errorf("for %v, Stripe has %s more than the bills, after %d events", key, excess.FloatString(6), counts.Accepted)
		}
	}
	if counts.Dropped > 0 || counts.Accepted == 0 {
		l.Fatalf("Stripe's counts are %+v", counts)
	}
	l.Logf("%d meter events and %d totals", counts.Accepted, len(difference))
	return nil
}
