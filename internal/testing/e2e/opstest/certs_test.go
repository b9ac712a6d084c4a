package opstest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func newTLSLab(t *testing.T) *lab {
	t.Parallel()
	return startLab(t, labOptions{replicas: 1, name: "test", tls: true})
}

func TestCheckConfigGivesWhatIsWrongWithACertificate(t *testing.T) {
	l := newTLSLab(t)
	l.run("certs", "ca", "--ca-dir", l.path("other-ca"))
	l.run("certs", "issue", "host", "h", "--ca-dir", l.path("other-ca"), "--out", l.path("foreign"))
	testkit.Check(t, os.WriteFile(l.path("foreign/ca.pem"), []byte(readFile(l.path("ca/ca.pem"))), 0o600))
	agent := func(dir string) []string { return l.machine("h").args(l.store, "--check-config", "--tls-dir", dir) }
	l.refused("expired at", agent(l.issue("host", "h", "--valid", "1ns"))...)
	l.refused(`it is for reader "h", and this command needs the role host`, agent(l.issue("reader", "h"))...)
	l.refused(`it is for host "neighbour", and --host is "h"`, agent(l.issue("host", "neighbour"))...)
	l.refused("not valid under ca.pem", agent(l.path("foreign"))...)
	l.run(agent(l.issue("host", "h"))...)

	store := []string{"store", "--check-config", "--dir", l.path("new"), "--listen", l.addrs[0], "--tls-dir"}
	l.refused("needs the role replica", append(store, l.issue("host", "h"))...)
	l.refused(l.ip, append(store, l.issue("replica", "store-z"))...)
	l.run(append(store, l.issue("replica", "store-z", "--addr", l.ip))...)
}

// sign makes a certificate, which signs itself if there is no parent, and returns it with its PEM.
func sign(template *x509.Certificate, valid time.Duration, parent *tls.Certificate) (cert *tls.Certificate, certPEM, keyPEM []byte) {
	key := testkit.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(valid)
	if parent == nil {
		parent = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der := testkit.Must(x509.CreateCertificate(rand.Reader, template, parent.Leaf, key.Public(), parent.PrivateKey))
	return &tls.Certificate{Leaf: testkit.Must(x509.ParseCertificate(der)), PrivateKey: key},
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(key))})
}

func TestTheExpiryMetricGivesTheFirstOfTheChain(t *testing.T) {
	const day, year = 24 * time.Hour, 365 * 24 * time.Hour
	l := newLab(t)
	for name, valid := range map[string][2]time.Duration{"root": {2 * day, year}, "intermediate": {year, 2 * day}} {
		authority := func(name string) *x509.Certificate {
			return &x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign}
		}
		root, rootPEM, _ := sign(authority("root"), valid[0], nil)
		middle, middlePEM, _ := sign(authority("intermediate"), valid[1], root)
		_, leafPEM, keyPEM := sign(&x509.Certificate{
			Subject: pkix.Name{CommonName: name, OrganizationalUnit: []string{"host"}}, DNSNames: []string{"localhost"},
		}, year, middle)
		dir := t.TempDir()
		for file, text := range map[string][]byte{link.CAFile: rootPEM, link.CertFile: append(leafPEM, middlePEM...), link.KeyFile: keyPEM} {
			testkit.Check(t, os.WriteFile(filepath.Join(dir, file), text, 0o600))
		}
		addr := fmt.Sprint("localhost:", testkit.FreePorts("127.0.0.1", 1))
		l.start(l.machine(name).args(l.store, "--tls-dir", dir, "--metrics-listen", addr)...)
		if left := time.Until(l.scrapeExpiry(addr, dir, link.Host)); left < day || left > 2*day {
			t.Errorf("the %s has two days left, and the metric gives %v", name, left)
		}
	}
}

func (l *lab) scrapeExpiry(addr, tlsDir string, server link.Role) time.Time {
	const series = "\nplimsoll_certificate_expiry_timestamp_seconds "
	network := testkit.Must(link.New(link.Options{TLSDir: tlsDir, ServerRole: server}))
	var seconds float64
	testkit.Retry(l, func() error {
		resp, err := network.Client().Get(network.URL(addr, "/metrics"))
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		_, rest, _ := strings.Cut(string(testkit.Must(io.ReadAll(resp.Body))), series)
		text, _, _ := strings.Cut(rest, "\n")
		seconds, err = strconv.ParseFloat(text, 64)
		return err
	})
	return time.Unix(int64(seconds), 0)
}

func TestP8AnExpiredCertificateIsNamedUntilItIsRenewed(t *testing.T) {
	l := newTLSLab(t)
	status := func() string {
		return l.run("status", "--store", l.store, "--tls-dir", l.path("tls-operator-operator"))
	}
	m := l.machine("h").boot(l.store, "--tls-dir", l.issue("host", "h"))
	testkit.Check(t, m.end(syscall.SIGTERM))
	m.boot(l.store, "--tls-dir", l.issue("host", "h", "--valid", "3s")) // it expires while connected
	l.await("its certificate expired at", status)

	// A new leader, which never saw the host connected, knows it too.
	testkit.Check(t, l.replicas[0].end(syscall.SIGTERM))
	l.startReplica(0, "--tls-dir", l.path("tls-replica-"+l.ip))
	m.save("reap")
	l.await("renew its certificate", status)
	if text := status(); strings.Contains(text, "adopt") {
		t.Errorf("a running host is to be adopted:\n%s", text)
	}
	l.issue("host", "h")
	l.awaitState("h", "live 3")
	_ = m.end(syscall.SIGKILL)
	l.await("host adopt", status)
}
