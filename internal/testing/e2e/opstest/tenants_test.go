package opstest

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A tenant's name that would be markup, a command on the page, and a code for the terminal.
const oddTenant = "<b>`x`</b>\x1b[2J"

func (m *machine) claim(tenant string) {
	m.lab.Helper()
	quoted := strings.ReplaceAll(tenant, "\x1b", `\u001b`)
	body := fmt.Appendf(nil, `{"type":"claim","tenant":"%s","sandbox":"sb-%s","values":{"lease_ms":600000}}`, quoted, m.name)
	testkit.Retry(m.lab, func() error {
		_, err := m.agent.Append(m.lab.ctx, body, 0)
		return err
	})
}

// stallWithGrants leaves host "away" dead with some tenants, and "here" running "free". It returns the
// end of a window that has become final for the others since.
func (l *lab) stallWithGrants() (away *machine, end event.Time) {
	away, here := l.machine("away"), l.machine("here")
	away.process, here.process = l.start(away.args(l.store, "--grants")...), l.start(here.args(l.store, "--grants")...)
	here.claim("free")
	away.claim(oddTenant)
	for i := range 14 {
		away.claim(fmt.Sprint("held-", i))
	}
	l.awaitState("away", "live 15")
	l.awaitSealed()
	_ = away.end(syscall.SIGKILL)
	end = event.TimeOf(time.Now()).Window(time.Second).Add(3 * time.Second)
	testkit.Retry(l, func() error {
		m, err := l.client.Window(l.ctx, end.Add(-time.Second))
		if err == nil && (len(m.HeldTenants) != 15 || slices.Contains(m.HeldTenants, "free") || m.Sealed) {
			err = fmt.Errorf("the window is %+v", m)
		}
		return err
	})
	return away, end
}

func TestP10OtherTenantsAreBilledWhileAHostIsAwayAndItsOwnWhenItReturns(t *testing.T) {
	l := newLab(t)
	metrics := l.freeAddr()
	biller, _ := l.startBiller("--by-tenant", "--metrics-listen", metrics)
	away, end := l.stallWithGrants()
	args := func(tenant string) []string {
		return []string{"bills", "--db", l.path("bills.db"), "--tenant", tenant, "--from", end.Add(-time.Second).String(), "--to", end.String()}
	}
	awaitSecond := func(tenant string) (out string) {
		l.await(tenant+",0,1000000,", func() string {
			p := l.start(args(tenant)...)
			_ = p.wait() // a refusal shows in the output
			out = p.output()
			return out
		})
		return out
	}
	early := awaitSecond("free")
	l.awaitMetric(metrics, "plimsoll_biller_held_tenants", 15)
	l.refused(`an absent host holds tenant "held-3"`, args("held-3")...)
	if stays := l.run(append(args("free"), "--explain")...); !strings.Contains(stays, "sb-here") {
		t.Errorf("the stays of a row that closed early: %s", stays)
	}
	status := strings.Join(strings.Fields(l.run("status", "--store", l.store)), " ")
	if !strings.Contains(status, `away/1 15 "<b>`) || !strings.Contains(status, "and 10 more") || !strings.Contains(status, "Frontier") || strings.Contains(status, "\x1b") {
		t.Errorf("status: %q", status)
	}

	_ = biller.end(syscall.SIGKILL)
	l.startBiller()
	away.process = l.start(away.args(l.store, "--grants")...)
	awaitSecond("held-3")
	if now := awaitSecond("free"); now != early {
		t.Errorf("the row was\n%s\nand is\n%s", early, now)
	}
}

func TestThePageSaysWhichTenantsWaitAndForWhom(t *testing.T) {
	needChromium(t)
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	away, _ := l.stallWithGrants()
	p := l.open(l.addrs[0])
	p.expect("#tenants", "away/1 unreachable 15 "+oddTenant+", held-0")
	p.expect("#frontier", "are final for the tenants that no host holds")
	p.shoot("tenants")
	away.process = l.start(away.args(l.store, "--grants")...)
	p.await("true", func() string { return p.evaluate(`document.getElementById("tenants-part").hidden`) })
}
