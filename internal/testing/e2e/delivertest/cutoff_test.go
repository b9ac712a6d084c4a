package delivertest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/big"
	"net/http/httptest"
	"os/exec"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// The sandbox of an absence uses one GPU-hour in each millisecond, so that no amount is rounded.
const (
	absentGPUs   = 3_600_000
	absentTokens = 7000
)

// absence is a host that is away, with a sandbox's stop and some tokens that have not landed. So the
// windows that are closed without it charge too much time, and too few tokens.
type absence struct {
	*lab
	biller   *reader.Biller
	addr     string // the biller's
	tenant   string
	gpuUS    *big.Int     // what the tenant has really used
	unproven bills.Window // the first whole window after the stop
}

func gpuEvent(kind event.Type, tenant, sandbox string) []event.Event {
	e := event.Event{Type: kind, Tenant: tenant, Sandbox: sandbox}
	if kind == event.Claim {
		e.Sizes, e.Dimensions = []event.Value{{Name: "gpu", Amount: absentGPUs}}, []event.Label{{Name: "gpu_type", Text: "away"}}
	}
	return []event.Event{e}
}

// save returns the time of the last event.
func (l *lab) save(journal *host.Journal, events []event.Event) event.Time {
	saved := testkit.Must(journal.Append(l.Context(), events))
	return saved[len(saved)-1].Time
}

// startAbsence starts a biller at the cutoff, and returns once that has charged for the stopped sandbox.
func (l *lab) startAbsence(tenant string) *absence {
	a := &absence{lab: l, tenant: tenant, addr: testkit.FreeAddr(l.ip)}
	l.startBiller("--close-at", "cutoff", "--metrics-listen", a.addr)
	a.biller = testkit.Must(reader.OpenBiller(reader.BillerOptions{Addresses: []string{a.addr}}))
	l.Cleanup(func() { testkit.Check(l, a.biller.Close()) })

	journal := l.openHost("away", false)
	claimed := l.save(journal, gpuEvent(event.Claim, tenant, "on-away"))
	a.firstWindow(func(w bills.Window) bool { return w.CompleteThrough > claimed })
	testkit.Check(l, journal.Close())

	nobody := testkit.FreeAddr(l.ip)
	journal = testkit.Must(host.Open(host.Options{Host: "away", Dir: l.path("away"), AllowVolatile: true, Cell: "test", Replicas: []string{nobody}}))
	l.save(journal, []event.Event{usage(tenant, absentTokens, event.Label{Name: "model", Text: "away"})})
	stopped := l.save(journal, gpuEvent(event.Reap, tenant, "on-away"))
	testkit.Check(l, journal.Close())
	a.gpuUS = big.NewInt(int64(stopped-claimed) * absentGPUs)

	a.unproven = a.firstWindow(func(w bills.Window) bool { return w.Start > stopped })
	if w := a.unproven; w.CompleteThrough > stopped || !slices.ContainsFunc(w.Passed, func(p bills.Passed) bool { return p.Host == "away" && p.LandedSeq == 1 }) {
		l.Fatalf("the window after the stop is %+v", w)
	}
	return a
}

func (a *absence) firstWindow(wanted func(bills.Window) bool) bills.Window {
	a.Helper()
	for page, err := range a.biller.Bills(testkit.Context(a), "") {
		testkit.Check(a, err)
		if i := slices.IndexFunc(page.Windows, wanted); i >= 0 {
			return page.Windows[i]
		}
	}
	panic("the stream ends only with an error")
}

// end brings the host back, and returns the first window that proves the unproven one.
func (a *absence) end() bills.Window {
	journal := a.openHost("away", false)
	a.Cleanup(func() { testkit.Check(a, journal.Close()) })
	return a.firstWindow(func(w bills.Window) bool { return w.CompleteThrough >= a.unproven.End })
}

// used returns the GPU time and the tokens that the bills have for the absent host.
func (a *absence) used(b *billed) (gpuUS, tokens *big.Int) {
	return b.totals[account{a.tenant, "map[gpu_type:away]", "sizes_us.gpu"}], b.totals[account{a.tenant, "map[model:away]", "values.tokens"}]
}

// runExample runs the example that waits for a period's proof.
func (a *absence) runExample(end event.Time) *process {
	if _, err := exec.LookPath("python3"); err != nil {
		testkit.Lacks(a, "python3")
	}
	return a.start("env", "PYTHONPATH="+checkout+"clients/python", "python3", "-B", checkout+"examples/await_proof.py", "--biller", a.addr, end.String())
}

func TestAPassedHostsUsageAndRefundReachEachReceiverOnceAndTheMarkersShowTheProof(t *testing.T) {
	t.Parallel()
	l := newLab(t)
	l.startCell()
	stopLoad := l.startLoad(1, false)
	a := l.startAbsence(tenantName(0))
	deliveries, couriers := map[string]*delivery{}, map[string]*process{}
	for name := range receivers {
		deliveries[name] = l.startReceiver(name)
		couriers[name] = l.start(l.binary, deliveries[name].command()...)
	}
	if gpuUS, tokens := a.used(l.readBills(a.unproven.End)); gpuUS.Cmp(a.gpuUS) <= 0 || tokens != nil {
		t.Fatalf("the first bills have %v of %v GPU-µs, and %v tokens", gpuUS, a.gpuUS, tokens)
	}
	example := a.runExample(a.unproven.End)
	l.await("billed without test: away", example.output)
	for _, courier := range couriers {
		l.await("delivered a window that is not proven", courier.output)
	}

	proof := a.end()
	for _, courier := range couriers { // about when it is sending the adjustments
		courier.kill()
		courier.start()
	}
	stopLoad()
	if gpuUS, tokens := a.used(l.readBills(proof.End)); gpuUS.Cmp(a.gpuUS) != 0 || tokens.Int64() != absentTokens {
		t.Fatalf("the bills up to the proof have %v of %v GPU-µs, and %v tokens", gpuUS, a.gpuUS, tokens)
	}
	testkit.Check(t, example.wait())
	l.await("proven by the window at "+proof.Start.String(), example.output)

	loadEnd := soon()
	billed := l.readBills(a.firstWindow(func(w bills.Window) bool { return w.CompleteThrough >= loadEnd }).End)
	for _, d := range deliveries {
		l.awaitDelivered(d, billed)
	}
	a.wantMarkers(deliveries["webhook"].site, a.unproven, proof)
}

// wantMarkers checks that the webhook has the windows as the stream gave them.
func (a *absence) wantMarkers(s site, windows ...bills.Window) {
	for _, w := range windows {
		fields := fmt.Sprintf(`"complete_through":"%v","passed":%s,`, w.CompleteThrough, testkit.Must(json.Marshal(w.Passed)))
		start := fmt.Sprintf(`"data":{"window_start":"%v"`, w.Start)
		isIt := func(text []byte) bool {
			return bytes.Contains(text, []byte(start)) && bytes.Contains(text, []byte(fields))
		}
		if !slices.ContainsFunc(bytes.Split(wholeRequests(s), []byte("specversion")), isIt) {
			a.Errorf("the marker of %v lacks %s", w.Start, fields)
		}
	}
}

func TestAPassedHostsUsageAndRefundGoOnStripesNextInvoice(t *testing.T) {
	t.Parallel()
	l := newLab(t)
	l.startCell()
	here := l.openHost("here", false)
	t.Cleanup(func() { testkit.Check(t, here.Close()) })
	fake, began := stripefake.New("gpu_hours", "tokens"), midPeriodAnchor()
	fake.Grace = time.Hour
	fake.AddCustomer(stripefake.Customer{ID: "cus_" + tenantName(0), Began: began})
	server := httptest.NewServer(fake)
	t.Cleanup(server.Close)
	a := l.startAbsence(tenantName(0))
	customer, state := "cus_"+a.tenant, l.path("stripe.state")
	flags := stripeReceiver{}.flags(l, site{addr: server.Listener.Addr().String(), dir: l.dir})
	courier := l.start(l.binary, append([]string{"deliver", "--db", l.db, "--state", state}, flags...)...)
	l.await("delivered a window that is not proven", courier.output)

	monthEnd := time.Now().Truncate(time.Second)
	fake.AddCustomer(stripefake.Customer{ID: customer, Began: monthEnd, ShortFirst: monthEnd.Sub(began)})
	a.firstWindow(func(w bills.Window) bool { return w.Start.Std().After(monthEnd) })
	a.end()
	testkit.Eventually(t, "the tokens to be invoiced", func() bool { return fake.Invoiced(customer, "tokens").Cmp(big.NewRat(absentTokens, 1000)) == 0 })
	if events := fake.Events(customer, "tokens"); len(events) != 1 || events[0].Time.Before(monthEnd) {
		t.Errorf("the month ended at %v, and the tokens came as %+v", monthEnd, events)
	}
	// The refund is more than the new month's usage, so Stripe gets a part of it, and the rest is held as a credit.
	heldCredit := regexp.MustCompile(`(-[\d.]+) of gpu_hours for `)
	testkit.Retry(t, func() error {
		listed, hours := l.run("deliver", "list", "--state", state), fake.Invoiced(customer, "gpu_hours")
		credits := heldCredit.FindAllStringSubmatch(listed, -1)
		for _, credit := range credits {
			held, _ := new(big.Rat).SetString(credit[1])
			hours.Add(hours, held)
		}
		if used := new(big.Rat).SetFrac(a.gpuUS, big.NewInt(3600e6)); hours.Cmp(used) != 0 || len(credits) == 0 {
			return fmt.Errorf("the invoices and credits have %s of %s GPU-hours: %s", hours.FloatString(3), used.FloatString(3), listed)
		}
		return nil
	})
}
