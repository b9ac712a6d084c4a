package opstest

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// expectLinks waits until an element's links are exactly those to the given addresses.
func (p *page) expectLinks(selector string, addrs ...string) {
	p.Helper()
	p.await("<"+strings.Join(addrs, ",")+">", func() string {
		return "<" + p.evaluate(fmt.Sprintf("[...document.querySelectorAll(%q)].map((a) => a.host)", selector+" a")) + ">"
	})
}

func TestATenantsFiguresAreExactAndSayWhatTheyMayLack(t *testing.T) {
	needChromium(t)
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	addr := l.freeAddr()
	l.startBiller("--metrics-listen", addr)
	l.deadMachine("away") // so that every later window stays open
	l.deadMachine("burnt")
	meter := event.Event{Type: event.Usage, Tenant: "large", Values: []event.Value{{Name: "tokens", Amount: 1<<53 + 1}}}
	testkit.Must(l.embed("h", 1)[0].Append(t.Context(), []event.Event{meter}))
	_ = l.machine("spot").boot(l.store, "--ack", "landed").end(syscall.SIGKILL)
	p := l.open(addr)
	p.expect("#cells", "test")
	p.lookUp("unheard")
	p.expect("#usage-tenant", "No known usage since")
	p.expect("#usage-notes", "test: away/1 (unreachable)")

	p.expect("#windows", "Dropped spot/1, with no loss")
	l.run("host", "declare-lost", "burnt", "--epoch", "1", "--reason", "fire", "--yes", "--store", l.store)
	p.expect("#billing-notes", "UTC may lack events. Lost burnt/1 in test: fire")
	p.lookUp("large")
	p.expect("#usage-measure", "tokens")
	p.evaluate(`(menu => { menu.value = "tokens (meter)"; return menu.dispatchEvent(new Event("change")) })(document.querySelector("#usage-measure"))`)
	p.expect("#usage-lines", "All 0 9,007,199,254,740,993 9,007,199,254,740,993")
	p.expect("#usage-notes", "Lost burnt/1 in test: fire")
	p.expect("#usage-notes", "Dropped spot/1")
	p.shoot("doubts")
}

func TestTheFleetPageSaysWhenBillingStarts(t *testing.T) {
	needChromium(t)
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	l.machine("h").boot(l.store)
	addr, start := l.freeAddr(), event.TimeOf(time.Now()).Window(time.Second).Add(time.Hour)
	l.startBiller("--metrics-listen", addr, "--from", start.Add(-time.Millisecond).String())
	l.await(`"closed_through"`, func() string { return get(addr, "/v1/fleet") })
	p := l.open(addr)
	p.expect("#billing-part", "Billed before no window yet Billing starts with the window of "+time.UnixMicro(int64(start)).UTC().Format(time.DateTime))
	p.lookUp("acme")
	p.expect("#usage-notes", "The biller leaves out the windows before")
	p.shoot("not-yet")
}

func TestTheFleetPageTellsAStandbyFromItsLeader(t *testing.T) {
	needChromium(t)
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	l.machine("h").boot(l.store)
	addrs := []string{l.freeAddr(), l.freeAddr()}
	var billers []*process
	for _, addr := range addrs {
		biller, _ := l.startBiller("--metrics-listen", addr)
		billers = append(billers, biller)
		l.await(`"closed_at"`, func() string { return get(addr, "/v1/fleet") })
	}
	pages := []*page{l.open(addrs[0]), l.open(addrs[1])}
	standsBy := func(i int) bool { return strings.Contains(pages[i].text("#billing-notes"), "This biller is a standby") }
	standby := 0
	testkit.Eventually(t, "one of the two to stand by", func() bool { // either, on a busy machine
		standby = 1 - standby
		return standsBy(standby) && !standsBy(1-standby)
	})
	_ = billers[1-standby].end(syscall.SIGKILL)
	testkit.Eventually(t, "the standby to lead", func() bool { return !standsBy(standby) })
}

func TestThePagesCountAndLinkNothingThatIsDead(t *testing.T) {
	needChromium(t)
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	l.addrs = append(l.addrs, l.freeAddr())
	spare := l.startReplica(1)
	l.await("200", func() string { return get(l.addrs[1], "/v1/status") })
	l.run("cell", "add", "--spare", "--replica", l.addrs[1], "--store", l.store)
	l.machine("h").boot(l.store)
	addr := l.freeAddr()
	l.startBiller("--metrics-listen", addr)
	cellPage, fleetPage := l.open(l.addrs[0]), l.open(addr)
	fleetPage.expect("#cells", "2 of 2, with 1 spare")
	fleetPage.expect("#windows", "billed")

	_ = spare.end(syscall.SIGKILL)
	fleetPage.expect("#cells", "1 of 2, with 0 spares")
	fleetPage.expectLinks("#cells", l.addrs[0])
	cellPage.expect("#replicas", l.addrs[1]+" unreachable")
	cellPage.expectLinks("#replicas", l.addrs[0])

	_ = l.replicas[0].end(syscall.SIGKILL)
	fleetPage.expect("#cells", "test down")
	fleetPage.expectLinks("#cells")
	cellPage.expectHeadline("No answer from")
	cellPage.expectLinks("#elsewhere")
	open := func() string {
		return fleetPage.evaluate(`document.querySelector("#windows").innerText.match(/\d+ windows? from here/)`)
	}
	for range 3 {
		before := open()
		testkit.Eventually(t, "one more open window than "+before, func() bool { return open() != before })
	}
	fleetPage.shoot("dead")
}

func TestTheFleetPageNamesALostCell(t *testing.T) {
	needChromium(t)
	cells, store := startFleet(t, 2)
	l, addr := cells[0], cells[0].freeAddr()
	tally := []string{"tally", "--db", l.path("bills.db"), "--metrics-listen", addr}
	biller := l.start(append(tally, "--store", store)...)
	p := l.open(addr)
	p.expect("#windows", "billed")
	_ = cells[1].replicas[0].end(syscall.SIGKILL)
	_ = biller.end(syscall.SIGTERM)
	l.start(append(tally, "--store", store, "--lost-cell", "c02")...)
	p.expect("#billing-notes", "Cell c02 was lost, so bills from 20")
	p.shoot("lost-cell")

	// The windows that list the loss leave the table within seconds, so its line is asked for directly.
	p.evaluate(`import("./draw.js").then((draw) => { window.lines = draw.lossLines([{cell: "c02", host: "", epoch: 0, reason: "fire"}]) })`)
	p.await("Lost every host in c02: fire", func() string { return p.evaluate("window.lines") })
}
