// Package jointest runs signers, replicas, a biller and agents that have only a join token, each as a real process.
package jointest

import (
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/upgradetest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// lab is a cell with a signer, and a token with the prefix "web" in the file "token".
type lab struct {
	*upgradetest.Lab
	signer                    *upgradetest.Service
	signerAddr, signerMetrics string
}

// newLab runs only this checkout's programs. Certificates last for valid.
func newLab(t *testing.T, valid string) *lab {
	binary := testkit.Binary(t)
	l := addSigner(upgradetest.Found(t, upgradetest.Releases{Old: binary, New: binary}, binary, binary, binary), valid)
	l.StartBiller(binary, "billing", "bills.db")
	return l
}

func addSigner(cell *upgradetest.Lab, valid string) *lab {
	ip := testkit.OwnIP()
	l := &lab{Lab: cell, signerAddr: testkit.FreeAddr(ip), signerMetrics: testkit.FreeAddr(ip)}
	l.certs("signer", "--out", l.Path("signer"), "--addr", ip)
	l.write(l.Path("token"), l.certs("token", "--prefix", "web", "--valid", "1h"))
	l.signer = l.Start(l.New, "certs", "serve", "--tls-dir", l.Path("signer"), "--listen", l.signerAddr, "--valid", valid, "--metrics-listen", l.signerMetrics)
	return l
}

func (l *lab) certs(command string, args ...string) string {
	return l.Run(l.New, append([]string{"certs", command, "--ca-dir", l.Path("ca")}, args...)...)
}

func (l *lab) read(path string) string { return string(testkit.Must(os.ReadFile(path))) }
func (l *lab) write(path, text string) { testkit.Check(l, os.WriteFile(path, []byte(text), 0o600)) }

// replicaFile is the path of a file in the TLS directory that the replicas share.
func (l *lab) replicaFile(name string) string {
	return filepath.Join(testkit.Must(filepath.Glob(l.Path("tls-replica-*")))[0], name)
}

// machine is a host whose agent joins.
type machine struct {
	*upgradetest.Service
	lab   *lab
	dir   string
	agent *agent.Client
}

func (l *lab) boot(dir string, flags ...string) *machine {
	dir = l.Path(dir)
	args := []string{"agent", "--dir", dir, "--witness-dir", dir + ".witness", "--store", strings.Join(l.Addrs, ","), "--join", "https://" + l.signerAddr, "--join-token-file", l.Path("token")}
	return &machine{l.Start(l.New, append(args, flags...)...), l, dir, agent.NewClient(l.Net, filepath.Join(dir, agent.SocketName))}
}

// certificate returns the host's present certificate. The host must have joined.
func (m *machine) certificate() *x509.Certificate {
	return testkit.Must(certs.Read(filepath.Join(m.dir, "tls", link.CertFile)))
}

// save appends an event with the meter "n". Each event needs another amount.
func (m *machine) save(amount int) {
	m.lab.Helper()
	testkit.Retry(m.lab, func() error {
		_, err := m.agent.Append(m.lab.Ctx, fmt.Appendf(nil, `{"id":"%d","type":"reap","tenant":"acme","sandbox":"sb","values":{"n":%[1]d}}`, amount), 0)
		return err
	})
}

// usage is the sum of a tenant's rows.
type usage struct{ RunningUS, VCPUMilliUS, N int64 }

// bills waits until the windows up to a time have closed, and returns each tenant's usage in them.
func (l *lab) bills(through time.Time) map[string]usage {
	var rows string
	to := through.Truncate(time.Second).Add(time.Second).UTC().Format(time.RFC3339)
	testkit.Retry(l, func() (err error) {
		rows, err = l.Try(l.New, "bills", "--json", "--db", l.Path("bills.db"), "--to", to)
		return err
	})
	sums := map[string]usage{}
	for line := range strings.Lines(rows) {
		var row struct {
			Tenant      string
			RunningUS   int64 `json:"running_us"`
			VCPUMilliUS int64 `json:"vcpu_milli_us"`
			Values      map[string]int64
		}
		testkit.Check(l, json.Unmarshal([]byte(line), &row))
		sum := sums[row.Tenant]
		sums[row.Tenant] = usage{sum.RunningUS + row.RunningUS, sum.VCPUMilliUS + row.VCPUMilliUS, sum.N + row.Values["n"]}
	}
	return sums
}

func readAll(body io.Reader) string {
	text, _ := io.ReadAll(body) // a part shows in the failure
	return string(text)
}
