package kubetest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/uptest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const collectorsPage = "../../../../docs/integrating/collectors.md"

// pageBlock returns the first block of code on that page that has some text.
func pageBlock(t *testing.T, text string) string {
	for _, block := range regexp.MustCompile("(?s)```\\w+\n(.*?)```").FindAllStringSubmatch(string(testkit.Must(os.ReadFile(collectorsPage))), -1) {
		if strings.Contains(block[1], text) {
			return block[1]
		}
	}
	t.Fatalf("the page has no block with %q", text)
	return ""
}

// job is a pod whose status the test writes, as a kubelet would. Each has a namespace of its own.
type job struct {
	*testing.T
	cluster *cluster
	path    string
}

// gpuSpec has an init container that asks for the most CPU, and a sidecar. Its requests are 2.1 cores, 1,088 MiB and 2 GPUs.
const gpuSpec = `"initContainers": [
	{"name": "sidecar", "image": "x", "restartPolicy": "Always", "resources": {"requests": {"cpu": "100m", "memory": "64Mi"}}},
	{"name": "init", "image": "x", "resources": {"requests": {"cpu": "2"}}}],
	"containers": [{"name": "main", "image": "x", "resources": {"requests": {"cpu": "1", "memory": "1Gi"}, "limits": {"nvidia.com/gpu": 2}}}]`

const plainSpec = `"containers": [{"name": "main", "image": "x", "resources": {"requests": {"cpu": "1"}}}]`

func (c *cluster) addNamespace(t *testing.T, name string) {
	testkit.Check(t, c.call(http.MethodPost, "/api/v1/namespaces", fmt.Sprintf(`{"metadata": {"name": %q}}`, name), nil))
	_ = c.call(http.MethodPost, "/api/v1/namespaces/"+name+"/serviceaccounts", `{"metadata": {"name": "default"}}`, nil) // a controller may be first
}

func (c *cluster) addJob(t *testing.T, node, namespace, spec string) *job {
	c.addNamespace(t, namespace)
	return c.addPod(t, node, namespace, "job", spec)
}

func (c *cluster) addPod(t *testing.T, node, namespace, name, spec string) *job {
	pods := "/api/v1/namespaces/" + namespace + "/pods"
	testkit.Retry(t, func() error { // until the server has seen the account
		return c.call(http.MethodPost, pods, fmt.Sprintf(`{"metadata": {"name": %q}, "spec": {"nodeName": %q, %s}}`, name, node, spec), nil)
	})
	return &job{t, c, pods + "/" + name}
}

const aWhile = 100 * time.Second

// aWhileAgo waits until that time is in this boot of the machine, since a journal vouches for no earlier time.
func aWhileAgo() time.Time {
	_, uptime := host.Now()
	time.Sleep(aWhile + 10*time.Second - uptime.Elapsed)
	return time.Now().Truncate(time.Second).Add(-aWhile)
}

func stamp(t time.Time) string { return t.UTC().Format(time.RFC3339) }

func running(from time.Time) string {
	return fmt.Sprintf(`{"running": {"startedAt": %q}}`, stamp(from))
}

func exited(from, to time.Time) string {
	return fmt.Sprintf(`{"terminated": {"exitCode": 0, "startedAt": %q, "finishedAt": %q}}`, stamp(from), stamp(to))
}

// objectTimes are those that the API server itself records.
type objectTimes struct {
	Metadata struct {
		DeletionTimestamp time.Time
		ManagedFields     []struct {
			Subresource string
			Time        time.Time
		}
	}
}

// report writes a status whose main container has some fields, and returns when the server says that it was written.
func (w *job) report(phase, main string, more ...string) (written time.Time) {
	w.Helper()
	status := strings.Join(append(more, fmt.Sprintf(`"phase": %q, "containerStatuses": [{"name": "main", %s}]`, phase, main)), ",")
	var reply objectTimes
	testkit.Check(w, w.cluster.call(http.MethodPatch, w.path+"/status", `{"status": {`+status+`}}`, &reply))
	for _, entry := range reply.Metadata.ManagedFields {
		if entry.Subresource == "status" {
			written = entry.Time
		}
	}
	return written
}

func (w *job) deleteWithin(seconds int) time.Time {
	var reply objectTimes
	testkit.Check(w, w.cluster.call(http.MethodDelete, w.path, fmt.Sprintf(`{"gracePeriodSeconds": %d}`, seconds), &reply))
	return reply.Metadata.DeletionTimestamp
}

// runGPUJob has a pod run from its sidecar's start until that ends, 90 s later.
func (c *cluster) runGPUJob(t *testing.T, node, namespace string, from time.Time) {
	at := func(seconds int) time.Time { return from.Add(time.Duration(seconds) * time.Second) }
	inits := func(sidecar string) string {
		return fmt.Sprintf(`"initContainerStatuses": [{"name": "sidecar", "state": %s}, {"name": "init", "state": %s}]`, sidecar, exited(at(1), at(10)))
	}
	w := c.addJob(t, node, namespace, gpuSpec)
	w.report("Pending", `"state": {"waiting": {"reason": "PodInitializing"}}`, inits(running(from)))
	w.report("Running", `"state": `+running(at(20)), inits(running(from)))
	w.report("Running", `"restartCount": 1, "state": `+running(at(20))+`, "lastState": `+exited(at(20), at(20)), inits(running(from)))
	w.report("Running", `"restartCount": 1, "state": `+exited(at(20), at(80)), inits(running(from)))
	w.report("Succeeded", `"restartCount": 1, "state": `+exited(at(20), at(80)), inits(exited(from, at(90))))
}

// gpuHours is what the page prints for that job.
const gpuHours = "ml\th100\t0.05\n"

// followTheCollectorsPage follows the part of the page that uses the chart.
func followTheCollectorsPage(r *release) {
	r.kubectl("label", "node", "a5", "nvidia.com/gpu.product=h100")
	r.values = "cell: {window: 1s}\nstore: {replicas: 1}\narchiver: {enabled: false}\nagent: {nodeSelector: {kubernetes.io/hostname: a5}}\n" + pageBlock(r.T, "collector:")
	r.install()
	first := r.awaitReady("collector", 1)
	r.cluster.runGPUJob(r.T, "a5", "ml", aWhileAgo())
	r.kill(first...)
	r.awaitReady("collector", 1)
	testkit.Retry(r, func() error {
		sums, err := r.readyPods("biller")[0].exec("bills", "--sum", "--lines", "--json")
		if err == nil && !strings.Contains(sums, `{"nvidia.com/gpu":180000000}`) {
			err = fmt.Errorf("the bills are %s", sums)
		}
		return err
	})
	account := "--as=system:serviceaccount:" + r.namespace + ":plimsoll-collector"
	for _, request := range []string{"get pods", "patch pods", "list nodes", "get secrets"} {
		if out, _ := output(r.cluster.tool(r.T, "kubectl", append([]string{"auth", "can-i", account}, strings.Fields(request)...)...)); out != "no\n" {
			r.Errorf("may the collector %s? %s", request, out)
		}
	}
	r.checkNoCrashes()
}

// trial follows the part of the page that needs only an API server.
type trial struct {
	*testing.T
	cluster   *cluster
	cell      *uptest.Cell
	dir       string
	metrics   string
	collector *exec.Cmd
	log       func() string
}

func newTrial(t *testing.T) *trial {
	need(t, "kubectl", "etcd", "kube-apiserver", "jq")
	testkit.Program(t, "cmd/plimsoll-collect") // beside the other
	tr := &trial{T: t, cluster: startAPIServer(t), dir: t.TempDir(), metrics: testkit.FreeAddr(testkit.OwnIP())}
	tr.cell = testkit.Must(uptest.Start(testkit.Binary(t), tr.dir+"/plimsoll-data", uptest.FreePorts()))
	t.Cleanup(func() { testkit.Check(t, tr.cell.Stop()) })
	tr.cluster.kubectlOn(t, fmt.Sprintf(nodeText, "gpu-1"), "create")
	mustRun(t, tr.cluster.tool(t, "kubectl", "label", "node", "gpu-1", "nvidia.com/gpu.product=h100"))
	return tr
}

// paste runs a block of the page, with this test's addresses and further flags.
func (tr *trial) paste(block, flags string) *exec.Cmd {
	line := strings.NewReplacer("127.0.0.1:7400", tr.cell.Agent, "~/.kube/config", tr.cluster.dir+"/kubeconfig", "plimsoll collect", "exec "+testkit.Binary(tr)+" collect",
		"plimsoll bills", testkit.Binary(tr)+" bills").Replace(strings.TrimSpace(block))
	cmd := tool(tr.T, tr.dir, "sh", "-ec", line+" "+flags)
	cmd.Dir, cmd.Env = tr.dir, append(cmd.Env, "PLIMSOLL_ALLOW_VOLATILE=true")
	return cmd
}

func (tr *trial) start(flags string) {
	tr.collector = tr.paste(pageBlock(tr.T, "plimsoll collect kubernetes"), "--metrics-listen "+tr.metrics+" "+flags)
	tr.log = background(tr.T, tr.collector)
	tr.await("/readyz", "")
}

// await waits until a page of the collector has some text.
func (tr *trial) await(path, text string) {
	tr.Helper()
	testkit.Retry(tr, func() error {
		page, err := output(exec.Command("curl", "-sSf", tr.metrics+path))
		if err != nil || !strings.Contains(page, text) {
			return fmt.Errorf("%s lacks %q: %w\n%s", path, text, err, tail(tr.log()))
		}
		return nil
	})
}

func (tr *trial) awaitRunning(count int) {
	tr.Helper()
	tr.await("/metrics", fmt.Sprintf("\nplimsoll_collect_running %d\n", count))
	tr.await("/metrics", "\nplimsoll_collect_queued 0\n")
}

func end(cmd *exec.Cmd, signal syscall.Signal) {
	_ = cmd.Process.Signal(signal)
	_ = cmd.Wait() // background checks its status
}

type podSum struct {
	RunningUS   int64            `json:"running_us"`
	VCPUMilliUS int64            `json:"vcpu_milli_us"`
	MemoryMiBUS int64            `json:"memory_mib_us"`
	SizesUS     map[string]int64 `json:"sizes_us"`
}

// awaitBill waits until a tenant's bills come to some time and CPU. Those include the adjustments for late reports.
func (tr *trial) awaitBill(tenant string, ran time.Duration, coreTime time.Duration) (sum podSum) {
	tr.Helper()
	testkit.Retry(tr, func() error {
		to := stamp(time.Now().Add(time.Second))
		var out string
		testkit.Retry(tr, func() (err error) {
			out, err = output(exec.Command(testkit.Binary(tr), "bills", "--db", tr.cell.DB, "--sum", "--json", "--tenant", tenant, "--to", to))
			return err
		})
		sum = podSum{}
		err := json.Unmarshal([]byte(out), &sum)
		// Changes of one second are a microsecond apart.
		if err != nil || max(sum.RunningUS-ran.Microseconds(), ran.Microseconds()-sum.RunningUS) > 2 || (time.Duration(sum.VCPUMilliUS)-coreTime).Abs() > time.Millisecond {
			return fmt.Errorf("%s ran for %v with %v of cores, and is billed %s (%w)", tenant, ran, coreTime, out, err)
		}
		return nil
	})
	return sum
}

func TestPodsAreBilledAsTheAPIServerRecordsThem(t *testing.T) {
	tr := newTrial(t)
	c, past := tr.cluster, aWhileAgo()
	start := func(namespace, spec string) *job {
		w := c.addJob(t, "gpu-1", namespace, spec)
		w.report("Running", `"state": `+running(past))
		return w
	}
	tr.checkRefusals()
	early := start("early", plainSpec)
	tr.start("--lease 3s")
	c.runGPUJob(t, "gpu-1", "ml", past)
	c.addJob(t, "other-node", "elsewhere", plainSpec).report("Running", `"state": `+running(past))
	resized, forced, evicted, free := start("resized", plainSpec), start("forced", plainSpec), start("evicted", plainSpec), start("free", `"containers": [{"name": "main", "image": "x"}]`)
	outlasts, vanishes := start("outlasts", plainSpec), start("vanishes", plainSpec)
	tr.awaitRunning(7)
	if sum := tr.awaitBill("ml", 90*time.Second, 189*time.Second); sum.MemoryMiBUS != 1088*sum.RunningUS {
		t.Errorf("the job is billed %+v", sum)
	}
	if out := mustRun(t, tr.paste(pageBlock(t, "--db plimsoll-data"), "")); out != gpuHours || pageBlock(t, "0.05") != gpuHours {
		t.Errorf("the page's command prints %q", out)
	}

	// The node grants this resize only later.
	resized.report("Running", `"resources": {"requests": {"cpu": "1"}}, "state": `+running(past))
	mustRun(t, c.tool(t, "kubectl", "-n", "resized", "patch", "pod", "job", "--subresource=resize", "-p",
		`{"spec": {"containers": [{"name": "main", "resources": {"requests": {"cpu": "3"}}}]}}`))
	evicted.report("Failed", `"state": {"terminated": {"exitCode": 137, "reason": "ContainerStatusUnknown"}}`,
		fmt.Sprintf(`"conditions": [{"type": "Ready", "status": "False", "lastTransitionTime": %q}]`, stamp(past.Add(time.Minute))))
	free.report("Succeeded", `"state": `+exited(past, past.Add(time.Minute)))
	tr.awaitRunning(5)

	// The API server still has what happens while the collector is dead.
	end(tr.collector, syscall.SIGKILL)
	grew := resized.report("Running", `"resources": {"requests": {"cpu": "3"}}, "state": `+running(past))
	forced.deleteWithin(600)
	deleted := forced.deleteWithin(0)
	brief := start("brief", plainSpec)
	brief.report("Succeeded", `"state": `+exited(past, past.Add(7*time.Second)))
	brief.deleteWithin(0)
	tr.start("--lease 3s")
	tr.awaitRunning(4)

	// A new process of the API server has no earlier changes, so the collector's watch has expired.
	end(tr.collector, syscall.SIGTERM)
	lastSeen := time.Now()
	vanishes.deleteWithin(0)
	end(c.server, syscall.SIGKILL)
	tr.collector = tr.paste(pageBlock(t, "plimsoll collect kubernetes"), "--lease 3s --metrics-listen "+tr.metrics)
	tr.log = background(t, tr.collector)
	testkit.Eventually(t, "the collector to miss the server", func() bool { return strings.Contains(tr.log(), "until the API server answers") })
	c.serve(t)
	tr.await("/metrics", "\nplimsoll_collect_undated_ends_total 1\n")
	tr.await("/readyz", "")

	// It goes away under a running collector.
	end(c.server, syscall.SIGKILL)
	c.serve(t)
	last := time.Now().Truncate(time.Second)
	for _, w := range []*job{early, resized, outlasts} {
		w.report("Succeeded", `"state": `+exited(past, last))
	}
	tr.awaitRunning(0)

	whole := last.Sub(past)
	tr.awaitBill("early", whole, whole)
	tr.awaitBill("outlasts", whole, whole)
	tr.awaitBill("resized", whole, whole+2*last.Sub(grew))
	tr.awaitBill("forced", deleted.Sub(past), deleted.Sub(past))
	tr.awaitBill("evicted", time.Minute, time.Minute)
	tr.awaitBill("brief", 7*time.Second, 7*time.Second)
	tr.awaitBill("ml", 90*time.Second, 189*time.Second)
	if sum := tr.awaitBill("free", time.Minute, 0); sum.SizesUS["unsized"] != sum.RunningUS {
		t.Errorf("a pod with no requests is billed %+v", sum)
	}
	var sum podSum
	all := mustRun(t, exec.Command(testkit.Binary(t), "bills", "--db", tr.cell.DB, "--sum", "--json"))
	testkit.Check(t, json.Unmarshal([]byte(regexp.MustCompile(`.*"vanishes".*`).FindString(all)), &sum))
	if ran := time.Duration(sum.RunningUS) * time.Microsecond; ran < aWhile || ran > lastSeen.Sub(past) || strings.Contains(all, "elsewhere") {
		t.Errorf("a pod vanished after %v, and the bills are %s", lastSeen.Sub(past), all)
	}

	end(tr.collector, syscall.SIGTERM)
	tr.start("--tenant-label team")
	nameless := start("nameless", plainSpec)
	tr.await("/metrics", "\nplimsoll_collect_unbilled 1\n")
	testkit.Eventually(t, "the log to name the pod", func() bool { return strings.Contains(tr.log(), "nameless/job") })
	nameless.report("Succeeded", `"state": `+exited(past, past.Add(time.Minute)))
	mustRun(t, c.tool(t, "kubectl", "-n", "nameless", "label", "pod", "job", "team=search"))
	tr.awaitBill("search", time.Minute, time.Minute)
	tr.await("/metrics", "\nplimsoll_collect_unbilled 0\n")
}

// checkRefusals tries a wrong node, and an account with each permission missing in turn.
func (tr *trial) checkRefusals() {
	c := tr.cluster
	refused := func(flags, cause string) {
		if _, err := output(tr.paste(pageBlock(tr.T, "plimsoll collect kubernetes"), flags)); err == nil || !strings.Contains(err.Error(), cause) {
			tr.Errorf("%s gives %v, and does not say %q", flags, err, cause)
		}
	}
	refused("--node gpu-2", `nodes "gpu-2" not found`)
	admin := string(testkit.Must(os.ReadFile(c.dir + "/kubeconfig")))
	testkit.Check(tr, os.WriteFile(c.dir+"/limited", []byte(strings.Replace(admin, "user: {token", "user: {as: limited, token", 1)), 0o600))
	for _, needed := range [][2]string{{"get", "nodes"}, {"list", "pods"}, {"watch", "pods"}} {
		verb, resource := needed[0], needed[1]
		refused("--kubeconfig "+c.dir+"/limited --state "+tr.TempDir(), fmt.Sprintf("cannot %s resource %q", verb, resource))
		mustRun(tr.T, c.tool(tr.T, "kubectl", "create", "clusterrole", verb, "--verb", verb, "--resource", resource))
		mustRun(tr.T, c.tool(tr.T, "kubectl", "create", "clusterrolebinding", verb, "--clusterrole", verb, "--user", "limited"))
		testkit.Retry(tr, func() error {
			_, err := output(c.tool(tr.T, "kubectl", "auth", "can-i", "--as", "limited", "-A", verb, resource))
			return err
		})
	}
}

// With -v it prints the collector's cost. Set MEASURE to a duration for a figure that means something.
func TestPodsByTheThousandFitIn64MiB(t *testing.T) {
	tr := newTrial(t)
	tr.cluster.addNamespace(t, "many")
	spec := strings.Replace(gpuSpec, `"name": "main",`, `"name": "main", "env": [`+strings.Repeat(`{"name": "A_SETTING", "value": "`+strings.Repeat("x", 60)+`"},`, 60)+`{"name": "B"}],`, 1)
	var pods []*job
	add := func() {
		w := tr.cluster.addPod(t, "gpu-1", "many", fmt.Sprint("a-deployment-7d9f8b6c5d-", len(pods)), spec)
		w.report("Running", `"state": `+running(time.Now()))
		pods = append(pods, w)
	}
	for range 1000 {
		add()
	}
	tr.start("")
	tr.awaitRunning(1000)
	cpu := func() float64 {
		return testkit.Must(testkit.Must(procfs.NewProc(tr.collector.Process.Pid)).Stat()).CPUTime()
	}
	length, _ := time.ParseDuration(os.Getenv("MEASURE"))
	began, before := time.Now(), cpu()
	for i := 0; time.Since(began) < length; i++ { // one pod in each second is replaced
		pods[i].deleteWithin(0)
		add()
		time.Sleep(time.Second)
	}
	peak := uptest.PeakMiB(tr.collector.Process.Pid)
	t.Logf("%.2f%% of a core, and %d MiB at most; %.2f s of CPU to start", 100*(cpu()-before)/time.Since(began).Seconds(), peak, before)
	if peak >= 64 {
		t.Errorf("the collector has taken %d MiB", peak)
	}
}
