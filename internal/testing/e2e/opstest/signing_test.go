package opstest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (l *lab) copyInto(dir string, files ...string) {
	for _, file := range files {
		temp := filepath.Join(dir, "incoming")
		testkit.Check(l, os.WriteFile(temp, testkit.Must(os.ReadFile(file)), 0o600))
		testkit.Check(l, os.Rename(temp, filepath.Join(dir, filepath.Base(file))))
	}
}

func (l *lab) away() string {
	return "<" + strings.Join(l.hostNames("--away", "--tls-dir", l.path("tls-operator-operator")), " ") + ">"
}

// enrolByRequest has a host make a key and the CA sign it, and returns the host's directory.
func (l *lab) enrolByRequest(name, dir string) string {
	dir, signed := l.path(dir), l.TempDir()
	l.run("certs", "request", "host", name, "--out", dir)
	l.run("certs", "issue", "host", name, "--request", filepath.Join(dir, "request.pem"), "--ca-dir", l.caDir, "--out", signed)
	if readFile(filepath.Join(signed, "key.pem")) != "" {
		l.Error("signing a request made a key")
	}
	l.copyInto(dir, testkit.Must(filepath.Glob(signed+"/*"))...)
	return dir
}

func TestARequestGetsOnlyWhatItsSignerGives(t *testing.T) {
	l := newTLSLab(t)
	sign := []string{"certs", "issue", "host", "h", "--ca-dir", l.caDir, "--out", l.path("signed"), "--request"}
	for words, asked := range map[string][]string{
		"OU=operator":           {"operator", "h"},
		"CN=neighbour":          {"host", "neighbour"},
		`the address "store-a"`: {"host", "h", "--addr", "store-a"},
		"the address 127.0.0.9": {"host", "h", "--addr", "127.0.0.9"},
	} {
		l.run(append([]string{"certs", "request", "--out", l.path("h")}, asked...)...)
		l.refused(words, append(sign, l.path("h/request.pem"))...)
	}
	l.refused(`holds a "PRIVATE KEY"`, append(sign, l.path("h/key.pem"))...)
	if readFile(l.path("signed/cert.pem")) != "" {
		t.Error("a request that was refused has a certificate")
	}
}

func TestARevokedHostIsCutOffAndItsNeighbourIsNot(t *testing.T) {
	l := newTLSLab(t)
	l.machine("neighbour").boot(l.store, "--tls-dir", l.enrolByRequest("neighbour", "neighbour-tls"))
	stolen := l.enrolByRequest("h", "stolen")
	m := l.machine("h").boot(l.store, "--tls-dir", stolen)
	l.awaitState("h", "live 1")
	key := readFile(stolen + "/key.pem")
	if l.enrolByRequest("h", "stolen"); readFile(stolen+"/key.pem") != key {
		t.Error("renewing replaced the key")
	}

	l.refused("no record", "certs", "revoke", "host", "nobody", "--ca-dir", l.caDir)
	l.refused(`is for host "h"`, "certs", "revoke", "host", "neighbour", "--ca-dir", l.caDir, "--cert", stolen+"/cert.pem")
	if text := l.run("certs", "revoke", "host", "h", "--ca-dir", l.caDir); strings.Count(text, "Revoked") != 2 {
		t.Errorf("of its first certificate and its renewal, it says:\n%s", text)
	}
	l.issue("reader", "other")
	l.run("certs", "revoke", "reader", "other", "--ca-dir", l.caDir) // which must keep the earlier ones
	l.copyInto(l.path("tls-replica-"+l.ip), l.caDir+"/crl.pem")
	l.await("<h/1>", l.away)
	l.refused("bad certificate", "status", "--store", l.store, "--tls-dir", stolen)
	m.save("reap")
	testkit.Check(t, m.end(syscall.SIGTERM))
	if state := l.state("h"); state != "live 1" {
		t.Errorf("with a revoked certificate, h has reached %s", state)
	}

	m.boot(l.store, "--tls-dir", l.enrolByRequest("h", "new"))
	l.awaitState("h", "live 3")
	l.await("<>", l.away)
}

func TestAClientRefusesARevokedReplica(t *testing.T) {
	l := newTLSLab(t)
	l.run("certs", "revoke", "replica", l.ip, "--ca-dir", l.caDir)
	l.refused("is revoked in crl.pem", "status", "--store", l.store, "--tls-dir", l.issue("operator", "second"))
}

// The commands are those of docs/operating/certificates.md.
func TestAnotherAuthoritysCertificatesAndRevocationsWork(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		testkit.Lacks(t, "openssl")
	}
	l := newTLSLab(t)
	company := l.path("company")
	testkit.Check(t, os.Mkdir(company, 0o700))
	shell := func(script string) {
		cmd := exec.CommandContext(l.ctx, "sh", "-ec", script)
		cmd.Dir = company
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	_, example, _ := strings.Cut(readFile("../../../../docs/operating/certificates.md"), "With OpenSSL:\n\n```sh\n")
	example, _, _ = strings.Cut(example, "```")
	shell(`openssl req -x509 -newkey rsa:2048 -nodes -keyout company-key.pem -out company.pem -subj /CN=Company -days 2
		printf '[ca]\ndefault_ca=c\n[c]\ndatabase=index\ndefault_md=sha256\ndefault_crl_days=1\ncrlnumber=number\n' >ca.cnf
		touch index; echo 01 >number
		` + example + "cat ../ca/ca.pem company.pem >ca.pem")
	replica := l.path("tls-replica-" + l.ip)
	l.copyInto(replica, company+"/ca.pem")
	l.machine("host-0001").boot(l.store, "--tls-dir", company)
	l.awaitState("host-0001", "live 1")

	shell(`openssl ca -config ca.cnf -cert company.pem -keyfile company-key.pem -revoke cert.pem
		openssl ca -config ca.cnf -cert company.pem -keyfile company-key.pem -gencrl -out crl.pem`)
	l.copyInto(replica, company+"/crl.pem")
	l.await("<host-0001/1>", l.away)
}
