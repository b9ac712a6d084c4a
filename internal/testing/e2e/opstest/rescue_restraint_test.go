package opstest

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestRescueLeavesAHostThatIsUpAndTurnedAway(t *testing.T) {
	l := newTLSLab(t)
	operator := l.path("tls-operator-operator")
	status := func() string { return l.run("status", "--store", l.store, "--tls-dir", operator) }
	for _, name := range []string{"expired", "dead"} {
		m := l.machine(name).boot(l.store, "--tls-dir", l.issue("host", name))
		l.awaitState(name, "live 1")
		_ = m.end(syscall.SIGKILL)
	}
	l.machine("expired").boot(l.store, "--tls-dir", l.issue("host", "expired", "--valid", "5s"))
	l.await("its certificate expired at", status)

	// The program is asked about the dead host again and again, so the other was long due.
	l.rescuer(l.writeProgram("program", ""), "--tls-dir", l.issue("operator", "rescuer", "--addr", l.ip), "--after", "1s")
	testkit.Eventually(t, "three attempts", func() bool { return strings.Count(l.calls(), "dead") >= 3 })
	if calls := l.calls(); strings.Contains(calls, "expired") {
		t.Errorf("the program was run for a host that is up:\n%s", calls)
	}
}

func TestRescuedHostsDoNotCountTowardMaxAway(t *testing.T) {
	l := newLab(t)
	var machines []*machine
	for i := range 3 {
		machines = append(machines, l.machine(fmt.Sprint("h", i)).boot(l.store))
		l.awaitState(machines[i].name, "live 1")
	}
	l.rescuer(l.writeProgram("program", ownDisk), "--max-away", "1", "--after", "3s")
	for _, m := range machines {
		_ = m.end(syscall.SIGKILL)
		l.awaitState(m.name, "retired 1")
	}
}

func TestP6TheExampleProgramResolvesTheOldEpochOfAReinstalledHostAndLeavesItRunning(t *testing.T) {
	l := newLab(t)
	for _, name := range []string{"destroyed", "detachable"} {
		m := l.deadMachine(name)
		testkit.Check(t, os.RemoveAll(m.dir))
		m.boot(l.store)
		l.await(`"epoch":2`, func() string { return get(l.addrs[0], "/v1/hosts?host="+name) })
	}
	l.writeProgram("machines", `echo "$2"`)
	example := testkit.Must(filepath.Abs("../../../../examples/rescue.sh"))
	r := l.rescuer(l.writeProgram("program", `PATH=$PWD:$PATH exec `+strconv.Quote(example)+` "$@"`), "--declare-lost", "--after", "2s")
	r.awaitOutcome("declared_lost", 1)
	r.awaitOutcome("no_answer", 1)
	if calls := l.calls(); strings.Contains(calls, "power-off") || strings.Contains(calls, "reboot") || strings.Contains(calls, " 2\n") {
		t.Errorf("the calls were:\n%s", calls)
	}
}

func TestADiskThatHangsCostsTheRescuerOneTimeout(t *testing.T) {
	l := newLab(t)
	hung := l.deadMachine("hung")
	for _, name := range []string{"state", "state.copy"} { // a pipe blocks its reader as such a disk does
		path := filepath.Join(hung.dir, name)
		testkit.Check(t, os.Remove(path))
		testkit.Check(t, syscall.Mkfifo(path, 0o600))
	}
	r := l.rescuer(l.writeProgram("program", ownDisk), "--timeout", "3s", "--at-once", "1")
	l.await("hung", l.calls)
	sound := l.machine("sound").boot(l.store)
	l.awaitState("sound", "live 1")
	_ = sound.end(syscall.SIGKILL)
	r.awaitOutcome("timed_out", 1)
	l.awaitState("sound", "retired 1")
	l.awaitMetric(r.metrics, "plimsoll_rescue_unresolved_producers", 1)
	testkit.Check(t, r.end(syscall.SIGTERM))
}
