package delivertest

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// billTokens starts a cell and a biller, and bills some tokens to each tenant.
func (l *lab) billTokens(tenants ...string) *billed {
	l.startCell()
	l.startBiller()
	journal := l.openHost("h", false)
	l.Cleanup(func() { testkit.Check(l, journal.Close()) })
	var events []event.Event
	for _, tenant := range tenants {
		events = append(events, usage(tenant, 7))
	}
	testkit.Must(journal.Append(l.Context(), events))
	return l.readBills(soon())
}

func (l *lab) mustFail(words string, args ...string) {
	l.Helper()
	if _, err := l.try(args...); !strings.Contains(fmt.Sprint(err), words) {
		l.Errorf("%v gave %v, and not %q", args, err, words)
	}
}

func TestARefusedRowIsKeptListedAndSentOnceTheReceiverTakesIt(t *testing.T) {
	l := newLab(t)
	t.Parallel()
	want := l.billTokens("acme", "stranger", `"quoted" <tenant>`)
	d := l.startReceiver("webhook")
	dryRun := l.run(d.command("--dry-run")...)
	if _, err := os.Stat(d.state); err == nil || strings.Count(dryRun, `"plimsoll.bill"`) != 3 || len(wholeRequests(d.site)) > 0 {
		t.Fatalf("the dry run made a state, sent something, or printed other than three rows: %s", dryRun)
	}

	d.site.write("refuse", "stranger")
	d.server.kill() // so that a failure to connect is logged too
	addr := testkit.FreeAddr(l.ip)
	metrics := func() string { return get(addr, "/metrics") }
	courier := l.start(l.binary, d.command("--metrics-listen", addr)...)
	l.await("connection refused", func() string { return get(addr, "/readyz") })
	d.server.start()
	l.await("\nplimsoll_deliver_refused_rows 1\n", metrics)
	l.await("\nplimsoll_deliver_rows_total 2\n", metrics)
	l.await(`"refused":1}`, func() string { return string(wholeRequests(d.site)) })
	listed := l.run("deliver", "list", "--state", d.state)
	if !regexp.MustCompile(`\nrefused,.*,stranger,http_422,.*no such customer`).MatchString(listed) {
		t.Errorf("the list is %s", listed)
	}
	if again := l.run(d.command("--dry-run")...); strings.Count(again, `"plimsoll.bill"`) != 1 {
		t.Errorf("a dry run beside the delivery should print only the refused row: %s", again)
	}
	l.mustFail("in use by another", d.command()...)
	for _, path := range []string{"packaging/monitoring/alerts.yml", "docs/operating/monitoring.md"} {
		for _, name := range regexp.MustCompile(`plimsoll_deliver_\w+`).FindAllString(string(testkit.Must(os.ReadFile("../../../../"+path))), -1) {
			if name != "plimsoll_deliver_findings" { // a webhook has none; package service tests it
				l.await("\n"+name+" ", metrics)
			}
		}
	}

	d.site.write("refuse", "")
	courier.kill()
	courier.start()
	l.awaitDelivered(d, want)
	if left := l.run("deliver", "list", "--state", d.state, "--json"); left != "" {
		t.Errorf("still listed: %s", left)
	}
	if printed := dryRun + listed + courier.output() + metrics(); strings.Contains(printed, signingKey) || strings.Contains(printed, urlToken) {
		t.Errorf("a secret was printed: %s", printed)
	}
}

func TestALostStateStopsStripeAndIsListedForKafka(t *testing.T) {
	l := newLab(t)
	t.Parallel()
	want := l.billTokens(tenantName(0))
	stripe, kafka := l.startReceiver("stripe"), l.startReceiver("kafka")
	for _, d := range []*delivery{stripe, kafka} {
		courier := l.start(l.binary, d.command()...)
		l.awaitDelivered(d, want)
		courier.kill()
	}
	l.mustFail("exit status 1: plimsoll: state_lost", stripe.command("--state", l.path("new-stripe"))...)

	state := l.path("new-kafka")
	l.await("delivering", l.start(l.binary, kafka.command("--state", state, "--start-over")...).output)
	id := regexp.MustCompile(`before-\d+`).FindString(l.run("deliver", "list", "--state", state))
	l.mustFail("nothing was settled", "deliver", "settle", "--state", state, id, "mistyped")
	l.run("deliver", "settle", "--state", state, id)
	if left := l.run("deliver", "list", "--state", state, "--json"); left != "" {
		t.Errorf("still listed: %s", left)
	}
}

func TestDeliveryStopsWhenTheBillsHaveDiverged(t *testing.T) {
	first, second := newLab(t), newLab(t)
	t.Parallel()
	want := first.billTokens("acme")
	d := first.startReceiver("webhook")
	courier := first.start(first.binary, d.command()...)
	first.awaitDelivered(d, want)
	courier.kill()

	second.billTokens("newcomer")
	sent := func() string { return string(wholeRequests(d.site)) }
	first.mustFail("exit status 1: plimsoll: cursor_diverged", d.command("--db", second.db)...)
	addr := testkit.FreeAddr(first.ip)
	halted := first.start(first.binary, d.command("--db", second.db, "--metrics-listen", addr)...)
	first.await("\nplimsoll_deliver_halted 1\n", func() string { return get(addr, "/metrics") })
	first.await("cursor_diverged", func() string { return get(addr, "/readyz") })
	if strings.Contains(sent(), "newcomer") {
		t.Error("rows of the other database were sent")
	}
	halted.kill()
	first.mustFail("needs its own --state", d.command("--db", second.db, "--start-over")...)
	rows := func() int { return strings.Count(sent(), `"subject":"acme"`) }
	before, again := rows(), first.start(first.binary, d.command("--start-over")...)
	testkit.Eventually(t, "the first database's row is sent again", func() bool { return rows() > before })
	again.kill()
	first.awaitDelivered(d, want)
	first.start(first.binary, d.command("--db", second.db, "--state", second.path("state"))...)
	first.await("newcomer", sent)
	prefixes := regexp.MustCompile(`"id":"(\w+-)\d+-\w+-0"`).FindAllStringSubmatch(sent(), -1)
	if len(prefixes) == 0 || prefixes[0][1] == prefixes[len(prefixes)-1][1] {
		t.Errorf("the two databases' ids are %v", prefixes)
	}
}
