package hosttest

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	embedded "github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Two tenants' events alternate in one journal. One is billed, while an absent host holds the other.
// The journal comes back when the recovered cell's watermark has passed them all.
func TestP7ARecoveryWithBillsClosedByTenantLandsTheHeldTenantsEvents(t *testing.T) {
	l := newLab(t)
	db := filepath.Join(l.dir, "bills.db")
	biller := l.start("tally", "--store", l.store, "--db", db, "--by-tenant")
	absent := l.hostAt("absent").runAgent(l.store, "/v1/grants", "--grants")
	h := l.withOwnTenants("--grants")
	absent.wantGrants()
	billedTo := func(tenant string, at event.Time) {
		l.eventually("the windows of "+tenant+" close", func() bool {
			return l.start("bills", "--db", db, "--tenant", tenant, "--to", at.Add(time.Second).Window(time.Second).String()).wait() == nil
		})
	}
	const held = 3
	for i := range held {
		l.check(absent.call("POST", "/v1/grants", fmt.Sprintf(`{"tenant":"held %d"}`, i), new(embedded.Grant)))
	}
	absent.end(syscall.SIGKILL)
	l.replicas[0].end(syscall.SIGTERM)
	billedTo("free", event.TimeOf(time.Now()))
	var last embedded.Saved
	for i := range held {
		testkit.Must(h.post("", "claim", fmt.Sprint("held ", i), ""))
		last = testkit.Must(h.post("", "claim", "free", ""))
	}
	billedTo("free", last.Time)
	h.end(syscall.SIGKILL)
	biller.end(syscall.SIGTERM)

	for i := 1; i < 3; i++ {
		l.replicas[i].end(syscall.SIGKILL)
		l.check(os.RemoveAll(l.replicaDir(i)))
	}
	published := event.TimeOf(time.Now())
	l.replicas[0] = l.startReplica(0)
	l.eventually("the recovery begin", func() bool {
		return l.start("cell", "recover", "--store", l.addrs[0], "--replica", l.addrs[0], "--watermark", published.String()).wait() == nil
	})
	l.replicas[1], l.replicas[2] = l.startReplica(1), l.startReplica(2)
	l.run("cell", "recover", "--store", l.store, "--replica", l.addrs[0], "--bills", db)
	l.declareLost("h", 1)
	l.declareLost("absent", 1)
	l.run("cell", "recover", "--store", l.store, "--replica", l.addrs[0], "--confirm")
	l.eventually("the watermark is back", func() bool { return l.tenantWatermark("free").Watermark > published })

	_ = l.start("host", "adopt", "--from", h.dir, "--store", l.store, "--timeout", "20s").wait() // it fails for the billed events
	landed := l.landedOf("h")
	for i := range held {
		if e := landed[fmt.Sprint("held ", i)]; e.Time < published || !e.Moved() {
			t.Errorf("the event of held tenant %d was on no bill, and landed as %+v", i, e)
		}
	}
	if e, again := landed["free"]; again {
		t.Errorf("an event that was billed landed again as %+v", e)
	}
}
