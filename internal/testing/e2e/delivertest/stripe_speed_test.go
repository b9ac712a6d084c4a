package delivertest

import (
	"flag"
	"fmt"
	"math/big"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/uptest"
	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var (
	stripeRows    = flag.Int("stripe-rows", 2000, "the rows of the window that goes to Stripe, each of which makes one event")
	stripeLatency = flag.Duration("stripe-latency", 100*time.Millisecond, "how long the fake Stripe takes over a call")
	stripeAge     = flag.Duration("stripe-age", 0, "how much older than the last whole hour that window is")
)

// TestAWindowReachesStripeWithinItsRateLimit logs the share of the limit that is used. The goal is 90% for a large window.
func TestAWindowReachesStripeWithinItsRateLimit(t *testing.T) {
	l := newLab(t)
	want := l.closeLargeWindowAt(*stripeRows, event.TimeOf(time.Now().Add(-time.Hour-*stripeAge)).Window(time.Hour))
	fake := stripefake.New("vcpu_hours")
	fake.Latency = *stripeLatency
	var mapping strings.Builder
	mapping.WriteString("meters: [{event_name: vcpu_hours, amount: vcpu_milli_us, unit: 1000h}]\ncustomers:\n")
	for _, line := range want.lines {
		fmt.Fprintf(&mapping, "  %s: cus_%[1]s\n", line.Tenant)
		fake.AddCustomer(stripefake.Customer{ID: "cus_" + line.Tenant, Began: midPeriodAnchor()})
	}
	stripe := httptest.NewServer(fake)
	t.Cleanup(stripe.Close)
	files, addr, began := site{dir: l.dir}, testkit.FreeAddr(l.ip), time.Now()
	courier := l.start(l.binary, "deliver", "--db", l.db, "--to", "stripe:"+stripe.URL, "--state", l.path("state"), "--metrics-listen", addr,
		"--mapping", files.write("stripe.yaml", mapping.String()), "--secret-file", files.write("secret", stripefake.Key))
	for accepted := 0; accepted < *stripeRows; accepted += 1000 {
		testkit.Eventually(t, "more events arrive", func() bool { return fake.Counts().Accepted >= accepted })
	}
	l.await("\nplimsoll_deliver_windows_total 1\n", func() string { return get(addr, "/metrics") })
	took, peak, counts := time.Since(began), uptest.PeakMiB(courier.cmd.Process.Pid), fake.Counts()
	courier.kill()
	ended := courier.cmd.ProcessState
	t.Logf("%.1f%% of the limit: %v, %v of CPU, %d MiB, a state of %d KiB, %+v", float64(counts.Accepted)/took.Seconds()/10,
		took, ended.UserTime()+ended.SystemTime(), peak, testkit.Must(os.Stat(l.path("state"))).Size()>>10, counts)
	for _, line := range want.lines {
		hours := big.NewRat(testkit.Must(line.VCPUMilliUS.Int64())/3600e3, 1e6)
		if got := fake.Invoiced("cus_"+line.Tenant, "vcpu_hours"); got.Cmp(hours) != 0 {
			t.Fatalf("%s is invoiced for %v vCPU-hours, and used %v", line.Tenant, got, hours)
		}
	}
}
