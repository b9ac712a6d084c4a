package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/larchpoint/plimsoll/internal/testing/e2e/celltest"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/uptest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// lab has a cell, a biller, an agent, and a tree of files in place of cgroups.
type lab struct {
	*testing.T
	dir, root, store, metrics string
	agent, collector          *process
}

type process struct {
	*exec.Cmd
	logFile string
}

func (p *process) log() string { return string(testkit.Must(os.ReadFile(p.logFile))) }

func (p *process) end(signal syscall.Signal) error {
	_ = p.Process.Signal(signal) // it may have ended
	return p.Wait()
}

func newLab(t *testing.T) *lab {
	t.Parallel()
	testkit.Program(t, "cmd/plimsoll-collect") // beside the other
	cell := celltest.Start(celltest.Options{})
	t.Cleanup(cell.Close)
	l := &lab{T: t, dir: t.TempDir(), root: t.TempDir(), store: celltest.Name + "=" + strings.Join(cell.Addrs, ","), metrics: testkit.FreeAddr(testkit.OwnIP())}
	l.write(l.root+"/cgroup.controllers", "cpu memory")
	l.start("tally", "--store", l.store, "--db", l.dir+"/bills.db", "--new-db")
	l.startAgent()
	return l
}

func (l *lab) start(args ...string) *process {
	log := testkit.Must(os.CreateTemp(l.dir, "log"))
	defer log.Close()
	p := &process{exec.Command(testkit.Binary(l), args...), log.Name()}
	p.Stderr, p.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	testkit.Check(l, p.Start())
	l.Cleanup(func() {
		_ = p.end(syscall.SIGKILL) // which is an error
		if l.Failed() {
			l.Logf("%v:\n%.3000s", args, p.log())
		}
	})
	return p
}

func (l *lab) startAgent() {
	l.agent = l.start("agent", "--host", "h", "--dir", l.dir+"/agent", "--store", l.store)
	testkit.Retry(l, func() error { return l.askAgent("GET", "/readyz", "") })
}

func (l *lab) askAgent(method, path, body string) error {
	out, err := exec.Command("curl", "-sS", "--fail-with-body", "--unix-socket", l.dir+"/agent/agent.sock", "-X", method, "-d", body, "localhost"+path).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

func (l *lab) collectorArgs(more ...string) []string {
	return append([]string{"collect", "cgroup", "--path", l.root + "/{tenant}/sb-{sandbox}", "--agent", l.dir + "/agent", "--state", l.dir + "/state"}, more...)
}

func (l *lab) startCollector(more ...string) {
	l.collector = l.start(l.collectorArgs(append(more, "--metrics-listen", l.metrics)...)...)
	testkit.Eventually(l, "the collector to be ready", func() bool { return l.get("/readyz") != "" })
}

// get returns "" unless the collector answers with 200.
func (l *lab) get(path string) string {
	reply, err := http.Get("http://" + l.metrics + path)
	if err != nil {
		return ""
	}
	defer reply.Body.Close()
	if text, err := io.ReadAll(reply.Body); err == nil && reply.StatusCode == http.StatusOK {
		return string(text) + "\n"
	}
	return ""
}

func (l *lab) awaitMetric(name string, value int) {
	l.Helper()
	line := fmt.Sprintf("\nplimsoll_collect_%s %d\n", name, value)
	testkit.Eventually(l, line, func() bool { return strings.Contains(l.get("/metrics"), line) })
}

// write replaces a file at once, as the kernel's seem to change.
func (l *lab) write(path, text string) {
	testkit.Check(l, os.WriteFile(l.dir+"/next", []byte(text+"\n"), 0o644))
	testkit.Check(l, os.Rename(l.dir+"/next", path))
}

// create makes a cgroup with a limit of 1.5 cores, whose counter is at some microseconds.
func (l *lab) create(path string, populated, used int) string {
	made := testkit.Must(os.MkdirTemp(l.dir, "cgroup"))
	for name, text := range map[string]string{
		"cgroup.procs": "", "cgroup.events": fmt.Sprint("populated ", populated), "cpu.stat": fmt.Sprint("usage_usec ", used),
		"cpu.max": "150000 100000", "memory.max": "1073741824",
	} {
		testkit.Check(l, os.WriteFile(filepath.Join(made, name), []byte(text+"\n"), 0o644))
	}
	testkit.Check(l, os.Rename(made, filepath.Join(l.root, path)))
	return filepath.Join(l.root, path)
}

func (l *lab) remove(dir string) { testkit.Check(l, os.Rename(dir, l.TempDir()+"/gone")) }

type sum struct {
	RunningUS   int64 `json:"running_us"`
	VCPUMilliUS int64 `json:"vcpu_milli_us"`
	MemoryMiBUS int64 `json:"memory_mib_us"`
	Values      struct {
		CPU int64 `json:"cpu_us"`
	}
}

// billed waits until the present window has closed.
func (l *lab) billed(tenant string) (s sum) {
	end := time.Now().Add(time.Second).UTC().Format(time.RFC3339)
	testkit.Retry(l, func() error {
		out, err := exec.Command(testkit.Binary(l), "bills", "--db", l.dir+"/bills.db", "--sum", "--tenant", tenant, "--to", end, "--json").Output()
		if err != nil || len(out) == 0 {
			return err
		}
		return json.Unmarshal(out, &s)
	})
	return s
}

func (l *lab) awaitCPU(tenant string, want int64) {
	l.Helper()
	testkit.Retry(l, func() error {
		if got := l.billed(tenant).Values.CPU; got != want {
			return fmt.Errorf("%s is billed %d µs of CPU, and has used %d", tenant, got, want)
		}
		return nil
	})
}

func TestACounterIsBilledOnceThroughKillsBesideAnotherTracker(t *testing.T) {
	l := newLab(t)
	const own = `[{"tenant": "own", "sandbox": "vm"}]`
	testkit.Check(t, l.askAgent("PUT", "/v1/trackers/daemon", fmt.Sprintf(
		`{"history": [{"tenant": "own", "sandbox": "vm", "step": "start", "at": %q, "vcpu_milli": 1}], "running": %s}`, time.Now().Format(time.RFC3339Nano), own)))
	l.create("acme", 1, 0)
	l.startCollector("--lease=1500ms")
	began := time.Now()
	web := l.create("acme/sb-web", 1, 5000)
	l.awaitMetric("running", 1)
	seen := time.Now()
	l.awaitCPU("acme", 5000)

	for used := 6000; used < 10_000; used += 1000 {
		l.write(web+"/cpu.stat", fmt.Sprint("usage_usec ", used))
		_ = l.collector.end(syscall.SIGKILL)
		l.startCollector("--lease=1500ms")
	}
	testkit.Check(t, l.askAgent("POST", "/v1/trackers/daemon/alive", fmt.Sprintf(`{"seq": 1, "time": %q, "alive": %s}`, time.Now().Format(time.RFC3339Nano), own)))
	if out := testkit.Must(exec.Command("curl", "-sS", "--unix-socket", l.dir+"/agent/agent.sock", "localhost/v1/sandboxes").Output()); !strings.Contains(string(out), `"vm"`) {
		t.Errorf("the collector has ended the daemon's sandbox: %s", out)
	}
	testkit.Check(t, l.askAgent("PUT", "/v1/trackers/next-daemon", `{"running": []}`)) // ends only the daemon's

	_ = l.agent.end(syscall.SIGKILL)
	l.write(web+"/cpu.stat", "usage_usec 20000")
	l.awaitMetric("queued", 1)
	l.startAgent()
	l.awaitCPU("acme", 20_000)
	ending := time.Now()
	l.write(web+"/cpu.stat", "usage_usec 21000")
	l.write(web+"/cgroup.events", "populated 0")
	l.awaitMetric("running", 0)
	ended := time.Now()
	l.awaitCPU("acme", 21_000)
	l.awaitMetric("queued", 0)
	bill := l.billed("acme")
	least := ending.Sub(seen)
	if !strings.Contains(l.get("/metrics"), "undated_ends_total 0\n") { // the machine has held the collector up for seconds
		least = 0
	}
	if ran := time.Duration(bill.RunningUS) * time.Microsecond; ran < least || ran > ended.Sub(began) ||
		bill.VCPUMilliUS != 1500*bill.RunningUS || bill.MemoryMiBUS != 1024*bill.RunningUS {
		t.Errorf("it ran for %v to %v, and the bill is %+v", least, ended.Sub(began), bill)
	}

	l.remove(web)
	web = l.create("acme/sb-web", 1, 400)
	l.awaitCPU("acme", 21_400)
	testkit.Check(t, l.collector.end(syscall.SIGTERM))
	testkit.Check(t, os.RemoveAll(l.dir+"/state"))
	l.startCollector("--lease=1500ms")
	l.write(web+"/cpu.stat", "usage_usec 450")
	l.awaitCPU("acme", 21_450)
	l.remove(web)
	l.awaitMetric("unread_ends_total", 1)
}

// No scan is due in this test.
func TestNoticesTellOfEveryChange(t *testing.T) {
	l := newLab(t)
	l.startCollector("--lease=24h")
	l.create("acme", 0, 0)
	web := l.create("acme/sb-web", 1, 0)
	l.awaitMetric("running", 1)
	for _, populated := range []int{0, 1, 0, 1} {
		l.write(web+"/cgroup.events", fmt.Sprint("populated ", populated))
		l.awaitMetric("running", populated)
	}
	for _, name := range []string{"cpu.max", "memory.max"} {
		l.write(web+"/"+name, "unreadable")
		l.awaitMetric("unbilled", 1)
		l.write(web+"/"+name, "max")
		l.awaitMetric("unbilled", 0)
	}

	slow := l.root + "/acme/sb-slow"
	testkit.Check(t, os.Mkdir(slow, 0o755))
	l.write(slow+"/cpu.stat", "usage_usec 0")
	l.write(slow+"/cgroup.events", "populated 1")
	l.awaitMetric("running", 2)
	testkit.Check(t, os.RemoveAll(slow))
	l.awaitMetric("running", 1)
	l.remove(l.root + "/acme")
	l.awaitMetric("running", 0)

	// Only the root is still watched.
	testkit.Eventually(t, "the watches to go", func() bool {
		all, err := testkit.Must(procfs.NewProc(l.collector.Process.Pid)).FileDescriptorsInfo()
		watches, _ := all.InotifyWatchLen()
		return err == nil && watches == 1
	})
}

func TestACgroupWithNoTenantIsCountedAndNamed(t *testing.T) {
	l := newLab(t)
	tenant := l.create("acme", 1, 0)
	l.startCollector("--lease=300ms")
	stray := l.create("acme/stray", 1, 0)
	l.write(tenant+"/cgroup.procs", "42")
	l.create("\xff", 1, 0)
	l.create("\xff/sb-a", 1, 0)
	l.awaitMetric("unbilled", 3)
	for _, name := range []string{stray + " ", tenant + " ", `/\xff/sb-a`} {
		testkit.Eventually(t, "the log to name "+name, func() bool { return strings.Contains(l.collector.log(), name) })
	}
	l.remove(stray)
	l.awaitMetric("unbilled", 2)
	l.awaitMetric("unbilled_total", 3)

	metrics := l.get("/metrics")
	for _, path := range []string{"packaging/monitoring/alerts.yml", "docs/reference/collectors.md"} {
		for _, name := range regexp.MustCompile(`plimsoll_collect_\w+`).FindAllString(string(testkit.Must(os.ReadFile("../../"+path))), -1) {
			if !strings.Contains(metrics, "# TYPE "+name+" ") {
				t.Errorf("%s uses %s", path, name)
			}
		}
	}
}

func TestAWrongStartNamesItsCause(t *testing.T) {
	l := newLab(t)
	l.create("acme", 0, 0)
	broken := l.create("acme/sb-a", 1, 0)
	refused := func(cause string, args ...string) {
		t.Helper()
		out, err := exec.CommandContext(testkit.Context(t), testkit.Binary(t), args...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), cause) {
			t.Errorf("%v gives %v, and does not say %q: %s", args, err, cause, out)
		}
	}
	refused("no such file", l.collectorArgs("--path", l.dir+"/typo/{tenant}/{sandbox}")...)
	refused("cgroup v2", l.collectorArgs("--path", l.dir+"/{tenant}/{sandbox}")...)
	refused("{tenant} and {sandbox}", l.collectorArgs("--path", l.root+"/{sandbox}")...)
	refused("stray brace", l.collectorArgs("--path", l.root+"/*/{tenant}/{sandbox}")...)
	refused("dimensions", l.collectorArgs("--path", l.root+"/{a}{b}{c}{d}{e}{f}{g}{h}{i}/{tenant}/{sandbox}")...)
	refused("--agent: stat", l.collectorArgs("--agent", l.dir+"/typo")...)
	refused("no agent answers", l.collectorArgs("--agent", l.dir)...)
	refused("--lease", l.collectorArgs("--lease", "1ms")...)
	l.write(broken+"/cpu.max", "plenty")
	refused("sb-a/cpu.max", l.collectorArgs()...)
	l.remove(broken)

	l.startCollector()
	refused("--state", l.collectorArgs()...)
	testkit.Check(t, l.collector.end(syscall.SIGTERM))
	refused(`belongs to the collector "cgroup"`, l.collectorArgs("--name", "other")...)
	l.write(l.dir+"/state/book.json.gz", "text")
	refused("is damaged", l.collectorArgs()...)
	pods := []string{"collect", "kubernetes", "--node", "n", "--agent", l.dir + "/agent", "--state", l.dir + "/pods"}
	refused("--kubeconfig", append(pods, "--kubeconfig", l.dir+"/typo")...)
	refused("NAME=pod:LABEL", append(pods, "--dimension", "gpu")...)
}

// With -v it prints the collector's cost. Set MEASURE to a duration for a figure that means something.
func TestAThousandCgroupsFitIn64MiB(t *testing.T) {
	l := newLab(t)
	var dirs []string
	create := func(i int) string { return l.create(fmt.Sprintf("tenant-%d/sb-%032d", i/20, i), 1, 1) }
	for tenant := range 50 {
		l.create(fmt.Sprint("tenant-", tenant), 1, 0)
		for range 20 {
			dirs = append(dirs, create(len(dirs)))
		}
	}
	l.startCollector()
	for _, dir := range dirs {
		l.write(dir+"/cpu.stat", "usage_usec 2")
	}
	l.awaitCPU("tenant-49", 20)
	cpu := func() float64 {
		return testkit.Must(testkit.Must(procfs.NewProc(l.collector.Process.Pid)).Stat()).CPUTime()
	}
	length, _ := time.ParseDuration(os.Getenv("MEASURE"))
	began, before := time.Now(), cpu()
	for second := 3; time.Since(began) < length; second++ { // one cgroup in each second is replaced, and all use CPU
		for i := second % 5; i < len(dirs); i += 5 {
			l.write(dirs[i]+"/cpu.stat", fmt.Sprint("usage_usec ", second))
		}
		l.remove(dirs[second%len(dirs)])
		create(second % len(dirs))
		time.Sleep(time.Second)
	}
	peak := uptest.PeakMiB(l.collector.Process.Pid)
	t.Logf("%.2f%% of a core, and %d MiB at most; %.2f s of CPU to start", 100*(cpu()-before)/time.Since(began).Seconds(), peak, before)
	if peak >= 64 {
		t.Errorf("the collector has taken %d MiB", peak)
	}
}
