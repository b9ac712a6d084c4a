package jointest

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAHostThatWasOffPastItsCertificateKeepsItsNameAndLosesNothing(t *testing.T) {
	t.Parallel()
	l := newLab(t, "4s")
	m := l.boot("h")
	m.save(1)
	l.signer.Kill()
	for _, replica := range l.Replicas {
		replica.Stop()
	}
	m.save(10)
	m.Kill()
	before := m.certificate()
	testkit.Check(t, os.Remove(l.Path("token")))
	for _, replica := range l.Replicas {
		replica.Start(l.New)
	}
	time.Sleep(time.Until(before.NotAfter.Add(time.Second)))

	m.Start(l.New)
	m.save(100) // with no signer, no token and no valid certificate
	testkit.Eventually(t, "the stall's cause", func() bool {
		status, _ := l.Try(l.New, l.AsOperator("status")...) // it may fail for the stall
		return strings.Contains(status, "start the signer")
	})
	l.signer.Start(l.New)
	if billed := l.bills(time.Now())["acme"].N; billed != 111 {
		t.Errorf("%d of 111 were billed", billed)
	}
	if after := m.certificate(); after.Subject.CommonName != before.Subject.CommonName {
		t.Errorf("%s came back as %s", before.Subject, after.Subject)
	}
}

func TestADaemonThatEmbedsTheJournalJoinsAndRenews(t *testing.T) {
	t.Parallel()
	l := newLab(t, "4s")
	ctx := testkit.Context(t)
	options := host.Options{Dir: l.Path("h"), WitnessDir: l.Path("witness"), AllowVolatile: true, Cell: "test", Replicas: l.Addrs}
	defer testkit.Must(host.Join(ctx, &options, "https://"+l.signerAddr, l.Path("token"))).Close()
	journal := testkit.Must(host.Open(options))
	defer journal.Close()
	testkit.Check(t, journal.WaitEnrolled(ctx))
	time.Sleep(6 * time.Second) // past the first certificate
	testkit.Must(journal.Append(ctx, []event.Event{{Type: event.Reap, Tenant: "acme", Sandbox: "sb"}}))
	testkit.Check(t, journal.Retire(ctx))
}

func TestRevokingATokenStopsNewHostsAndRevokingAHostCutsItOff(t *testing.T) {
	t.Parallel()
	l := newLab(t, "1h")
	honest, stolen := l.boot("honest", "--log-level=debug"), l.boot("stolen", "--log-level=debug")
	honest.save(1)
	stolen.save(10)
	name := stolen.certificate().Subject.CommonName
	if _, err := l.Try(l.New, "certs", "revoke", "host", "web-"+strings.Repeat("a", 22), "--ca-dir", l.Path("ca")); err == nil {
		t.Error("a mistyped name was revoked")
	}
	l.certs("revoke-token", "--file", l.Path("token"))
	l.certs("revoke", "host", name)
	l.write(l.Path("signer/crl.pem"), l.read(l.Path("ca/crl.pem")))
	l.write(l.replicaFile(link.RevokedFile), l.read(l.Path("ca/crl.pem")))
	time.Sleep(2 * time.Second) // within which a process takes up a list
	stolen.awaitConnected(false)
	stolen.Restart(l.New)
	stolen.Await(name + `\" is revoked`)
	late := l.boot("late", "--log-level=debug")
	late.Await("is revoked: make another")
	honest.Restart(l.New)
	honest.awaitConnected(true)

	token := strings.TrimSpace(l.read(l.Path("token")))
	if logs := l.signer.Output() + honest.Output() + stolen.Output() + late.Output(); strings.Contains(logs, token[len(token)-20:]) || strings.Contains(logs, "PRIVATE KEY") {
		t.Errorf("a log has a secret:\n%s", logs)
	}
}

func (m *machine) awaitConnected(want bool) {
	m.lab.Helper()
	testkit.Eventually(m.lab, fmt.Sprint("connected to be ", want), func() bool {
		status, err := m.agent.Status(m.lab.Ctx)
		return err == nil && status.Connected == want
	})
}

// awaitMetric scrapes with the TLS settings that the manual gives to Prometheus, until a line matches a pattern.
func (l *lab) awaitMetric(addr, caFile, serverName, pattern string) {
	l.Helper()
	dir := l.Issue("reader", "prometheus")
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: serverName, Certificates: []tls.Certificate{testkit.Must(link.LoadPair(dir))}}
	config.RootCAs.AppendCertsFromPEM([]byte(l.read(dir + "/" + caFile)))
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	testkit.Retry(l, func() error {
		resp, err := client.Get("https://" + addr + "/metrics")
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		if !regexp.MustCompile("\n" + pattern).MatchString(readAll(resp.Body)) {
			err = fmt.Errorf("no series matches %s", pattern)
		}
		return err
	})
}

func TestPrometheusCanScrapeWhatTheJoiningAlertsNeed(t *testing.T) {
	t.Parallel()
	l := newLab(t, "20s")
	for _, path := range []string{"packaging/monitoring/alerts.yml", "docs/operating/monitoring.md"} {
		names := regexp.MustCompile(`plimsoll_signer_\w+`).FindAllString(l.read("../../../../"+path), -1)
		if len(names) == 0 {
			t.Errorf("%s names no metric of the signer", path)
		}
		for _, name := range names {
			l.awaitMetric(l.signerMetrics, link.CAFile, "", name)
		}
	}
	addr := testkit.FreeAddr(testkit.OwnIP())
	l.boot("h", "--metrics-listen", addr)
	l.awaitMetric(l.signerMetrics, link.CAFile, "", `plimsoll_signer_requests_total{outcome="renewed"} [1-9]`)
	l.awaitMetric(addr, link.HostCAFile, "host.plimsoll.invalid", "plimsoll_certificate_renewal_failing_seconds 0\n")
	l.signer.Kill()
	l.awaitMetric(addr, link.HostCAFile, "host.plimsoll.invalid", `plimsoll_certificate_renewal_failing_seconds \d+\.`)
}
