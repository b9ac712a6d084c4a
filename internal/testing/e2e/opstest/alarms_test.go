package opstest

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// firing holds one scrape of each replica for an hour, and returns what the shipped rules then fire.
func (l *lab) firing(addrs []string) string {
	type object = map[string]any
	var input []object
	for _, addr := range addrs {
		for line := range strings.Lines(get(addr, "/metrics")) {
			if series, value, _ := strings.Cut(strings.TrimSpace(line), " "); strings.HasPrefix(series, "plimsoll_store_") {
				name, labels, _ := strings.Cut(strings.TrimSuffix(series, "}"), "{")
				input = append(input, object{"series": fmt.Sprintf(`%s{cell="test",instance=%q,%s}`, name, addr, labels), "values": value + "x60"})
			}
		}
	}
	rules := testkit.Must(filepath.Abs("../../../../packaging/monitoring/alerts.yml"))
	expectNone := object{"expr": `ALERTS{alertstate="firing"}`, "eval_time": "1h"} // so that promtool prints them
	test := object{"rule_files": []string{rules}, "tests": []object{{"interval": "1m", "input_series": input, "promql_expr_test": []object{expectNone}}}}
	testkit.Check(l, os.WriteFile(l.path("rules.yml"), testkit.Must(json.Marshal(test)), 0o600))
	out, _ := exec.CommandContext(l.ctx, "promtool", "test", "rules", l.path("rules.yml")).CombinedOutput()
	return string(out)
}

func TestADeadBillerRaisesItsAlertsThoughOneReplicaIsStale(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		testkit.Lacks(t, "promtool")
	}
	t.Parallel()
	l := startLab(t, labOptions{replicas: 3, name: "test"})
	l.machine("h").boot(l.store)
	biller, name := l.startBiller()
	behind := `plimsoll_store_reader_behind_seconds{reader="` + name + `"}`
	l.awaitMetric(l.addrs[2], behind, 0)
	testkit.Check(t, l.replicas[2].end(syscall.SIGTERM))
	_ = biller.end(syscall.SIGKILL)
	stale := l.freeAddr() // where its peers do not look for it
	l.startReplica(2, "--listen", stale, "--advertise", l.addrs[2])
	l.awaitMetric(stale, behind, 0)
	l.awaitMetric(l.addrs[0], behind, 22)
	l.await("PlimsollReaderBehind", func() string { return l.firing([]string{l.addrs[0], l.addrs[1], stale}) })
}

func TestAnotherCellsStallIsNoReasonToRestartTheBiller(t *testing.T) {
	needChromium(t)
	cells, store := startFleet(t, 2)
	l := cells[0]
	biller, _ := l.startBiller("--store", strings.TrimPrefix(store, l.store+";"))
	closeAll(cells[1].embed("down", 1))
	p := l.open(l.addrs[0])
	p.expect("#reader-notes", "It is running, and may be waiting for another cell")
	_ = biller.end(syscall.SIGKILL)
	p.expect("#reader-notes", "Otherwise restart it.")
}

func TestADroppedCellThatIsShutDownHoldsNothingAfterTheBillerRestarts(t *testing.T) {
	needChromium(t)
	l, old := startLab(t, labOptions{replicas: 1, name: "test"}), startLab(t, labOptions{replicas: 1, name: "old"})
	addr := l.freeAddr()
	flags := []string{"--store", old.store, "--drop-cell", "old", "--metrics-listen", addr}
	biller, _ := l.startBiller(flags...)
	l.await("dropped a cell", biller.output)
	testkit.Check(t, biller.end(syscall.SIGTERM))
	testkit.Check(t, old.replicas[0].end(syscall.SIGTERM))
	l.startBiller(flags...)
	l.await("200 OK", func() string { return get(addr, "/readyz") })
	p := l.open(addr)
	p.expectHeadline("Keeping up")
	p.expect("#cells", "old dropped")
	l.replicas[0].signal(syscall.SIGSTOP)
	p.expectHeadline("Cell test gives no watermark")
}

func TestTheFirstReplyOfTheFleetHasACellWhoseFollowerIsFrozen(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 3, name: "test"})
	addr := l.freeAddr()
	l.startBiller("--metrics-listen", addr)
	l.await("200 OK", func() string { return get(addr, "/readyz") })
	l.replicas[(l.leader()+1)%3].signal(syscall.SIGSTOP)
	if reply := get(addr, "/v1/fleet"); !strings.Contains(reply, `"furthest_cell":"test"`) {
		t.Errorf("the first reply is %s", reply)
	}
}

func TestARemovedReplicasPageBlamesItselfAndNotTheCell(t *testing.T) {
	needChromium(t)
	l := startLab(t, labOptions{replicas: 3, name: "test"})
	l.run("cell", "remove", "--store", l.store, "--replica", l.addrs[2], "--force")
	l.open(l.addrs[2]).expectHeadline("This replica does not serve: it was removed from the cell")
}
