package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/e2e/celltest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The kills fall wherever the machine's speed puts them, and the sums must be exact wherever that is.
func TestManyCountersAreBilledOnceThroughKillsAtAnyMoment(t *testing.T) {
	l, random := newLab(t), testkit.Rand(1)
	kills, count := 8, 200
	if os.Getenv("MEASURE") != "" {
		kills, count = 60, 2500
	}
	l.create("acme", 1, 0)
	dirs, used := make([]string, count), make([]int64, count)
	for i := range dirs {
		dirs[i] = l.create(fmt.Sprint("acme/sb-", i), 1, 0)
	}
	l.startCollector("--lease=1500ms")
	var total int64
	for range kills {
		for range count / 4 {
			i, more := random.IntN(count), random.Int64N(1e6)
			used[i], total = used[i]+more, total+more
			l.write(dirs[i]+"/cpu.stat", fmt.Sprint("usage_usec ", used[i]))
			l.write(dirs[i]+"/cgroup.events", fmt.Sprint("populated ", min(random.IntN(8), 1)))
		}
		time.Sleep(time.Duration(random.IntN(700)) * time.Millisecond)
		if random.IntN(3) == 0 {
			_ = l.agent.end(syscall.SIGKILL)
			l.startAgent()
		} else {
			_ = l.collector.end(syscall.SIGKILL)
			l.collector = l.start(l.collectorArgs("--lease=1500ms", "--metrics-listen", l.metrics)...)
		}
	}
	l.awaitCPU("acme", total)
	l.awaitMetric("queued", 0)
	l.awaitMetric("refused_total", 0)
	l.awaitCPU("acme", total)
}

func TestManyCountersAreBilledOnceThroughALossAndARestore(t *testing.T) {
	const count = 200
	l := newLab(t)
	l.create("acme", 1, 0)
	dirs := make([]string, count)
	for i := range dirs {
		dirs[i] = l.create(fmt.Sprint("acme/sb-", i), 1, 0)
	}
	reach := func(used int) {
		for _, dir := range dirs {
			l.write(dir+"/cpu.stat", fmt.Sprint("usage_usec ", used))
		}
	}
	l.startCollector("--lease=1500ms")
	reach(1)
	l.awaitCPU("acme", count)
	_ = l.collector.end(syscall.SIGKILL)
	testkit.Check(t, os.Rename(l.dir+"/state", l.dir+"/backup"))

	reach(1000) // is free, so no id in the journal begins where the backup stands
	l.startCollector("--lease=1500ms")
	reach(1010)
	l.awaitCPU("acme", 11*count)
	_ = l.collector.end(syscall.SIGKILL)
	_ = l.agent.end(syscall.SIGKILL)
	l.startAgent()

	testkit.Check(t, os.RemoveAll(l.dir+"/state"))
	testkit.Check(t, os.Rename(l.dir+"/backup", l.dir+"/state"))
	l.startCollector("--lease=1500ms")
	l.awaitMetric("refused_total", count)
	reach(1110)
	l.awaitCPU("acme", 111*count)
}

// The journal comes back with the state's token and without the later ids, and cannot ask the cell for those.
func TestBug4240ARestoredJournalVouchesForNoState(t *testing.T) {
	l := newLab(t)
	l.create("acme", 1, 0)
	web := l.create("acme/sb-web", 1, 0)
	reach := func(used int) { l.write(web+"/cpu.stat", fmt.Sprint("usage_usec ", used)) }
	l.startCollector("--lease=1500ms")
	reach(100)
	l.awaitCPU("acme", 100)
	stopBoth := func() {
		testkit.Check(t, l.collector.end(syscall.SIGTERM))
		testkit.Check(t, l.agent.end(syscall.SIGTERM))
	}
	stopBoth()
	backup := t.TempDir()
	testkit.Check(t, exec.Command("cp", "-a", l.dir+"/agent", l.dir+"/state", backup).Run())
	l.startAgent()
	l.startCollector("--lease=1500ms")
	reach(110)
	l.awaitCPU("acme", 110)
	stopBoth()

	for _, dir := range []string{"/agent", "/state"} {
		testkit.Check(t, os.RemoveAll(l.dir+dir))
		testkit.Check(t, exec.Command("cp", "-a", backup+dir, l.dir+dir).Run())
	}
	l.store = celltest.Name + "=" + testkit.FreeAddr(testkit.OwnIP())
	l.startAgent()
	l.startCollector("--lease=1500ms") // which is ready once the agent has its first report
	if metrics := l.get("/metrics"); !strings.Contains(metrics, "\nplimsoll_collect_refused_total 1\n") {
		t.Errorf("the CPU time since the backup is not left out: %s", l.collector.log())
	}
}
