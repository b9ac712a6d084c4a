package join

import (
	"context"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// forge fills a TLS directory as the thief of a signer's key could, directly or through a CA of the thief's own.
func (r *rig) forge(dir string, role link.Role, throughCA bool) {
	r.join(dir)
	parent := testkit.Must(link.LoadPairFrom(r.path("signer"), link.HostCAFile, certs.HostCAKeyFile))
	var chain string
	sign := func(template *x509.Certificate) {
		key := newKey()
		template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
		der := testkit.Must(x509.CreateCertificate(rand.Reader, template, parent.Leaf, key.Public(), parent.PrivateKey))
		chain = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})) + chain
		parent = tls.Certificate{Leaf: testkit.Must(x509.ParseCertificate(der)), PrivateKey: key}
	}
	if throughCA {
		sign(&x509.Certificate{Subject: pkix.Name{CommonName: "thief"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign})
	}
	sign(&x509.Certificate{Subject: pkix.Name{CommonName: "x", OrganizationalUnit: []string{string(role)}}, DNSNames: []string{"localhost"}})
	r.write(dir+"/cert.pem", chain)
	r.write(dir+"/key.pem", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(parent.PrivateKey))})))
}

// useUnconstrainedCA replaces the joining CA's certificate with one that has only the fields that the manual requires.
func (r *rig) useUnconstrainedCA() {
	key := testkit.Must(link.LoadPairFrom(r.path("ca"), link.HostCAFile, certs.HostCAKeyFile)).PrivateKey.(crypto.Signer)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: link.JoiningCAName + "x"}, IsCA: true, BasicConstraintsValid: true,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, NotAfter: time.Now().Add(time.Hour),
	}
	der := testkit.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	r.write("ca/host-ca.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})))
	r.renewToken()
	r.restart(time.Hour)
}

// connect makes one call between the holders of two TLS directories. A skew sets their kept time apart from the wall
// clock, which makes a link.Net verify chains by itself.
func (r *rig) connect(clientDir, serverDir string, serverRole link.Role, skew time.Duration) error {
	server := testkit.Must(link.New(link.Options{TLSDir: r.path(serverDir)}))
	client := testkit.Must(link.New(link.Options{TLSDir: r.path(clientDir), ServerRole: serverRole}))
	server.NoteTime(event.TimeOf(time.Now().Add(skew)))
	client.NoteTime(event.TimeOf(time.Now().Add(skew)))
	listener := testkit.Must(server.Listen("127.0.0.1:0"))
	defer testkit.Background(r, func(ctx context.Context) error {
		return server.Serve(ctx, listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { httpapi.Reply(w, true) }))
	})()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	return client.Call(r.Context(), "localhost:"+port, http.MethodGet, "/", nil, new(bool))
}

func TestPeersAcceptOnlyHostsFromAJoiningCA(t *testing.T) {
	testkit.Slow(t)
	for _, setUp := range []string{"as usual", "in ca.pem", "from another tool"} {
		r := newRig(t)
		if setUp == "from another tool" {
			r.useUnconstrainedCA()
		}
		testkit.Check(t, certs.Issue(r.path("ca"), r.path("peer"), certs.Request{Role: link.Replica, Name: "localhost", Valid: time.Hour}))
		if setUp == "in ca.pem" {
			r.write("peer/ca.pem", r.read("peer/ca.pem")+r.read("peer/host-ca.pem"))
			testkit.Check(t, os.Remove(r.path("peer/host-ca.pem")))
		}
		for _, role := range link.Roles {
			for _, throughCA := range []bool{false, true} {
				testkit.Check(t, os.RemoveAll(r.path("forged")))
				r.forge("forged", role, throughCA)
				for _, skew := range []time.Duration{0, 10 * time.Minute} {
					asClient := r.connect("forged", "peer", link.Replica, skew)
					asServer := r.connect("peer", "forged", role, skew)
					if want := role == link.Host && !throughCA; (asClient == nil) != want || (asServer == nil) != want {
						t.Errorf("a %s (through a CA: %v; joining CA %s; skew %v) got %v as a client, and %v as a server", role, throughCA, setUp, skew, asClient, asServer)
					}
				}
			}
		}
	}
}

func TestPeersRefuseARevokedHostWhicheverJoiningCASignedIt(t *testing.T) {
	r := newRig(t)
	r.join("honest")
	r.revokeHost(r.join("before").name)
	after := r.join("after")
	testkit.Check(t, after.obtain(t.Context()))
	testkit.Check(t, os.Remove(r.path("ca/host-ca-key.pem")))
	testkit.Must(certs.AddJoiningCA(r.path("ca")))
	r.revokeHost(after.name)
	testkit.Check(t, certs.Issue(r.path("ca"), r.path("peer"), certs.Request{Role: link.Replica, Name: "localhost", Valid: time.Hour}))
	for dir, want := range map[string]bool{"honest": true, "before": false, "after": false} {
		if err := r.connect(dir, "peer", link.Replica, 0); (err == nil) != want {
			t.Errorf("the host %q got %v", dir, err)
		}
	}
}

func TestTheFileOfJoiningCAsCannotBringInAnotherCA(t *testing.T) {
	r := newRig(t)
	r.join("h")
	r.write("h/host-ca.pem", r.read("h/host-ca.pem")+newRig(t).read("ca/ca.pem"))
	_, err := link.New(link.Options{TLSDir: r.path("h")})
	r.wantError(err, "must hold joining CAs")
}
