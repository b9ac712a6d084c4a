package kubetest

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestTheImageAndTheChart(t *testing.T) {
	need(t, "crane", "helm", "kubectl", "etcd", "kube-apiserver", "kube-controller-manager", "kube-scheduler")
	img, c := buildImage(t), startCluster(t)
	t.Run("image", img.check)
	// The stories mostly wait, so they run together however few cores there are.
	var stories sync.WaitGroup
	defer stories.Wait()
	for name, story := range map[string]func(*release){
		"cert-manager": rollOutUnderLoad, "own-ca": crashAndReinstallUnderLoad, "lost-volumes": loseEveryVolume,
		"autoscaled": replaceNodes, "values": tryValues,
	} {
		stories.Go(func() {
			t.Run(name, func(t *testing.T) { story(newRelease(t, c, img, name)) })
		})
	}
}

// commonValues ends within the agent's values.
const commonValues = `
cell: {window: 1s}
agent:
  nodeSelector: {topology.kubernetes.io/zone: b}
`

const everythingValues = commonValues + `  volume: {ephemeral: true}
biller:
  databaseSecret: database
  volumes: &volumes [{name: postgres, hostPath: {type: Directory, path: %q}}]
  volumeMounts: &mounts [{name: postgres, mountPath: /run/postgresql}]
deliver: {enabled: true, to: %q, secret: webhook, volumes: *volumes, volumeMounts: *mounts}
`

// rollOutUnderLoad runs every component, renews the certificates, fails the biller over, and replaces every replica and agent.
func rollOutUnderLoad(r *release) {
	postgres, _ := billingtest.Postgres(r)
	testkit.Check(r, os.Chmod(postgres.Config().Host, 0o755)) // the pods' user must reach the socket
	webhook, delivered := r.startWebhook()
	r.kubectl("create", "secret", "generic", "database", "--from-literal=url=postgres:///postgres?user=test&host=/run/postgresql")
	r.kubectl("create", "secret", "generic", "webhook", "--from-literal=secret=whsec_"+strings.Repeat("test", 8))
	r.values = fmt.Sprintf(everythingValues, postgres.Config().Host, webhook)
	r.install()
	r.checkSpread()
	r.kubectl("get", "persistentvolumeclaim", "data-plimsoll-signer-0", "data-plimsoll-signer-1")
	r.checkBudget()
	r.checkAck("landed")
	r.checkRoles("ca.crt", "tls.crt", "tls.key")
	hosts := r.hostsInWatermark()
	const claim = `{"type": "claim", "tenant": "long", "sandbox": "runs-on", "values": {"vcpu_milli": 1000}}`
	testkit.Check(r, r.askAgent("b1", http.MethodPost, "/v1/events", claim, nil))
	load := r.startLoad()

	r.kubectl("delete", "secret", "plimsoll-store-tls", "plimsoll-biller-tls", "plimsoll-archiver-tls", "plimsoll-signer-tls")
	r.awaitRenewal("ca.crt", "tls.crt", "tls.key")
	r.failBillerOver()

	old := slices.Concat(r.readyPods("store"), r.readyPods("agent"))
	stopWatching := testkit.Background(r, r.watchQuorum)
	r.install("--set=store.settings.retain=900h", "--set=agent.settings.keep=12h")
	stopWatching()
	for _, p := range old {
		if !p.ended.Load() {
			r.Errorf("a new setting has not restarted %s", p.Metadata.Name)
		}
	}
	if after := r.hostsInWatermark(); !slices.Equal(after, hosts) {
		r.Errorf("the rollout has changed the hosts from %v to %v", hosts, after)
	}
	var sandboxes json.RawMessage
	testkit.Check(r, r.askAgent("b1", http.MethodGet, "/v1/sandboxes", "", &sandboxes))
	if !strings.Contains(string(sandboxes), "runs-on") {
		r.Errorf("the rollout has ended a sandbox: %s", sandboxes)
	}

	load.stop()
	load.checkBills()
	testkit.Eventually(r, "every row to be delivered", func() bool { return delivered.Load() == load.confirmed.Load() })
	r.checkNoCrashes()
}

// crashAndReinstallUnderLoad keeps one cell through the death of all replicas, and a reinstall with a lost volume.
func crashAndReinstallUnderLoad(r *release) {
	ca := r.TempDir()
	mustRun(r.T, tool(r.T, ca, r.image.root+"/usr/bin/plimsoll", "certs", "ca", "--ca-dir", ca))
	applySecrets := func() {
		script := tool(r.T, ca, packaging+"/helm/secrets.sh", ca, r.namespace, "plimsoll")
		script.Env = append(script.Env, "PATH="+r.image.root+"/usr/bin:"+os.Getenv("PATH"))
		r.cluster.kubectlOn(r.T, mustRun(r.T, script), "apply", "--server-side")
	}
	applySecrets()
	r.values = commonValues + "certificates: {source: plimsoll}"
	r.install()
	r.checkAck("local")
	r.checkRoles("ca.pem", "cert.pem", "key.pem")
	id, hosts := r.cellID(), r.hostsInWatermark()
	load := r.startLoad()
	r.appendFromAPod()

	applySecrets()
	r.awaitRenewal("ca.pem", "cert.pem", "key.pem")
	r.rotateToken()

	r.kill(r.awaitReady("store", 5)...)
	r.awaitReady("store", 5)

	r.uninstall()
	r.kubectl("delete", "persistentvolumeclaim", "data-plimsoll-store-0") // the replica that a founding would ask
	r.install()
	if after := r.cellID(); after != id {
		r.Errorf("the reinstall has replaced cell %d with %d", id, after)
	}
	if after := r.hostsInWatermark(); !slices.Equal(after, hosts) {
		r.Errorf("the reinstall has changed the hosts from %v to %v", hosts, after)
	}
	load.stop()
	load.checkBills()
	testkit.Retry(r, func() error {
		report, err := r.readyPods("archiver")[0].exec("archive", "verify")
		if err == nil && !strings.Contains(report, fmt.Sprintf(" with %d events", load.confirmed.Load()+1)) {
			err = errors.New(report)
		}
		return err
	})
	r.checkNoCrashes()
}

// replaceNodes adds a node after the token has changed, and destroys the others with no command to the cell.
func replaceNodes(r *release) {
	r.kubectl("label", "nodes", "b1", "b2", "pool=spot")
	r.values = `{cell: {window: 1s}, store: {replicas: 3}, agent: {nodeSelector: {pool: spot}, volume: {ephemeral: true}, fenceAfter: 5s}}`
	r.install()
	doomed := r.awaitReady("agent", 2)
	load := r.startLoad()
	r.rotateToken()
	r.kubectl("label", "nodes", "c1", "pool=spot")
	r.awaitReady("agent", 3)

	load.stop()
	for _, p := range doomed {
		p.crash()
	}
	r.kubectl("label", "nodes", "b1", "b2", "pool-")
	load.checkBills()
	r.checkNoCrashes()
}

// loseEveryVolume also shows that all but the agents meet the restricted Pod Security Standard.
func loseEveryVolume(r *release) {
	r.kubectl("label", "namespace", r.namespace, "pod-security.kubernetes.io/enforce=restricted")
	r.values = "store: {replicas: 3}\nagent: {enabled: false}"
	r.install()
	first := r.cellID()
	if err := r.helm("--set=store.replicas=1"); err == nil || !strings.Contains(err.Error(), "no majority") {
		r.Errorf("going from three replicas to one gives %v", err)
	}
	r.uninstall()
	r.kubectl("delete", "persistentvolumeclaims", "--all")

	testkit.Check(r, r.helm())
	refused := func(p *pod) bool {
		return p.component() == "init" && strings.Contains(p.log(), "was made on other volumes")
	}
	testkit.Eventually(r, "the job to refuse", func() bool { return len(r.podsWhere(refused)) > 0 })
	if ready := r.readyPods("store"); len(ready) > 0 {
		r.Fatalf("%d replicas serve a second cell", len(ready))
	}

	r.kubectl("delete", "configmap", "plimsoll-cell")
	r.awaitReady("store", 3)
	if r.cellID() == first {
		r.Error("the cell has outlived its volumes")
	}
}

// tryValues has mistakes refused by name, and has the API server check the objects of values that no story runs.
func tryValues(r *release) {
	for mistake, named := range map[string]string{
		"store.replica=3": "replica", "store.replicas=4": "/store/replicas", "agent.ack=never": "/agent/ack",
		"cell.window=hour": "/cell/window", "image.repository=": "/image/repository", "agent.socketDir=/run": "/agent/socketDir",
		"deliver.enabled=true": "biller.databaseSecret", "signer.enabled=false": "agent.join.url",
	} {
		if err := r.helm("--dry-run=client", "--set", mistake); err == nil || !strings.Contains(err.Error()[strings.Index(err.Error(), "\n"):], named) {
			r.Errorf("%s gives %v", mistake, err)
		}
	}
	for _, values := range []string{
		"store.spread=preferred,store.replicas=1,store.storage.className=fast,image.pullSecrets[0].name=registry,console.enabled=false",
		"signer.enabled=false,agent.join.url=https://signer.example,agent.join.tokenSecret=token,certificates.extraSecret=more",
		"certificates.issuerRef.name=own,certificates.issuerRef.kind=ClusterIssuer,biller.enabled=false,agent.priorityClassName=high",
		"archiver.to=s3://usage/fleet,archiver.envFrom[0].secretRef.name=aws,store.podLabels.team=a,store.podAnnotations.note=b,biller.args[0]=--new-db",
	} {
		longest := strings.Repeat("x", 37)
		render := r.cluster.tool(r.T, "helm", "template", longest, chartDir, "--namespace", r.namespace, "--set", "image.repository=plimsoll,"+values)
		r.cluster.kubectlOn(r.T, mustRun(r.T, render), "create", "--dry-run=server", "--validate=strict")
	}
}
