package join

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// rig is a CA with a running signer, and a token with the prefix "web" in the file "token".
type rig struct {
	testing.TB
	dir    string
	log    *slog.Logger // writes to the file "log"
	signer *Signer
	addr   string
	stop   func()
	token  Token
}

func newRig(t testing.TB) *rig {
	r := &rig{TB: t, dir: t.TempDir(), addr: testkit.FreeAddr(testkit.OwnIP())}
	file := testkit.Must(os.Create(r.path("log")))
	t.Cleanup(func() { _ = file.Close() })
	r.log = slog.New(slog.NewTextHandler(file, &slog.HandlerOptions{Level: slog.LevelDebug}))
	testkit.Check(t, certs.NewCA(r.path("ca"), 24*time.Hour))
	testkit.Must(certs.AddJoiningCA(r.path("ca")))
	r.renewToken()
	r.restart(time.Hour)
	return r
}

func (r *rig) path(name string) string { return filepath.Join(r.dir, name) }
func (r *rig) read(name string) string { return string(testkit.Must(os.ReadFile(r.path(name)))) }

func (r *rig) write(name, text string) {
	testkit.Check(r, os.WriteFile(r.path(name), []byte(text), 0o600))
}

func (r *rig) newToken(prefix string, valid time.Duration) Token {
	return testkit.Must(NewToken(r.path("ca"), prefix, time.Now().Add(valid)))
}

func (r *rig) renewToken() {
	r.token = r.newToken("web", time.Hour)
	r.write("token", r.token.Secret())
}

// restart gives the signer the CA's present files, and starts the signer anew.
func (r *rig) restart(valid time.Duration) {
	testkit.Check(r, certs.IssueSigner(r.path("ca"), r.path("signer"), nil))
	r.serve(valid)
}

func (r *rig) serve(valid time.Duration) {
	if r.stop != nil {
		r.stop()
	}
	signer := testkit.Must(NewSigner(r.path("signer"), r.dir, valid, r.log))
	listener := testkit.Must(net.Listen("tcp", r.addr))
	r.signer = signer
	r.stop = testkit.Background(r, func(ctx context.Context) error { return signer.Serve(ctx, listener) })
}

func (r *rig) config(dir string) Config {
	return Config{Signer: "https://" + r.addr, TokenFile: r.path("token"), Dir: r.path(dir), Log: r.log}
}

func (r *rig) join(dir string) *Member { return testkit.Must(Join(testkit.Context(r), r.config(dir))) }

func (r *rig) revokeHost(name string) {
	testkit.Check(r, certs.RevokeJoined(r.path("ca"), name, certs.JoinedSerial(name)))
}

func (r *rig) revokeToken(token Token) {
	testkit.Check(r, certs.RevokeJoined(r.path("ca"), token.ID, certs.TokenSerial(token.ID)))
}

func (r *rig) wantError(err error, words string) {
	r.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		r.Errorf("got the error %v, want one with %q", err, words)
	}
}

func newKey() crypto.Signer { return testkit.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }

func nameOf(prefix string, key crypto.Signer) string {
	return testkit.Must(certs.JoinedName(prefix, key.Public()))
}

func ask(key crypto.Signer, name string, roles ...string) []byte {
	template := &x509.CertificateRequest{Subject: pkix.Name{CommonName: name, OrganizationalUnit: roles}, DNSNames: []string{certs.SignerName}}
	return testkit.Must(x509.CreateCertificateRequest(rand.Reader, template, key))
}

// secretPart returns the part of a token that nothing may print.
func secretPart(token Token) string { return tokenEncoding.EncodeToString(token.mac)[:20] }
