package opstest

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP6HostsThatAnAutoscalerStopsRetireOnTheirOwnCertificates(t *testing.T) {
	l := newTLSLab(t)
	var machines []*machine
	for i := range 25 {
		name := fmt.Sprint("h", i)
		machines = append(machines, l.machine(name).boot(l.store, "--retire-on-exit", "--tls-dir", l.issue("host", name)))
	}
	busy := machines[0]
	busy.save("claim")
	for _, m := range machines {
		m.signal(syscall.SIGTERM)
	}
	for _, m := range machines[1:] {
		testkit.Check(t, m.wait())
		if state := l.state(m.name); state != "retired 1" {
			t.Errorf("%s has exited, and is %s", m.name, state)
		}
	}
	l.await("retiring", busy.output)
	busy.save("reap")
	testkit.Check(t, busy.wait())
	if state, losses := l.state(busy.name), l.awaitSealed().Losses; state != "retired 3" || len(losses) > 0 {
		t.Errorf("the busy host is %s, and the losses are %v", state, losses)
	}

	// A restart of the service is an exit too.
	busy.boot(l.store, "--retire-on-exit", "--tls-dir", l.path("tls-host-h0"))
	l.awaitState(busy.name, "retired 3, live 1")
}

func TestP6AHostThatRetiresOnExitFirstWaitsForRetries(t *testing.T) {
	l := newLab(t)
	m := l.machine("h").boot(l.store, "--retire-on-exit")
	began := time.Now()
	m.signal(syscall.SIGTERM)
	testkit.Check(t, m.wait())
	if took := time.Since(began); took < 3*time.Second {
		t.Errorf("it was gone after %v, before a daemon's time for a retry was up", took)
	}
}

func TestP6AHostThatCannotRetireOnExitSaysWhyAndLosesNothing(t *testing.T) {
	l := newLab(t)
	flags := []string{"--retire-on-exit", "--retire-timeout", "1s"}
	m := l.machine("h").boot(l.store, flags...)
	m.save("claim")
	if m.end(syscall.SIGTERM) == nil || !strings.Contains(m.output(), `still running (1), and would be billed to the end of their leases: "sb-h" of "acme"`) {
		t.Fatal("it did not refuse, naming its sandbox")
	}
	l.awaitState("h", "live 2")

	l.replicas[0].signal(syscall.SIGSTOP)
	m.boot(l.store, flags...)
	if m.end(syscall.SIGTERM) == nil || !strings.Contains(m.output(), "keep its disk") {
		t.Fatal("it was cut off, and did not say that it has not left")
	}
	l.replicas[0].signal(syscall.SIGCONT)
	m.boot(l.store, flags...)
	l.awaitState("h", "retired 3, live 1")
}

func TestP6AGoDaemonRetiresAndIsToldIfItComesBackSealed(t *testing.T) {
	l := newLab(t)
	_, unread := fullPipe(t)
	options := host.Options{Host: "h", Dir: l.path("h"), AllowVolatile: true, Cell: l.name, Replicas: l.addrs, Log: slog.New(slog.NewTextHandler(unread, nil))}
	j := testkit.Must(host.Open(options))
	testkit.Check(t, j.WaitEnrolled(testkit.Context(t)))
	hold := testkit.Must(j.Hold(0))
	brief, cancel := context.WithTimeout(l.ctx, 3*time.Second) // Retire must first wait for a running sync
	defer cancel()
	if err := j.Retire(brief); cell.CodeOf(err) != cell.Conflict {
		t.Fatalf("with a hold open, Retire gives %v", err)
	}
	testkit.Must(j.Append(l.ctx, []event.Event{{Type: event.Reap, Tenant: "acme", Sandbox: "s", Hold: hold.Token}}))
	for range 2 {
		testkit.Check(t, j.Retire(l.ctx))
	}
	if state := l.state("h"); state != "retired 1" {
		t.Errorf("the host is %s", state)
	}
	testkit.Check(t, j.Close())

	j = testkit.Must(host.Open(options))
	defer j.Close()
	if err := j.WaitEnrolled(l.ctx); cell.CodeOf(err) != cell.Sealed {
		t.Errorf("on a sealed journal, WaitEnrolled gives %v", err)
	}
}

// The alert needs the series to be there before the first refusal.
func TestARetiredHostThatIsPutBackCountsItsRefusalsFromZero(t *testing.T) {
	l := newLab(t)
	m, metrics := l.machine("h").boot(l.store), l.freeAddr()
	l.run("host", "retire", "h", "--store", l.store)
	testkit.Check(t, m.end(syscall.SIGTERM))
	l.start(m.args(l.store, "--metrics-listen", metrics)...)
	l.awaitMetric(metrics, `plimsoll_agent_refusals_total{code="sealed"}`, 0)
	if err := m.try("claim"); cell.CodeOf(err) != cell.Sealed {
		t.Fatalf("an append gives %v", err)
	}
	l.awaitMetric(metrics, `plimsoll_agent_refusals_total{code="sealed"}`, 1)
}

func TestAHostThatRetiresByForceReapsItsSandboxes(t *testing.T) {
	l := newLab(t)
	m := l.machine("h").boot(l.store, "--retire-on-exit=force", "--ack", "landed")
	m.save("claim")
	testkit.Check(t, m.end(syscall.SIGTERM))
	if state, window := l.state("h"), l.awaitSealed(); state != "retired 3" || len(window.Losses)+len(window.Drops) > 0 {
		t.Errorf("the host is %s, and the window is %+v", state, window)
	}
}
