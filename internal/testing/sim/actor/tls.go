package actor

import (
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// CertificatesValid outlasts any run.
const CertificatesValid = 90 * 24 * time.Hour

// Credentials says where a run's certificates come from and go. With no CADir it has no TLS.
type Credentials struct{ CADir, Dir string }

// Options returns how the named process connects, with a certificate that Issue made earlier.
func (c Credentials) Options(name string) link.Options {
	if c.CADir == "" {
		return link.Options{Insecure: true}
	}
	return link.Options{TLSDir: filepath.Join(c.Dir, name)}
}

// StandbySuffix ends the name of a standby's process. Its certificate has the name of its biller, under which both register.
const StandbySuffix = "-standby"

// Issue makes the certificate that Options uses. addrs are where a replica is reached.
func (c Credentials) Issue(role link.Role, name string, addrs ...string) error {
	if c.CADir == "" {
		return nil
	}
	return certs.Issue(c.CADir, c.Options(name).TLSDir, certs.Request{Role: role, Name: strings.TrimSuffix(name, StandbySuffix), Addrs: addrs, Valid: CertificatesValid})
}

// CopyTo returns credentials of the same CA that keep everything under dir. A CA syncs a record of
// each certificate that it issues, so for thousands of hosts it matters which disk the CA is on.
func (c Credentials) CopyTo(dir string) (Credentials, error) {
	if c.CADir == "" {
		return c, nil
	}
	copied := Credentials{CADir: filepath.Join(dir, "ca"), Dir: filepath.Join(dir, "issued")}
	if err := os.MkdirAll(copied.CADir, 0o700); err != nil {
		return copied, err
	}
	for _, name := range []string{link.CAFile, certs.CAKeyFile} {
		text, err := os.ReadFile(filepath.Join(c.CADir, name))
		if err != nil {
			return copied, err
		}
		if err := os.WriteFile(filepath.Join(copied.CADir, name), text, 0o600); err != nil {
			return copied, err
		}
	}
	return copied, nil
}
