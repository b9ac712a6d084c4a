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
	journal, away := l.embed("h", 1)[0], l.machine("away").boot(l.store)
	l.awaitState("away", "live 1")
	inFourWindows := func(e event.Event) {
		for i := range 4 {
			e.Tenant, e.Sandbox, e.Dimensions = tenant, fmt.Sprint("sb", i), []event.Label{{Name: "region", Text: []string{region, "us"}[i%2]}}
			testkit.Must(journal.Append(t.Context(), []event.Event{e}))
			l.awaitSealed()
		}
	}
	inFourWindows(event.Event{Type: event.Claim, Values: []event.Value{{Name: event.LeaseMS, Amount: 600_000}, {Name: event.VCPUMilli, Amount: 2000}}})
	p := l.open(addr)
	p.expectHeadline("Keeping up")
	p.lookUp("nobody")
	p.expect("#usage-tenant", "UTC by nobody")
	p.lookUp(tenant)
	p.expect("#usage-tenant", "Tenant "+tenant)
	p.expect("#usage-scale", "Sandbox-seconds in each window, from 0 to 4")

	// The page has only the last 24 closed windows. So the meters come just before the bills stall, however slowly the browser has started.
	inFourWindows(event.Event{Type: event.Usage, Values: []event.Value{{Name: meter, Amount: 1000}}})
	_ = away.end(syscall.SIGKILL)
	p.expect("#usage-notes", "It may lack events from test: away/1 (unreachable)")
	l.await("true", func() string {
		return p.evaluate(`[".billed", ".open"].every(state => [...document.querySelectorAll("#usage-plot " + state)].filter(bar => bar.offsetHeight > 10).length > 2)`)
	})
	p.shoot("fleet-usage")
	const chooseMeter = `(menu => { menu.selectedIndex = menu.length - 1; return menu.dispatchEvent(new Event("change")) })(document.querySelector("#usage-measure"))`
	p.evaluate(chooseMeter)
	p.expect("#usage-scale", meter+" (meter) in each window")
	p.expect("#usage-lines", "All 4,000 0 4,000")
	p.expect("#usage-lines", "region="+region+" 2,000 0 2,000")
	if tags := p.evaluate(`document.querySelectorAll("#usage-part :is(b, u, code, i:not(#usage-plot > i))").length`); tags != "0" {
		t.Errorf("the tenant's text has made %s elements", tags)
	}
	testkit.Check(t, chromedp.Do(p.tab, chromedp.EmulateViewport(360, 800)))
	p.checkNothingIsCutOff()
	p.shoot("fleet-usage-phone")

	// In this zone it is about noon, so all the usage is in one day.
	zone := testkit.Must(time.LoadLocation(fmt.Sprintf("Etc/GMT%+d", time.Now().UTC().Hour()-12)))
	today := time.Now().In(zone).Format(time.DateOnly)
	p.evaluate(fmt.Sprintf(`document.querySelector("#usage-month").value = %q, document.querySelector("#usage-zone").value = "Mars"`, today[:7]))
	p.lookUp(tenant)
	p.expect("#usage-part .failure", `"Mars" is no time zone`)
	p.evaluate(fmt.Sprintf(`document.querySelector("#usage-zone").value = %q`, zone))
	p.lookUp(tenant)
	p.expect("#usage-scale", "in each day")
	p.evaluate(chooseMeter)
	link := p.evaluate(`document.querySelector("#usage-link").href`)
	testkit.Check(t, chromedp.Do(p.tab, chromedp.Navigate("about:blank"), chromedp.Navigate(link)))
	p.expect("#usage-tenant", fmt.Sprintf("Usage in %s (%s) by %s", today[:7], zone, tenant))
	p.expect("#usage-days", today+" open 4,000 2,000 2,000")
	p.checkNothingIsCutOff()
	testkit.Check(t, chromedp.Do(p.tab, chromedp.EmulateViewport(1200, 800)))
	p.expect("#usage-days-head", "region="+region)
	p.shoot("fleet-month")

	p.evaluate(`document.querySelector("#usage-month").value = ""`)
	p.lookUp(tenant)
	p.expect("#usage-tenant", "Tenant "+tenant)
	_ = biller.end(syscall.SIGKILL)
	p.expect("#usage-part .failure", "Stale since")
}
