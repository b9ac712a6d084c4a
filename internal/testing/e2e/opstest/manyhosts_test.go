package opstest

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (l *lab) hostNames(filters ...string) []string {
	return strings.Fields(l.run(append([]string{"host", "list", "--store", l.store, "--names"}, filters...)...))
}

func (l *lab) wantHosts(want string, filters ...string) {
	l.Helper()
	l.await("<"+want+">", func() string { return "<" + strings.Join(l.hostNames(filters...), " ") + ">" })
}

func TestManyHostsAreListedAndRetiredTogether(t *testing.T) {
	l := newLab(t)
	l.embed("rack1", 40)
	l.embed("rack2", 2)
	busy := l.machine("rack1-busy").boot(l.store)
	busy.save("claim")
	l.awaitState("rack1-busy", "live 2")
	rack := l.hostNames("--prefix", "rack1-")
	if len(rack) != 41 || !slices.Contains(rack, "rack1-039/1") {
		t.Fatalf("the rack has %v", rack)
	}
	list := l.path("rack.txt") // as an editor on Windows saves it
	testkit.Check(t, os.WriteFile(list, []byte("\uFEFF# rack 1\r\n\r\n rack1-000 \r\n"+strings.Join(rack, "\r\n")), 0o600))

	retire := []string{"host", "retire", "--store", l.store}
	l.refused("For each of these 41 epochs", append(retire, "--from", list)...)
	l.refused(`no host "rack3-000"`, append(retire, "rack1-000", "rack3-000", "--yes")...)
	l.wantHosts("", "--state", "fenced,retired")

	l.refused("1 of the 41 epochs are not done", append(retire, "--from", list, "--yes")...)
	l.wantHosts("rack1-busy/1 rack2-000/1 rack2-001/1")
	busy.save("reap")
	if text := l.run(append(retire, "--from", list, "--yes")...); strings.Count(text, "has retired") != 41 {
		t.Errorf("the second try says:\n%s", text)
	}
	l.awaitState("rack1-busy", "retired 3")
	l.wantHosts("rack2-000/1 rack2-001/1")
}

func TestP7ManyHostsAreDeclaredLostTogether(t *testing.T) {
	l := newLab(t)
	l.machine("alive").boot(l.store)
	for i := range 3 {
		m := l.machine(fmt.Sprint("burnt", i)).boot(l.store)
		l.awaitState(m.name, "live 1")
		_ = m.end(syscall.SIGKILL)
	}
	l.wantHosts("burnt0/1 burnt1/1 burnt2/1", "--away", "--reason", "unreachable")
	l.wantHosts("", "--agent-version", "v0.0.0-none")
	version := strings.TrimSpace(strings.TrimPrefix(l.run("--version"), "plimsoll "))
	l.wantHosts("alive/1", "--agent-version", version)
	l.await(fmt.Sprintf("replicas: 1 on %s; connected hosts: 1 on %[1]s", version), func() string { return l.run("status", "--store", l.store) })
	burnt := l.hostNames("--away")

	lose := []string{"host", "declare-lost", "--store", l.store, "--reason", "a fire"}
	l.refused("add --yes", slices.Concat(lose, burnt)...)
	l.refused("alive/1 is connected", slices.Concat(lose, burnt, []string{"alive/1", "--yes"})...)
	l.refused("burnt0 has no epoch", append(lose, "burnt0", "burnt1/1", "--yes")...)
	l.wantHosts("", "--state", "lost")

	l.run(slices.Concat(lose, burnt, []string{"--yes"})...)
	l.wantHosts("burnt0/1 burnt1/1 burnt2/1", "--state", "lost")
	l.awaitSealed()
}

func TestBug2070AListedHostThatHasRestartedSinceIsNotDone(t *testing.T) {
	l := newLab(t)
	m := l.machine("h").boot(l.store, "--retire-on-exit")
	list := l.path("rack.txt")
	testkit.Check(t, os.WriteFile(list, []byte(strings.Join(l.hostNames(), "\n")), 0o600))
	testkit.Check(t, m.end(syscall.SIGTERM))
	m.boot(l.store, "--retire-on-exit")

	retire := []string{"host", "retire", "--store", l.store}
	l.refused("the disk may also hold h/2, which is live", append(retire, "--from", list, "--yes")...)
	l.run(append(retire, "h/2")...)
	l.run(append(retire, "--from", list, "--yes")...)
}
