package kubetest

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// certManager is the Go module that has the definitions of cert-manager's resources.
const certManager = "github.com/cert-manager/cert-manager@v1.19.1"

// nodes are named after their zones, which are uneven so that an even spread of replicas is no accident.
var nodes = []string{"a1", "a2", "a3", "a4", "a5", "b1", "b2", "c1"}

const kubeconfigText = `{apiVersion: v1, kind: Config, current-context: test,
  clusters: [{name: test, cluster: {server: "https://%s", certificate-authority: tls/ca.pem}}],
  users: [{name: test, user: {token: %q}}],
  contexts: [{name: test, context: {cluster: test, user: test}}]}`

const nodeText = `---
apiVersion: v1
kind: Node
metadata: {name: %[1]s, labels: {kubernetes.io/hostname: %[1]s, topology.kubernetes.io/zone: %.1[1]s}}
status: {capacity: {cpu: 64, memory: 256Gi, pods: 110}, conditions: [{type: Ready, status: "True"}]}
`

const volumeText = `---
apiVersion: v1
kind: PersistentVolume
metadata: {name: volume-%d}
spec: {capacity: {storage: 1Ti}, accessModes: [ReadWriteOnce], hostPath: {path: /unused}}
`

// cluster is a control plane on loopback, whose nodes exist only as objects.
type cluster struct {
	dir, addr, token string
	http             http.Client
}

func startCluster(t *testing.T) *cluster {
	ip := testkit.OwnIP()
	c := &cluster{dir: t.TempDir(), addr: testkit.FreeAddr(ip), token: rand.Text()}
	tlsDir := c.dir + "/tls/"
	testkit.Check(t, certs.NewCA(c.dir+"/ca", time.Hour))
	testkit.Check(t, certs.Issue(c.dir+"/ca", tlsDir, certs.Request{Role: link.Replica, Name: ip, Valid: time.Hour}))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(testkit.Must(os.ReadFile(tlsDir + link.CAFile)))
	c.http.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
	testkit.Check(t, os.WriteFile(c.dir+"/tokens.csv", []byte(c.token+",admin,admin,system:masters\n"), 0o600))
	testkit.Check(t, os.WriteFile(c.dir+"/kubeconfig", fmt.Appendf(nil, kubeconfigText, c.addr, c.token), 0o600))

	etcd, peer := "http://"+testkit.FreeAddr(ip), "http://"+testkit.FreeAddr(ip)
	background(t, tool(t, c.dir, "etcd", "--data-dir="+c.dir+"/etcd", "--unsafe-no-fsync", "--listen-client-urls="+etcd, "--advertise-client-urls="+etcd,
		"--listen-peer-urls="+peer, "--initial-advertise-peer-urls="+peer, "--initial-cluster=default="+peer))
	_, port, _ := net.SplitHostPort(c.addr)
	background(t, tool(t, c.dir, "kube-apiserver", "--etcd-servers="+etcd, "--bind-address="+ip, "--advertise-address="+ip, "--secure-port="+port,
		"--tls-cert-file="+tlsDir+link.CertFile, "--tls-private-key-file="+tlsDir+link.KeyFile,
		"--token-auth-file="+c.dir+"/tokens.csv", "--authorization-mode=RBAC", "--service-account-issuer=https://"+c.addr,
		"--service-account-key-file="+tlsDir+link.CertFile, "--service-account-signing-key-file="+tlsDir+link.KeyFile,
		"--service-cluster-ip-range=192.0.2.0/24", "--endpoint-reconciler-type=none",
		"--disable-admission-plugins=TaintNodesByCondition,StorageObjectInUseProtection"))
	testkit.Retry(t, func() error { return c.call(http.MethodGet, "/readyz", "", nil) })
	background(t, c.tool(t, "kube-controller-manager", "--secure-port=0", "--leader-elect=false", "--root-ca-file="+tlsDir+link.CAFile,
		"--kube-api-qps=200", "--flex-volume-plugin-dir="+c.dir+"/plugins",
		"--controllers=statefulset,daemonset,deployment,replicaset,job,disruption,garbagecollector,serviceaccount,root-ca-cert-publisher,persistentvolume-binder"))
	background(t, c.tool(t, "kube-scheduler", "--secure-port=0", "--leader-elect=false"))

	var objects strings.Builder
	for _, node := range nodes {
		fmt.Fprintf(&objects, nodeText, node)
	}
	for i := range 40 {
		fmt.Fprintf(&objects, volumeText, i)
	}
	c.kubectlOn(t, objects.String(), "create")
	c.defineCertManager(t)
	return c
}

// defineCertManager has the API server check Certificates and Issuers by cert-manager's own schemas.
func (c *cluster) defineCertManager(t *testing.T) {
	download := exec.CommandContext(t.Context(), "go", "mod", "download", "-json", certManager)
	download.Dir = c.dir // outside this module, whose go.sum must not change
	var module struct{ Dir string }
	testkit.Check(t, json.Unmarshal([]byte(mustRun(t, download)), &module))
	for _, kind := range []string{"certificates", "issuers"} {
		mustRun(t, c.tool(t, "kubectl", "create", "-f", module.Dir+"/deploy/crds/cert-manager.io_"+kind+".yaml"))
		testkit.Retry(t, func() error { return c.call(http.MethodGet, "/apis/cert-manager.io/v1/"+kind, "", nil) })
	}
}

// tool runs a client of this cluster.
func (c *cluster) tool(t *testing.T, program string, args ...string) *exec.Cmd {
	return tool(t, c.dir, program, append([]string{"--kubeconfig=" + c.dir + "/kubeconfig"}, args...)...)
}

// kubectlOn runs kubectl on objects in YAML.
func (c *cluster) kubectlOn(t *testing.T, objects string, args ...string) {
	t.Helper()
	cmd := c.tool(t, "kubectl", append(args, "-f", "-")...)
	cmd.Stdin = strings.NewReader(objects)
	mustRun(t, cmd)
}

// call makes a request as the cluster's administrator.
func (c *cluster) call(method, path, body string, out any) error {
	req := testkit.Must(http.NewRequest(method, "https://"+c.addr+path, strings.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+c.token)
	if method == http.MethodPatch {
		req.Header.Set("Content-Type", "application/merge-patch+json")
	}
	return exchange(&c.http, req, out)
}

// exchange decodes a reply's JSON into out, unless out is nil. Any status but 2xx is an error.
func exchange(client *http.Client, req *http.Request, out any) error {
	reply, err := client.Do(req)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	switch {
	case reply.StatusCode/100 != 2:
		return fmt.Errorf("%s %s: %s: %s", req.Method, req.URL.Path, reply.Status, text)
	case err != nil || out == nil:
		return err
	}
	return json.Unmarshal(text, out)
}
