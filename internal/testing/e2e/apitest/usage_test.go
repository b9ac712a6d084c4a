package apitest

import (
	"fmt"
	"math/big"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

const longAgo = "2020-01-01T00:00:00Z"

func (c *contract) askUsage(biller string) {
	for _, query := range []string{"", "tenant=acme&from=2020-01-01T00:00:00.5Z", "tenant=acme&by=sandbox&cursor=junk", "tenant=acme&from=2021-01-01T00:00:00Z&to=" + longAgo} {
		c.call(biller, "GET /v1/usage?"+query, "", 400)
	}
	for _, by := range []string{"", "&by=window", "&by=sandbox&limit=1"} {
		if reply := c.call(biller, "GET /v1/usage?tenant=acme&from="+longAgo+by, "", 200); !strings.Contains(fmt.Sprint(reply["closed"]), "region:eu") {
			c.t.Errorf("the closed usage has no line with dimensions: %v", reply)
		}
	}
}

// claim starts some sandboxes that run for the rest of the test, and returns when they began.
func (s *tokenShop) claim(count int) event.Time {
	claims := make([]event.Event, count)
	for i := range claims {
		claims[i] = event.Event{Type: event.Claim, Tenant: "acme", Sandbox: fmt.Sprint("sb", i), Values: []event.Value{{Name: event.LeaseMS, Amount: 3_600_000}}}
	}
	return testkit.Must(s.journal.Append(s.t.Context(), claims))[0].Time
}

// Sandboxes that never stop have run for exactly the time up to as_of, so any gap or overlap between closed and open shows.
func TestUsageHasNoGapOrOverlapThroughClosesAStallAndATakeover(t *testing.T) {
	const sandboxes = 25
	testkit.Slow(t)
	t.Parallel()
	shop, db := openTokenShop(t), filepath.Join(t.TempDir(), "bills.db")
	active, stopActive := startBiller(t, shop.store, db)
	began := shop.claim(sandboxes)
	shop.sell()
	testkit.Check(t, shop.charge(active))
	standby, _ := startBiller(t, shop.store, db)
	query := bills.UsageQuery{Tenant: "acme", From: testkit.Must(event.ParseTime(longAgo))}
	ask := func(addresses ...string) *bills.Usage {
		biller := testkit.Must(reader.OpenBiller(reader.BillerOptions{Addresses: addresses}))
		defer biller.Close()
		u := testkit.Must(biller.Usage(testkit.Context(t), query))
		closed, open := u.Closed.RunningUS.Int64(), u.Open.RunningUS.Int64()
		if closed != sandboxes*int64(u.ClosedThrough-began) || open != sandboxes*int64(u.AsOf-u.ClosedThrough) || u.Closed.Values["tokens"].Cmp(&shop.sold) != 0 {
			t.Errorf("sandboxes that began at %v have %+v", began, u)
		}
		return u
	}
	var askers sync.WaitGroup
	done := make(chan struct{})
	for _, addresses := range [][]string{{active, standby}, {standby}} {
		askers.Go(func() {
			for !t.Failed() {
				select {
				case <-done:
					return
				case <-time.After(5 * time.Millisecond):
					ask(addresses...)
				}
			}
		})
	}
	defer askers.Wait()
	defer close(done)

	options := host.Options{Host: "away", Dir: t.TempDir(), WitnessDir: t.TempDir(), AllowVolatile: true, Cell: "test", Replicas: strings.Split(shop.store, ",")}
	away := testkit.Must(host.Open(options))
	testkit.Check(t, away.WaitEnrolled(t.Context()))
	testkit.Check(t, away.Close())
	for _, biller := range []string{active, standby} {
		testkit.Eventually(t, "usage to be fresh in a stall with no event, and to name the host", func() bool {
			u := ask(biller)
			isFresh := u.AsOf.Sub(u.ClosedThrough) > 4*time.Second && event.TimeOf(time.Now()).Sub(u.AsOf) < 2*time.Second
			return isFresh && len(u.HeldBy) == 1 && u.HeldBy[0].Host == "away" && u.HeldBy[0].Reason == cell.Unreachable
		})
	}
	stopActive()
	returned := event.TimeOf(time.Now())
	defer testkit.Must(host.Open(options)).Close()
	testkit.Eventually(t, "the standby to close the stalled windows", func() bool {
		u := ask(standby)
		return u.ClosedThrough > returned && len(u.HeldBy) == 0
	})
}

func TestThePagesOfATenantsSandboxesListEachOnceAsOfOneCheckpoint(t *testing.T) {
	const sandboxes = 700
	testkit.Slow(t)
	t.Parallel()
	shop := openTokenShop(t)
	addr, _ := startBiller(t, shop.store, filepath.Join(t.TempDir(), "bills.db"))
	began := shop.claim(sandboxes)
	biller := testkit.Must(reader.OpenBiller(reader.BillerOptions{Addresses: []string{addr}}))
	defer biller.Close()
	query := bills.UsageQuery{Tenant: "acme", From: testkit.Must(event.ParseTime(longAgo)), By: bills.BySandbox, Limit: 90}
	testkit.Eventually(t, "a checkpoint with the sandboxes", func() bool {
		return testkit.Must(biller.Usage(testkit.Context(t), query)).SandboxesAsOf > began
	})
	listed, asOf := map[string]bool{}, event.Unset
	for more := true; more; time.Sleep(300 * time.Millisecond) { // so that later checkpoints come between the pages
		page := testkit.Must(biller.Usage(testkit.Context(t), query))
		if asOf == event.Unset {
			asOf = page.SandboxesAsOf
		}
		for _, s := range page.Sandboxes {
			if listed[s.Sandbox] || len(page.Sandboxes) > query.Limit || s.RunningUS.Cmp(big.NewInt(int64(asOf-began))) != 0 {
				t.Fatalf("after %d sandboxes that ran from %v to %v, a page of %d has %+v", len(listed), began, asOf, len(page.Sandboxes), s)
			}
			listed[s.Sandbox] = true
		}
		if query.Cursor, more = page.Cursor, page.Cursor != ""; more {
			if _, err := biller.Usage(testkit.Context(t), bills.UsageQuery{Tenant: "other", By: bills.BySandbox, Cursor: page.Cursor}); cell.CodeOf(err) != cell.BadCursor {
				t.Errorf("another tenant's cursor gives %v", err)
			}
		}
	}
	if len(listed) != sandboxes {
		t.Errorf("%d of %d sandboxes were listed", len(listed), sandboxes)
	}
}

func TestThePythonReaderGivesUsage(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		testkit.Lacks(t, "python3")
	}
	t.Parallel()
	const program = `
import sys
from plimsoll import Biller
usage = Biller(sys.argv[2:]).usage("acme", start=sys.argv[1], by="window")
print(usage["closed"]["values"], usage["closed"]["lines"][0]["values"], usage["windows"][0]["values"], usage["open"]["running_us"])`
	shop := openTokenShop(t)
	biller, _ := startBiller(t, shop.store, filepath.Join(t.TempDir(), "bills.db"))
	shop.sell()
	testkit.Check(t, shop.charge(biller))
	await(t, biller, "/v1/usage?tenant=acme", `"open":{"events":0`)
	python := exec.CommandContext(testkit.Context(t), "python3", "-B", "-c", program, longAgo, biller)
	python.Dir = "../../../../clients/python"
	out, err := python.CombinedOutput()
	if want := strings.Repeat(fmt.Sprintf("{'tokens': %v} ", &shop.sold), 3) + "0\n"; err != nil || string(out) != want {
		t.Errorf("%v: got %s, want %s", err, out, want)
	}
}
