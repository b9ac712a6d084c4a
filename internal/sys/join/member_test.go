package join

import (
	"context"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// check returns why a peer would refuse the certificate in a member's directory.
func (m *Member) check() error {
	return testkit.Must(link.New(link.Options{TLSDir: m.cfg.Dir})).CheckCertificate(link.Use{Roles: []link.Role{link.Host}, Host: m.name, Serves: true})
}

func TestAHostKeepsItsNameWhereverJoiningWasCutShort(t *testing.T) {
	r := newRig(t)
	name := r.join("h").name
	written := []string{link.CAFile, link.HostCAFile, link.CertFile}
	for cut := range written {
		for _, file := range written[cut:] {
			testkit.Check(t, os.Remove(r.path("h/"+file)))
		}
		r.restart(time.Hour)
		m := r.join("h")
		if testkit.Check(t, m.check()); m.name != name || !strings.HasPrefix(name, "web-") {
			t.Errorf("the host was %s, and is now %s", name, m.name)
		}
	}
}

func TestAnExpiredCertificateIsRenewedWithNoToken(t *testing.T) {
	r := newRig(t)
	r.serve(time.Nanosecond)
	name := r.join("h").name
	r.stop()
	testkit.Check(t, os.Remove(r.path("token")))
	m := r.join("h")
	r.wantError(m.check(), "expired at")
	r.serve(time.Hour)
	testkit.Check(t, m.obtain(t.Context()))
	if testkit.Check(t, m.check()); m.name != name {
		t.Errorf("the host was %s, and is now %s", name, m.name)
	}
}

func TestASignerWithAWrongClockReplacesNoWorkingCertificate(t *testing.T) {
	r := newRig(t)
	m := r.join("h")
	r.serve(time.Nanosecond)
	r.wantError(m.obtain(t.Context()), "clock")
	testkit.Check(t, m.check())
}

func TestJoiningWaitsForTheSignerAndRenewalOutlastsIt(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t)
	r.stop()
	joined := make(chan *Member)
	go func() { joined <- r.join("h") }()
	testkit.Eventually(t, "a failed try", func() bool { return strings.Contains(r.read("log"), "cannot join yet") })
	r.serve(3 * time.Second)
	m := <-joined
	testkit.Background(t, func(ctx context.Context) error { m.Renew(ctx); return nil })
	r.stop()
	testkit.Eventually(t, "the expiry", func() bool { return m.FailingFor() > 0 && m.check() != nil })
	r.serve(time.Hour)
	testkit.Eventually(t, "the renewal", func() bool { return m.FailingFor() == 0 && m.check() == nil })
}

func TestAHostSendsItsTokenToNoOtherSigner(t *testing.T) {
	r, other := newRig(t), newRig(t)
	cfg := r.config("h")
	cfg.Signer = other.addr
	_, err := Join(t.Context(), cfg)
	r.wantError(err, "not a signer of the joining CA")
	if log := other.read("log"); strings.Contains(log, "refusing") {
		t.Errorf("the other signer got a request: %s", log)
	}
}

func TestASignerCannotMakeAHostTrustACAOrDistrustAReplica(t *testing.T) {
	r, other := newRig(t), newRig(t)
	old := r.join("old")
	r.write("signer/ca.pem", other.read("ca/ca.pem")+r.read("ca/ca.pem"))
	forger := testkit.Must(link.LoadPairFrom(r.path("ca"), link.HostCAFile, certs.HostCAKeyFile))
	posing := testkit.Must(certs.Read(r.path("ca/ca.pem")))
	posing.SubjectKeyId = forger.Leaf.SubjectKeyId
	forged := testkit.Must(x509.CreateRevocationList(rand.Reader, &x509.RevocationList{Number: big.NewInt(1)}, posing, forger.PrivateKey.(crypto.Signer)))
	r.write("signer/crl.pem", string(pem.EncodeToMemory(&pem.Block{Type: link.RevocationBlock, Bytes: forged})))
	r.serve(time.Hour)
	r.join("new")
	testkit.Check(t, old.obtain(t.Context()))
	for _, dir := range []string{"old", "new"} {
		if r.read(dir+"/ca.pem") != r.read("ca/ca.pem") || len(testkit.Must(link.ReadRevocations(r.path(dir)))) > 0 {
			t.Errorf("the %s host took a CA or a list from the signer", dir)
		}
	}
	r.write("signer/ca.pem", other.read("ca/ca.pem"))
	r.serve(time.Hour)
	r.wantError(old.obtain(t.Context()), "give the host a new token")
}

func TestANewTokenCarriesHostsOverToNewCAs(t *testing.T) {
	r := newRig(t)
	m, thief := r.join("h"), r.join("thief")
	r.revokeHost(thief.name)
	testkit.Check(t, os.Rename(r.path("ca"), r.path("old")))
	testkit.Check(t, certs.NewCA(r.path("ca"), time.Hour))
	testkit.Must(certs.AddJoiningCA(r.path("ca")))
	testkit.Check(t, os.Rename(r.path("old"), r.path("ca/previous")))
	r.restart(time.Hour)
	r.wantError(m.obtain(t.Context()), "not a signer of the joining CA")

	r.renewToken()
	testkit.Check(t, m.obtain(t.Context()))
	testkit.Check(t, m.check())
	for _, file := range []string{link.CAFile, link.HostCAFile} {
		if r.read("h/"+file) != r.read("ca/"+file) {
			t.Errorf("the host lacks the new %s", file)
		}
	}
	r.wantError(thief.obtain(t.Context()), "is revoked")
}

func TestJoiningReplacesNoCertificateThatAnOperatorIssued(t *testing.T) {
	r := newRig(t)
	testkit.Check(t, certs.Issue(r.path("ca"), r.path("h"), certs.Request{Role: link.Host, Name: "web-1", Valid: time.Hour}))
	_, err := Join(t.Context(), r.config("h"))
	r.wantError(err, "needs --host")
}

func TestAHostWithDamagedFilesSaysHowToKeepItsName(t *testing.T) {
	r := newRig(t)
	name := r.join("h").name
	r.write("h/ca.pem", "")
	_, err := Join(t.Context(), r.config("h"))
	r.wantError(err, "remove cert.pem")
	r.write("h/cert.pem", "")
	if m := r.join("h"); m.name != name || m.check() != nil {
		t.Errorf("%s came back as %s, with %v", name, m.name, m.check())
	}
	testkit.Check(t, os.Remove(r.path("h/key.pem")))
	_, err = Join(t.Context(), r.config("h"))
	r.wantError(err, "lacks the key of host \""+name)
}

func TestBug2094ARenewalThatCannotBeWrittenIsUsedAllTheSame(t *testing.T) {
	r := newRig(t)
	r.serve(time.Nanosecond)
	m := r.join("h")
	running := testkit.Must(link.New(link.Options{TLSDir: r.path("h")}))
	testkit.Check(t, os.MkdirAll(r.path("h/ca.pem.tmp/in the way"), 0o700))
	r.serve(time.Hour)
	expired := r.read("h/cert.pem")
	testkit.Check(t, m.obtain(t.Context()))
	testkit.Retry(t, func() error { return running.CheckCertificate(link.Use{}) })

	testkit.Check(t, os.RemoveAll(r.path("h/ca.pem.tmp")))
	if testkit.Check(t, m.obtain(t.Context())); r.read("h/cert.pem") == expired {
		t.Error("the next renewal has not been saved")
	}
}

// To a host whose wall clock is two days slow, a renewal looks as if it were signed two days ahead.
func TestBug2095ARenewalThatIsNotYetValidIsTakenOnceThereIsReasonToDoubtTheClock(t *testing.T) {
	const slow = 48 * time.Hour
	r := newRig(t)
	testkit.Check(t, certs.Issue(r.path("ca"), r.path("replica"), certs.Request{Role: link.Replica, Name: "127.0.0.1", Valid: time.Hour}))
	testkit.Check(t, os.Remove(r.path("replica/host-ca.pem"))) // so that it turns the host away
	replica := testkit.Must(link.New(link.Options{TLSDir: r.path("replica")}))
	listener := testkit.Must(replica.Listen("127.0.0.1:0"))
	testkit.Background(t, func(ctx context.Context) error { return replica.Serve(ctx, listener, http.NotFoundHandler()) })

	for name, doubt := range map[string]func(*link.Net){
		"kept": func(n *link.Net) { n.NoteTime(event.TimeOf(time.Now().Add(slow))) },
		"refused": func(n *link.Net) {
			_ = n.Call(t.Context(), listener.Addr().String(), http.MethodGet, "/", nil, nil) // it fails
		},
	} {
		m := r.join(name)
		next := *m.cert
		next.NotBefore, next.NotAfter = next.NotBefore.Add(slow), next.NotAfter.Add(slow)
		r.wantError(m.checkSuccessor(&next), "clock")
		testkit.Retry(t, func() error {
			doubt(testkit.Must(link.New(link.Options{TLSDir: r.path(name)})))
			return m.checkSuccessor(&next)
		})
	}
}

func TestBug2404AJoinedHostStartsWithADamagedRevocationList(t *testing.T) {
	r := newRig(t)
	r.join("h")
	r.write("h/crl.pem", "-----BEGIN X509 CRL-----")
	testkit.Check(t, r.join("h").check())
}
