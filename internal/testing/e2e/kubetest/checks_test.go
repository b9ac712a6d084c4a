package kubetest

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (r *release) cellID() uint64 {
	var status struct {
		CellID uint64 `json:"cell_id,string"`
	}
	r.ask(&status, "status")
	if status.CellID == 0 {
		r.Fatal("the status has no cell's id")
	}
	return status.CellID
}

// hostsInWatermark returns the epochs that the watermark waits for, of which each agent must have one.
func (r *release) hostsInWatermark() (epochs []event.Producer) {
	r.ask(&epochs, "host", "list")
	if len(epochs) != len(agentNodes) {
		r.Errorf("the hosts are %+v", epochs)
	}
	return epochs
}

func (r *release) checkSpread() {
	inZone, used := map[string]int{}, map[string]bool{}
	for _, p := range r.awaitReady("store", 5) {
		inZone[p.Spec.NodeName[:1]]++
		used[p.Spec.NodeName] = true
	}
	if !maps.Equal(inZone, map[string]int{"a": 2, "b": 2, "c": 1}) || len(used) != 5 {
		r.Errorf("the replicas are on %v", used)
	}
}

// checkBudget evicts a replica, and must then be refused a second one.
func (r *release) checkBudget() {
	evict := func(name string) error {
		eviction := fmt.Sprintf(`{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": %q}}`, name)
		return r.call(http.MethodPost, "pods/"+name+"/eviction", eviction, nil)
	}
	replicas := r.awaitReady("store", 5)
	testkit.Retry(r, func() error { return evict(replicas[0].Metadata.Name) })
	if err := evict(replicas[1].Metadata.Name); err == nil || !strings.Contains(err.Error(), "disruption budget") {
		r.Errorf("a second eviction gives %v", err)
	}
	testkit.Eventually(r, "the evicted replica to end", replicas[0].ended.Load)
	r.awaitReady("store", 5)
}

func (r *release) checkAck(want string) {
	var config struct{ Data map[string]string }
	testkit.Check(r, r.get("configmaps/plimsoll-agent", &config))
	if !strings.Contains(config.Data["config.yaml"], "ack: "+want) {
		r.Errorf("the agents should have --ack %s, and have %v", want, config.Data)
	}
}

func (r *release) checkNoCrashes() {
	for _, p := range r.podsWhere(func(p *pod) bool { return p.crashes.Load() > 0 }) {
		r.Errorf("%s has exited %d times", p.Metadata.Name, p.crashes.Load())
	}
}

// watchQuorum fails if two replicas are ever out at once.
func (r *release) watchQuorum(ctx context.Context) error {
	for clock.Sleep(ctx, 20*time.Millisecond) {
		if ready := len(r.readyPods("store")); ready < 4 {
			return fmt.Errorf("only %d replicas are ready", ready)
		}
	}
	return nil
}

// awaitRenewal waits until every running replica shows the certificate that its Secret now has under these names.
func (r *release) awaitRenewal(caFile, certFile, keyFile string) {
	var files map[string][]byte
	testkit.Retry(r, func() (err error) {
		files, err = r.secret("plimsoll-store-tls")
		return err
	})
	pair := testkit.Must(tls.X509KeyPair(files[certFile], files[keyFile]))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(files[caFile])
	for _, p := range r.awaitReady("store", 5) {
		name := fmt.Sprintf("%s.plimsoll-store.%s.svc.cluster.local", p.Metadata.Name, r.namespace)
		testkit.Eventually(r, "a renewed certificate", func() bool {
			conn, err := tls.Dial("tcp", p.addr("store"), &tls.Config{ServerName: name, RootCAs: roots, Certificates: []tls.Certificate{pair}})
			if err != nil {
				return false
			}
			defer conn.Close()
			return conn.ConnectionState().PeerCertificates[0].Equal(pair.Leaf)
		})
	}
}

// checkRoles asks a replica with the certificate of each component, whose Secret has its files under these names.
func (r *release) checkRoles(caFile, certFile, keyFile string) {
	replica := r.awaitReady("store", 5)[0]
	name := fmt.Sprintf("%s.plimsoll-store.%s.svc.cluster.local", replica.Metadata.Name, r.namespace)
	for path, allowed := range map[string][]string{"/v1/events": {"operator", "biller", "archiver", "deliver"}, "/v1/cell/member": {"operator"}} {
		for _, holder := range []string{"store", "operator", "biller", "archiver", "deliver", "signer"} {
			files, roots := testkit.Must(r.secret("plimsoll-"+holder+"-tls")), x509.NewCertPool()
			roots.AppendCertsFromPEM(files[caFile])
			pair := testkit.Must(tls.X509KeyPair(files[certFile], files[keyFile]))
			config := &tls.Config{ServerName: name, RootCAs: roots, Certificates: []tls.Certificate{pair}}
			client := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
			testkit.Retry(r, func() error {
				reply, err := client.Get("https://" + replica.addr("store") + path)
				if err != nil {
					return err
				}
				if (reply.StatusCode == http.StatusForbidden) == slices.Contains(allowed, holder) {
					r.Errorf("the certificate of the %s gets %s from %s", holder, reply.Status, path)
				}
				return reply.Body.Close()
			})
		}
	}
}

// rotateToken runs the CronJob's job now.
func (r *release) rotateToken() {
	token := func() string { return string(testkit.Must(r.secret("plimsoll-token"))["token"]) }
	old := token()
	r.kubectl("create", "job", "rotate", "--from=cronjob/plimsoll-token")
	testkit.Eventually(r, "a new token", func() bool { return token() != old })
}

// failBillerOver kills the biller that is not standing by, and waits for a window to close.
func (r *release) failBillerOver() {
	active := slices.DeleteFunc(r.awaitReady("biller", 2), func(p *pod) bool { return strings.Contains(p.log(), "standing by") })
	if len(active) == 2 {
		r.Fatal("neither biller stands by")
	}
	r.kill(active...)
	r.billedSoFar("acme")
}

// workload is a pod of another user that reaches its agent as docs/operating/kubernetes.md says.
const workload = `
apiVersion: v1
kind: ConfigMap
metadata: {name: events}
data: {events.json: '{"type": "usage", "tenant": "visitor", "sandbox": "s", "values": {"tokens": 7}}'}
---
apiVersion: v1
kind: Pod
metadata: {name: workload}
spec:
  nodeName: b2
  restartPolicy: Never
  securityContext: {runAsUser: 1000, runAsGroup: 1000, fsGroup: 1000, supplementalGroups: [65533]}
  containers:
    - name: main
      image: plimsoll
      args: [append, --agent, /run/plimsoll-agent/agent.sock, /events/events.json]
      volumeMounts:
        - {name: agent, mountPath: /run/plimsoll-agent, readOnly: true}
        - {name: events, mountPath: /events}
        - {name: tmp, mountPath: /tmp}
        - {name: tmp, mountPath: /var/tmp}
  volumes:
    - {name: agent, hostPath: {path: /run/plimsoll-agent, type: DirectoryOrCreate}}
    - {name: events, configMap: {name: events}}
    - {name: tmp, emptyDir: {}}
`

func (r *release) appendFromAPod() {
	r.cluster.kubectlOn(r.T, workload, "create", "--namespace", r.namespace)
	r.kubectl("wait", "pod/workload", "--for=jsonpath={.status.phase}=Succeeded", "--timeout=1m")
	if billed := r.billedSoFar("visitor"); billed != 7 {
		r.Errorf("the pod's 7 tokens are billed as %d", billed)
	}
}

// startWebhook starts a receiver, which adds up the load's tokens and counts each id once.
func (r *release) startWebhook() (url string, tokens *atomic.Int64) {
	var seen sync.Map
	tokens = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		var batch []struct {
			ID   string
			Data billedRow
		}
		if err := json.NewDecoder(req.Body).Decode(&batch); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		for _, e := range batch {
			if _, repeated := seen.LoadOrStore(e.ID, true); !repeated && e.Data.Tenant == "acme" {
				tokens.Add(e.Data.Values.Tokens)
			}
		}
	}))
	r.Cleanup(server.Close)
	return server.URL, tokens
}
