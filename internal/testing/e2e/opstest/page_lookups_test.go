package opstest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// openFleetPage starts a cell with windows of a second, a biller and a host, and opens the biller's page.
func openFleetPage(t *testing.T) (*page, *host.Journal) {
	needChromium(t)
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	addr := l.freeAddr()
	l.startBiller("--metrics-listen", addr)
	journal := l.embed("h", 1)[0]
	p := l.open(addr)
	p.expectHeadline("Keeping up")
	return p, journal
}

func (p *page) search(text string) {
	p.Helper()
	p.evaluate(fmt.Sprintf(`(input => { input.value = %q; return input.dispatchEvent(new Event("input")) })(document.querySelector("#filter"))`, text))
}

func TestBug3018AStraySpaceHidesNoTenant(t *testing.T) {
	p, journal := openFleetPage(t)
	var claims []event.Event
	for _, tenant := range []string{"acme", "spaced", "spaced "} {
		claims = append(claims, event.Event{Type: event.Claim, Tenant: tenant, Sandbox: "sb"})
	}
	testkit.Must(journal.Append(t.Context(), claims))
	p.lookUp("acme ")
	p.expect("#usage-tenant", "Tenant acme")
	p.lookUp("spaced ")
	p.expect("#usage-tenant", `Tenant "spaced "`)
	p.lookUp(" nobody")
	p.expect("#usage-tenant", `UTC by " nobody"`)
}

func TestBug3018ATenantWithOnlyMetersOpensAtAMeter(t *testing.T) {
	p, journal := openFleetPage(t)
	testkit.Must(journal.Append(t.Context(), []event.Event{
		{Type: event.Usage, Tenant: "acme", Values: []event.Value{{Name: "tokens", Amount: 1500}}},
		{Type: event.Claim, Tenant: "runs", Sandbox: "sb"},
	}))
	p.lookUp("acme")
	p.expect("#usage-scale", "tokens (meter) in each window, from 0 to 1,500")
	p.shoot("only-meters")
	p.lookUp("runs")
	p.expect("#usage-scale", "Sandbox-seconds in each window")
}

func TestBug3018ARefundDoesNotLookLikeUsage(t *testing.T) {
	p, journal := openFleetPage(t)
	began := testkit.Must(journal.Append(t.Context(), []event.Event{{Type: event.Claim, Tenant: "acme", Sandbox: "sb"}}))[0].Time
	p.lookUp("acme")
	p.await("true", func() string { return p.evaluate(`document.querySelectorAll("#usage-plot .billed").length > 3`) })
	if key := p.text("#usage-key"); strings.Contains(key, "Refund") {
		t.Errorf("with no refund, the key is %s", key)
	}
	testkit.Must(journal.Append(t.Context(), []event.Event{{Type: event.Reap, Tenant: "acme", Sandbox: "sb", Time: began.Add(time.Millisecond)}}))
	p.await(", billed: a refund, -", func() string { return p.evaluate(`document.querySelector("#usage-plot .refund")?.title`) })
	p.expect("#usage-key", "Refund")
	const colours = `new Set([...document.querySelectorAll("#usage-plot .billed")].map(bar => getComputedStyle(bar).backgroundColor)).size`
	if n := p.evaluate(colours); n != "2" {
		t.Errorf("usage and a refund have %s colours", n)
	}
	p.shoot("refund")
}

func TestBug3018NoWindowFromBeforeTheCellIsListed(t *testing.T) {
	needChromium(t)
	first := time.Now().UTC().Add(-time.Minute).Truncate(24 * time.Hour)
	l := startLab(t, labOptions{replicas: 1, name: "test", window: "24h"})
	l.machine("h").boot(l.store)
	l.awaitState("h", "live 1")
	p := l.open(l.addrs[0])
	p.expect("#windows", "open")
	if rows := p.text("#windows"); strings.Contains(rows, first.AddDate(0, 0, -1).Format(time.DateOnly)) {
		t.Errorf("a new cell has the windows %s", rows)
	}
	p.await("true", func() string { return p.evaluate(`document.querySelector("#older").ariaDisabled`) })
	p.shoot("new-cell")
}

func TestBug3018ASearchForAStateIgnoresNames(t *testing.T) {
	needChromium(t)
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	l.embed("lost-and-found", 1)
	p := l.open(l.addrs[0])
	p.expect("#legend", "1 healthy")
	p.search("lost")
	p.expect("#match-count", "0 found in the state lost.")

	closeAll(l.embed("gone", 1))
	l.run("host", "declare-lost", "gone-000", "--epoch", "1", "--reason", "fire", "--yes", "--store", l.store)
	p.expect("#matches", "gone-000/1 lost")
	p.expect("#match-count", "1 found in the state lost.")
	p.shoot("search-lost")
	p.search("lost-")
	p.expect("#matches", "lost-and-found-000/1 healthy")
}

func TestBug3018TheFocusOutlastsAChangeOfCounts(t *testing.T) {
	needChromium(t)
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	closeAll(l.embed("down", 1))
	p := l.open(l.addrs[0])
	p.expect("#legend", "1 unreachable")
	p.evaluate(`document.querySelector("#legend [data-finds=unreachable]").focus()`)
	focused := func() string { return p.evaluate("document.activeElement.innerText") }

	closeAll(l.embed("also-down", 1))
	p.expect("#legend", "2 unreachable")
	if text := focused(); text != "■ 2 unreachable" {
		t.Errorf("after its count has changed, the focus is on %.50q", text)
	}
	l.embed("up", 1) // its state comes first in the legend
	p.expect("#legend", "1 healthy")
	if text := focused(); text != "■ 2 unreachable" {
		t.Errorf("after it has moved, the focus is on %.50q", text)
	}
}
