package link_test

import (
	"context"
	"crypto/x509"
	"crypto/x509/pkix"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/stamps"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestASecretOfCertManagerIsFollowedThroughAKubeletsSwap(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	secret := t.TempDir()
	// renew replaces even the CA, so the client that it returns gets through only once all three files are reread.
	renew := func() *link.Net {
		ca, issued := t.TempDir(), t.TempDir()
		testkit.Check(t, certs.NewCA(ca, time.Hour))
		testkit.Check(t, certs.Issue(ca, issued, certs.Request{Role: link.Replica, Name: "127.0.0.1", Valid: time.Hour}))
		read := func(name string) []byte { return testkit.Must(os.ReadFile(filepath.Join(issued, name))) }
		testkit.ProjectFiles(secret, map[string][]byte{"ca.crt": read("ca.pem"), "tls.crt": read("cert.pem"), "tls.key": read("key.pem")}, 0o400, -1)
		return testkit.Must(link.New(link.Options{TLSDir: issued}))
	}
	client := renew()
	server := testkit.Must(link.New(link.Options{TLSDir: secret}))
	testkit.Check(t, server.CheckCertificate(link.Use{Serves: true}))
	listener := testkit.Must(server.Listen("127.0.0.1:0"))
	testkit.Background(t, func(ctx context.Context) error {
		return server.Serve(ctx, listener, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	})
	call := func() error { return client.Call(t.Context(), listener.Addr().String(), http.MethodGet, "/", nil, nil) }
	testkit.Check(t, call())

	time.Sleep(stamps.Settle + 2*time.Second) // from now on the files are read only if their metadata changes
	client = renew()
	began := time.Now()
	testkit.Retry(t, call)
	if took := time.Since(began); took > stamps.Longest/2 {
		t.Errorf("the swap was noticed only after %v", took)
	}
}

func TestBug2402AHostWithNoNameHasNoRole(t *testing.T) {
	cert := &x509.Certificate{Subject: pkix.Name{OrganizationalUnit: []string{"host"}}}
	if peer := link.PeerOfCertificate(cert); peer.Is(link.Roles...) {
		t.Errorf("it is %v, and could read every host's events", peer)
	}
}
