package opstest

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (l *lab) expectStatus(words string, store string) {
	l.Helper()
	l.await(words, func() string {
		p := l.start("status", "--store", store, "--timeout", "2s")
		_ = p.wait() // it fails while there is no leader
		return p.output()
	})
}

func TestAMissingOrDeadBillerShowsLongBeforeItsWindowEnds(t *testing.T) {
	needChromium(t)
	l := startLab(t, labOptions{replicas: 3, name: "test", window: "24h"})
	l.machine("h").boot(l.store)
	follower := (l.leader() + 1) % 3
	p := l.open(l.addrs[follower])
	p.expectHeadline("No biller is registered")
	l.expectStatus("no biller is registered", l.store)

	biller, name := l.startBiller()
	p.expectHeadline("Keeping up")
	p.expect("#readers", name+" current")
	_ = biller.end(syscall.SIGKILL)
	p.expectHeadline("Reader " + name + " has stopped reporting")
	p.expect("#readers", name+" silent")
	p.expect("#reader-notes", "If it is running, it may be waiting for another cell")
	l.expectStatus("reader "+name+" has stopped reporting", l.store)
	p.shoot("dead-biller")

	for i := range l.replicas {
		if i != follower {
			_ = l.replicas[i].end(syscall.SIGKILL)
		}
	}
	const remedy = "start those that are stopped, and see their logs for one that cannot be reached or runs another version; only if most disks are destroyed"
	p.expect("#replica", remedy)
	l.expectStatus(remedy, l.store)
}

func TestEachLossNamesItsHostCellAndReason(t *testing.T) {
	for state, window := range map[string]string{"open": "24h", "billed": "1s"} {
		t.Run(state, func(t *testing.T) {
			needChromium(t)
			l := startLab(t, labOptions{replicas: 1, name: "east", window: window})
			other := startLab(t, labOptions{replicas: 1, name: "west", window: window})
			l.machine("h").boot(l.store)
			doomed := l.machine("rack-Doomed").boot(l.store)
			fleet, addr := l.store+";"+other.store, l.freeAddr()
			tally := []string{"tally", "--store", fleet, "--db", l.path("bills.db"), "--metrics-listen", addr}
			biller := l.start(tally...)
			l.await("200", func() string { return get(addr, "/healthz") })
			cellPage, fleetPage := l.open(l.addrs[0]), l.open(addr)
			l.awaitState("rack-Doomed", "live 1")
			_ = doomed.end(syscall.SIGKILL)
			for _, p := range []*page{cellPage, fleetPage} {
				p.expect("#holders", l.addrs[0]+"; only if its disk is destroyed, run")
			}
			cellPage.shoot("remedy-" + state)

			l.run("host", "declare-lost", "rack-Doomed", "--epoch", "1", "--reason", "the `disk` <b>burned</b>", "--yes", "--store", l.store)
			const loss = "Lost rack-Doomed/1 in east: the `disk` <b>burned</b>"
			cellPage.expect("#windows", loss)
			fleetPage.expect("#windows", map[string]string{"billed": "after its end "}[state]+loss)
			testkit.Check(t, chromedp.Do(cellPage.tab, chromedp.SendKeys(chromedp.CSS("#filter"), "doom")))
			cellPage.expect("#matches", "rack-Doomed/1 lost")
			l.expectStatus("rack-Doomed/1 was declared lost", l.store)
			l.expectStatus("its events: \"the `disk` <b>burned</b>\"", l.store)
			l.expectStatus("east: rack-Doomed/1 was declared lost", fleet)
			for name, p := range map[string]*page{"cell": cellPage, "fleet": fleetPage} {
				p.shoot("loss-" + name + "-" + state)
				testkit.Check(t, chromedp.Do(p.tab, chromedp.EmulateViewport(360, 740)))
				p.checkNothingIsCutOff()
			}
			if state == "open" {
				return
			}

			l.awaitMetric(addr, "plimsoll_biller_losses_total", 1)
			for range 12 { // a loss ends 10 s after it is declared
				l.awaitSealed()
			}
			_ = biller.end(syscall.SIGKILL)
			l.start(tally...)
			l.awaitMetric(addr, "plimsoll_biller_loss_timestamp_seconds", 1)
		})
	}
}

func TestBothPagesTellBilledFromProvenAndNameThePassedHost(t *testing.T) {
	needChromium(t)
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	d, addr := &disaster{lab: l, db: l.path("bills.db")}, l.freeAddr()
	l.machine("here").boot(l.store).claim("t")
	away := l.machine("away").boot(l.store)
	d.startTally("--close-at", "cutoff", "--metrics-listen", addr)
	d.awaitWindow()
	cellPage, fleetPage := l.open(l.addrs[0]), l.open(addr)
	fleetPage.expectHeadline("Keeping up")

	_ = away.end(syscall.SIGKILL)
	proven := d.awaitWindow("away").CompleteThrough.Std().UTC().Format("2006-01-02 15:04:05 UTC")
	fleetPage.expectHeadline("by away/1: unreachable; bills do not wait")
	fleetPage.expect("#also", "of bills are not proven")
	fleetPage.expect("#proof", "Proven before "+proven)
	fleetPage.expect("#billing-notes", "closed without away/1 in test. Amounts may be too high or too low")
	fleetPage.expect("#windows", "UTC unproven")
	fleetPage.expect("#windows", "Closed without away/1 in test")
	testkit.Check(t, chromedp.Do(fleetPage.tab, chromedp.SendKeys(chromedp.CSS("#usage-name"), "t\r")))
	fleetPage.expect("#usage-notes", "proven only before "+proven+". Later windows were closed without away/1 in test.")
	fleetPage.expect("#usage-key", "Unproven")
	l.await("passed_hosts=1", d.biller.output)
	cellPage.expect("#cutoff", "without 1 passed host")
	cellPage.expect("#reader-notes", "Its bills after the watermark are not proven")
	for name, p := range map[string]*page{"cell": cellPage, "fleet": fleetPage} {
		p.expect("#holders", "Passed by the cutoff.")
		p.shoot("passed-" + name)
		testkit.Check(t, chromedp.Do(p.tab, chromedp.EmulateViewport(360, 740)))
		p.checkNothingIsCutOff()
	}
	_, reader, _ := strings.Cut(get(l.addrs[0], "/metrics"), "\nplimsoll_store_reader_closed_through_timestamp_seconds")
	reader, _, _ = strings.Cut(reader, " ")
	l.awaitMetric(l.addrs[0], "plimsoll_store_reader_closed_through_timestamp_seconds"+reader, float64(time.Now().Unix())) // which silences the deadline's alert

	away.comeBack()
	fleetPage.expectHeadline("Keeping up")
	cellPage.expectHeadline("Keeping up")
}
