package billdb

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestLibpqsOwnSettingsAreNotSentToTheServer(t *testing.T) {
	_, url := billingtest.Postgres(t)
	db := openNew(t, url+"&keepalives=1&keepalives_idle=30&keepalives_interval=5&keepalives_count=3&tcp_user_timeout=9000"+
		"&gssencmode=disable&sslcompression=0&load_balance_hosts=disable&ssl_min_protocol_version=TLSv1.3&fallback_application_name=spare")
	var name string
	testkit.Check(t, db.sql.QueryRowContext(t.Context(), "SHOW application_name").Scan(&name))
	if name != "spare" {
		t.Errorf("the application is %q", name)
	}
}

// serveHandshakes answers each request for TLS as PostgreSQL does, and then hangs up.
func serveHandshakes(t *testing.T, cert tls.Certificate) string {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = io.ReadFull(conn, make([]byte, 8))
			_, _ = conn.Write([]byte("S"))
			_ = tls.Server(conn, &tls.Config{Certificates: []tls.Certificate{cert}}).HandshakeContext(t.Context())
			_ = conn.Close()
		}
	}()
	return listener.Addr().String()
}

func TestARevokedServerIsRefused(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(7), Subject: pkix.Name{CommonName: "db"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCRLSign | x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
	}
	cert, dir := testkit.Must(x509.ParseCertificate(testkit.Must(x509.CreateCertificate(rand.Reader, template, template, public, key)))), t.TempDir()
	write := func(name, kind string, der []byte) string {
		path := filepath.Join(dir, name)
		testkit.Check(t, os.MkdirAll(filepath.Dir(path), 0o700))
		testkit.Check(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
		return path
	}
	list := func(name string, serial int64, valid time.Duration) string {
		return write(name, "X509 CRL", testkit.Must(x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
			Number: big.NewInt(1), NextUpdate: time.Now().Add(valid), RevokedCertificateEntries: []x509.RevocationListEntry{{SerialNumber: big.NewInt(serial), RevocationTime: time.Now()}},
		}, cert, key)))
	}
	addr := serveHandshakes(t, tls.Certificate{Certificate: [][]byte{cert.Raw}, PrivateKey: key})
	for _, c := range [][3]string{
		{"PGSSLCRL", list("revoked.pem", 7, time.Hour), "is revoked"},
		{"PGSSLCRLDIR", filepath.Dir(list("lists/0a1b2c3d.r0", 7, time.Hour)), "is revoked"},
		{"HOME", filepath.Dir(filepath.Dir(list("home/.postgresql/root.crl", 7, time.Hour))), "is revoked"},
		{"PGSSLCRL", list("expired.pem", 8, -time.Hour), "has expired"},
		{"PGSSLCRL", list("other.pem", 8, time.Hour), ""},
	} {
		for _, mode := range []string{"verify-full", "verify-ca"} {
			t.Run(c[0]+" "+mode, func(t *testing.T) {
				t.Setenv(c[0], c[1])
				_, err := Open(t.Context(), fmt.Sprintf("postgres://u@%s/b?sslmode=%s&sslrootcert=%s", addr, mode, write("ca.pem", "CERTIFICATE", cert.Raw)))
				if text := fmt.Sprint(err); !strings.Contains(text, c[2]) || strings.Contains(text, "failed to verify") != (c[2] != "") {
					t.Error(err)
				}
			})
		}
	}
}
