package kubetest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const chartDir = packaging + "/helm/plimsoll"

// release is one test's namespace, in which the chart is installed under the name plimsoll.
type release struct {
	*testing.T
	cluster        *cluster
	image          *image
	namespace, dir string
	values         string
	hosts          *os.File // the pods' /etc/hosts

	mu       sync.Mutex
	everyPod []*pod // those that have ended too
}

func newRelease(t *testing.T, c *cluster, img *image, namespace string) *release {
	r := &release{T: t, cluster: c, image: img, namespace: namespace}
	r.dir = testkit.Must(os.MkdirTemp("", "kube")) // short, for the agents' sockets
	r.hosts = testkit.Must(os.Create(r.dir + "/hosts"))
	t.Cleanup(r.finish)
	testkit.Check(t, os.WriteFile(r.dir+"/nsswitch.conf", []byte("hosts: files\n"), 0o644)) // no pod asks a DNS server
	r.kubectl("create", "namespace", namespace)
	testkit.Background(t, r.actAsKubelets)
	testkit.Background(t, r.actAsCertManager)
	return r
}

func (r *release) finish() {
	if r.Failed() {
		for _, p := range r.everyPod {
			r.Logf("%s on %s:\n%s", p.Metadata.Name, p.Spec.NodeName, tail(p.log()))
		}
	}
	testkit.Check(r, r.hosts.Close())
	testkit.Check(r, os.RemoveAll(r.dir))
}

func (r *release) call(method, path, body string, out any) error {
	return r.cluster.call(method, "/api/v1/namespaces/"+r.namespace+"/"+path, body, out)
}

func (r *release) get(path string, out any) error { return r.call(http.MethodGet, path, "", out) }

func (r *release) secret(name string) (map[string][]byte, error) {
	var found struct{ Data map[string][]byte }
	err := r.get("secrets/"+name, &found)
	return found.Data, err
}

func (r *release) kubectl(args ...string) string {
	r.Helper()
	return mustRun(r.T, r.cluster.tool(r.T, "kubectl", append(args, "--namespace", r.namespace)...))
}

// helm runs `helm upgrade --install` with the release's values.
func (r *release) helm(flags ...string) error {
	args := []string{"upgrade", "--install", "plimsoll", chartDir, "--namespace", r.namespace, "--timeout=3m", "--set=image.repository=plimsoll", "--values=-"}
	cmd := r.cluster.tool(r.T, "helm", append(args, flags...)...)
	cmd.Stdin = strings.NewReader(r.values)
	_, err := output(cmd)
	return err
}

// install installs or upgrades the release, and waits until Helm finds it ready.
func (r *release) install(flags ...string) {
	r.Helper()
	testkit.Check(r, r.helm(append(flags, "--wait", "--wait-for-jobs")...))
}

func (r *release) uninstall() {
	mustRun(r.T, r.cluster.tool(r.T, "helm", "uninstall", "plimsoll", "--namespace", r.namespace))
	testkit.Eventually(r, "the pods to go", func() bool {
		return r.kubectl("get", "pods", "-l", "app.kubernetes.io/name=plimsoll", "-o", "name") == ""
	})
}

// onNode returns where a node's path is on this machine.
func (r *release) onNode(node, path string) string { return filepath.Join(r.dir, node, path) }

func (r *release) podsWhere(wanted func(*pod) bool) []*pod {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.everyPod), func(p *pod) bool { return !wanted(p) })
}

func (r *release) readyPods(component string) []*pod {
	return r.podsWhere(func(p *pod) bool { return p.component() == component && p.ready.Load() })
}

// awaitReady waits until a component has that many ready pods, and returns them.
func (r *release) awaitReady(component string, count int) (pods []*pod) {
	r.Helper()
	testkit.Eventually(r, fmt.Sprint(count, " ready pods of ", component), func() bool {
		pods = r.readyPods(component)
		return len(pods) == count
	})
	return pods
}

// kill ends pods as a crash of their nodes would, and lets their controllers replace them.
func (r *release) kill(pods ...*pod) {
	for _, p := range pods {
		p.crash()
	}
	for _, p := range pods {
		testkit.Eventually(r, "a killed pod to end", p.ended.Load)
		testkit.Check(r, r.call(http.MethodDelete, "pods/"+p.Metadata.Name, "", nil))
	}
}

// ask runs a command with --json in the console's pod.
func (r *release) ask(out any, args ...string) {
	r.Helper()
	console := r.awaitReady("console", 1)[0]
	testkit.Retry(r, func() error {
		text, err := console.exec(append(args, "--json")...)
		if err != nil {
			return err
		}
		return json.Unmarshal([]byte(text), out)
	})
}
