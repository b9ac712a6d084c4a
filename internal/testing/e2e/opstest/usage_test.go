package opstest

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (p *page) lookUp(tenant string) {
	p.Helper()
	p.evaluate(fmt.Sprintf(`document.querySelector("#usage-name").value = %q`, tenant))
	p.press("#usage-name")
}

func TestTheFleetPagePlotsATenantsWindowsAndShowsItsNamesAsText(t *testing.T) {
	const tenant, meter, region = "<b>`a&b=c`</b> é", "<i>tokens</i>", "<u>`eu`</u>"
	needChromium(t)
	l := startLab(t, labOptions{replicas: 1, name: "test", window: "1s"})
	addr := l.freeAddr()
	biller, _ := l.startBiller("--metrics-listen", addr)
	journal := l.embed("h", 1)[0]
	for i := range 4 {
		dimensions := []event.Label{{Name: "region", Text: []string{region, "us"}[i%2]}}
		terms := []event.Value{{Name: event.LeaseMS, Amount: 600_000}, {Name: event.VCPUMilli, Amount: 2000}}
		testkit.Must(journal.Append(t.Context(), []event.Event{
			{Type: event.Claim, Tenant: tenant, Sandbox: fmt.Sprint("sb", i), Values: terms, Dimensions: dimensions},
			{Type: event.Usage, Tenant: tenant, Values: []event.Value{{Name: meter, Amount: 1000}}, Dimensions: dimensions},
		}))
		time.Sleep(time.Second)
	}
	p := l.open(addr)
	p.expectHeadline("Keeping up")
	p.lookUp("nobody")
	p.expect("#usage-tenant", "UTC by nobody")
	p.lookUp(tenant)
	p.expect("#usage-tenant", "Tenant "+tenant)
	p.expect("#usage-scale", "Sandbox-seconds in each window, from 0 to 4")

	l.deadMachine("away")
	p.expect("#usage-notes", "It may lack events from test: away/1 (unreachable)")
	l.await("true", func() string {
		return p.evaluate(`[".billed", ".open"].every(state => [...document.querySelectorAll("#usage-plot " + state)].filter(bar => bar.offsetHeight > 10).length > 2)`)
	})
	p.shoot("fleet-usage")
	p.evaluate(`(menu => { menu.selectedIndex = menu.length - 1; return menu.dispatchEvent(new Event("change")) })(document.querySelector("#usage-measure"))`)
	p.expect("#usage-scale", meter+" (meter) in each window")
	p.expect("#usage-lines", "All 4,000 0 4,000")
	p.expect("#usage-lines", "region="+region+" 2,000 0 2,000")
	if tags := p.evaluate(`document.querySelectorAll("#usage-part :is(b, u, code, i:not(#usage-plot > i))").length`); tags != "0" {
		t.Errorf("the tenant's text has made %s elements", tags)
	}
	testkit.Check(t, chromedp.Do(p.tab, chromedp.EmulateViewport(360, 800)))
	p.checkNothingIsCutOff()
	p.shoot("fleet-usage-phone")

	_ = biller.end(syscall.SIGKILL)
	p.expect("#usage-part .failure", "Stale since")
}
