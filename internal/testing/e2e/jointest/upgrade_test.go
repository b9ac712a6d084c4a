package jointest

import (
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/upgradetest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// forgeOperator signs an operator's certificate with the signer's key.
func (l *lab) forgeOperator() *link.Net {
	dir := l.Issue("operator", "thief")
	ca := testkit.Must(link.LoadPairFrom(l.Path("signer"), link.HostCAFile, certs.HostCAKeyFile))
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "thief", OrganizationalUnit: []string{"operator"}}, NotAfter: time.Now().Add(time.Hour)}
	der := testkit.Must(x509.CreateCertificate(rand.Reader, template, ca.Leaf, testkit.Must(link.LoadPair(dir)).Leaf.PublicKey, ca.PrivateKey))
	l.write(dir+"/"+link.CertFile, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))+l.read(l.Path("ca/host-ca.pem")))
	return testkit.Must(link.New(link.Options{TLSDir: dir}))
}

func TestTheJoiningCAMakesNoOperatorAtAnyStepOfAnUpgrade(t *testing.T) {
	t.Parallel()
	releases := upgradetest.Build(t)
	l := addSigner(upgradetest.Found(t, releases, releases.Old), "1h")
	thief := l.forgeOperator()
	wantRefused := func(binary, when string) {
		t.Helper()
		l.RestartReplica(0, binary) // which also shows that a real operator is admitted
		testkit.Eventually(t, "a refusal "+when, func() bool {
			err := thief.Call(l.Ctx, l.Addrs[0], http.MethodGet, "/v1/status", nil, new(cell.Status))
			if err == nil {
				t.Fatalf("the forged operator was admitted %s", when)
			}
			return cell.CodeOf(err) == cell.Forbidden
		})
	}
	fleetCA, joiningCA := l.read(l.Path("ca/ca.pem")), l.read(l.Path("ca/host-ca.pem"))
	l.write(l.replicaFile(link.CAFile), fleetCA+joiningCA)
	wantRefused(l.Old, "by 0.6.0, with the joining CA in ca.pem")
	l.write(l.replicaFile(link.HostCAFile), joiningCA)
	wantRefused(l.Old, "by 0.6.0, with the joining CA in both files")
	m := l.boot("h")
	m.Await("this host has joined")
	testkit.Check(t, os.Remove(l.Path("token")))
	wantRefused(l.New, "with the joining CA in both files")
	l.write(l.replicaFile(link.CAFile), fleetCA)
	wantRefused(l.New, "with the joining CA in host-ca.pem")
	m.save(1)
	m.awaitConnected(true)
}
