package opstest

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// startFleet returns so many cells with two hosts each, and the --store that names them.
func startFleet(t *testing.T, n int) (cells []*lab, store string) {
	var stores []string
	for i := range n {
		l := startLab(t, labOptions{replicas: 1, name: fmt.Sprintf("c%02d", i+1)})
		l.embed("up", 2)
		cells, stores = append(cells, l), append(stores, l.store)
	}
	return cells, strings.Join(stores, ";")
}

func words(text string) string { return strings.Join(strings.Fields(text), " ") }

func TestStatusOfAFleetNamesItsHolderAndDoesNotWaitForASilentCell(t *testing.T) {
	t.Parallel()
	cells, store := startFleet(t, 3)
	l := cells[0]
	closeAll(cells[1].embed("first", 1))
	l.await("Held by first-000/1 in c02 (unreachable", func() string { return words(l.run("status", "--store", store)) })
	cells[0].awaitSealed() // a new host starts at its cell's watermark, which must have passed the first's bound
	cells[2].awaitSealed()
	closeAll(cells[0].embed("second", 1))
	var fleet survey.Fleet
	testkit.Eventually(t, "both holders", func() bool {
		testkit.Check(t, json.Unmarshal([]byte(l.run("status", "--json", "--store", store)), &fleet))
		return len(fleet.HeldBy) == 2
	})
	held := testkit.Must(cells[1].client.Watermark(l.ctx)).Watermark
	if fleet.Watermark != held || fleet.HeldBy[0].Cell != "c02" || fleet.HeldBy[1].Cell != "c01" || len(fleet.Cells) != 3 {
		t.Errorf("with c02 at %v, the fleet is %+v", held, fleet)
	}
	l.refused(`cell "c01" is named twice`, "status", "--store", store, "--store", l.store)

	cells[2].replicas[0].signal(syscall.SIGSTOP)
	waiting := l.start("status", "--store", store, "--timeout", "1h")
	l.await("plimsoll host declare-lost first-000", waiting.output)
	if out := waiting.output(); strings.Contains(out, "Fleet's watermark") {
		t.Errorf("it gave the fleet's watermark without one cell: %s", out)
	}
	failed := l.start("status", "--store", store, "--timeout", "1s")
	want := fmt.Sprintf("Fleet's watermark not known; at most %v, which is that of c02 No watermark from %s", held, cells[2].addrs[0])
	if failed.wait() == nil || !strings.Contains(words(failed.output()), want) || !strings.Contains(words(failed.output()), cells[2].addrs[0]+" none - - 0 of 1 up") {
		t.Errorf("with a silent cell: %s", failed.output())
	}
	l.refused(`"watermark_at_most": "`+held.String(), "status", "--store", store, "--timeout", "1s", "--json")
	cells[2].replicas[0].signal(syscall.SIGCONT)
	testkit.Check(t, waiting.wait())
}

func TestStatusTakesAListOfOneCellsReplicasForThatCell(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 3, name: "test"})
	testkit.Check(t, os.WriteFile(l.path("config"), []byte("store: ["+strings.Join(l.addrs, ", ")+"]"), 0o600))
	_ = l.replicas[0].end(syscall.SIGKILL)
	if out := words(l.run("status", "--config", l.path("config"), "--timeout", "1m")); !strings.Contains(out, "Cell test, with windows of 1s") {
		t.Error(out)
	}
}

func TestTheFleetPageShowsTwelveCellsWithFiftyHostsDown(t *testing.T) {
	needChromium(t)
	cells, store := startFleet(t, 12)
	l, addr := cells[0], cells[0].freeAddr()
	down := [][]*host.Journal{cells[6].embed("rack7", 30), cells[1].embed("rack2", 15), cells[10].embed("rack11", 5)}
	biller := l.start("tally", "--store", store, "--db", l.path("bills.db"), "--metrics-listen", addr)
	l.await("200", func() string { return get(addr, "/healthz") })
	p := l.open(addr)
	p.expectHeadline("Keeping up")
	// Not earlier, since the page shows only ten windows, and the browser can take longer than those to start.
	testkit.Must(down[0][0].Append(l.ctx, []event.Event{{Type: event.Claim, Tenant: "acme", Sandbox: "s"}}))
	p.expect("#windows", "billed 1 ")
	p.expect("#cells", "c07 healthy")
	p.shoot("fleet-healthy")

	closeAll(down[0])
	p.expectHeadline("c07: Held back")
	closeAll(down[1])
	p.expectHeadline("by 45 hosts in 2 cells")
	closeAll(down[2])
	p.expectHeadline("by 50 hosts in 3 cells, the furthest rack7-")
	p.expect("#cells", "c07 trouble")
	p.expect("#cells", "2 of 32 1 of 1 Held back")
	p.expect("#cells", "c12 healthy")
	p.expect("#holders", "plimsoll host declare-lost rack7-")
	held := testkit.Must(cells[6].client.Watermark(l.ctx)).Watermark
	asShown := func(t event.Time) string { return strings.Replace(t.String()[:19], "T", " ", 1) + " UTC" }
	p.expect("#watermark", asShown(held))
	p.expect("#billed", asShown(held.Window(time.Second)))
	p.expect("#windows", "windows from here, waiting for")
	// The biller falls behind in every cell, through no fault of theirs.
	if reply := get(addr, "/v1/fleet"); strings.Contains(reply, `"name":"`+l.readers()[0].Name) {
		t.Errorf("the cells are judged by the biller's own reader: %.2000s", reply)
	}
	p.shoot("fleet")
	for range 9 {
		p.press("#next")
	}
	p.expect("#holder-count", "46 to 50 of 50")
	p.expect("#holders", "unreachable c11")

	cells[3].replicas[0].signal(syscall.SIGSTOP)
	p.expectHeadline("Cell c04 gives no watermark")
	p.expect("#cells", "c04 down unknown")
	p.expect("#watermark-part", "Complete before unknown Lag unknown")
	p.expect("#cells", "c05 healthy")
	p.shoot("fleet-silent")
	testkit.Check(t, chromedp.Do(p.tab, chromedp.EmulateViewport(360, 740)))
	p.shoot("fleet-phone")
	p.checkNothingIsCutOff()

	biller.signal(syscall.SIGSTOP)
	p.expectHeadline("No answer from " + addr + " since 20")
	if text := p.text("#cells"); strings.Contains(text, "healthy") || p.evaluate(`document.querySelectorAll("section:not(.stale)").length`) != "0" {
		t.Errorf("a stale page has: %s", text)
	}
}

func TestTheFleetPageShowsHeldTenantsAsTextAndADroppedCellThatIsUsedAgain(t *testing.T) {
	needChromium(t)
	l, old := startLab(t, labOptions{replicas: 1, name: "test"}), startLab(t, labOptions{replicas: 1, name: "old"})
	addr := l.freeAddr()
	l.startBiller("--store", old.store, "--drop-cell", "old", "--by-tenant", "--metrics-listen", addr)
	p := l.open(addr)
	p.expect("#cells", "old dropped")
	testkit.Eventually(t, "the dropped cell to lose its reader", func() bool { return len(old.readers()) == 0 })
	l.stallWithGrants()
	p.expect("#tenants", "test: away/1 unreachable 15 <b>`x`</b>")
	p.expect("#billing-notes", "for all but 15 held tenants")
	old.reopen()
	old.embed("stray", 1)
	p.expect("header", "old was dropped: It has 1 host, and is not billed")
	p.shoot("fleet-tenants")
}

func TestTheFleetPageShowsADatabaseThatFailsAndBillingThatIsBehind(t *testing.T) {
	needChromium(t)
	admin, url := billingtest.Postgres(t)
	cells, store := startFleet(t, 2)
	l, addr := cells[0], cells[0].freeAddr()
	l.start("tally", "--store", store, "--db", url, "--metrics-listen", addr)
	l.await("200", func() string { return get(addr, "/healthz") })
	p := l.open(addr)
	p.expect("#windows", "billed")
	p.expectHeadline("Keeping up")

	testkit.Must(admin.Exec(l.ctx, "BEGIN; LOCK TABLE biller IN EXCLUSIVE MODE"))
	p.expect("header", "behind the watermark")
	p.expect("#windows", "sealed in every cell")
	testkit.Must(admin.Exec(l.ctx, "ROLLBACK"))
	p.expectHeadline("Keeping up")

	// The database's words, like a host's, are shown as they are.
	testkit.Must(admin.Exec(l.ctx, `ALTER TABLE closed_tenants RENAME TO moved;
		CREATE VIEW closed_tenants AS SELECT '' AS tenant, CAST(text AS BIGINT) AS closed_through FROM (SELECT '<b>x</b>' || id AS text FROM biller) AS t`))
	p.expectHeadline("The billing database cannot be read")
	p.expect("#billing-part", "<b>x</b>")
	p.expect("#billed", "unknown")
}
