// Package certs makes a CA and the certificates that give processes their roles.
package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// CAKeyFile is the CA's private key, which stays in the CA's directory.
const CAKeyFile = "ca-key.pem"

// backdate lets a machine whose clock is behind accept a new certificate.
const backdate = 24 * time.Hour

// NewCA makes a CA in dir. It refuses to replace one.
func NewCA(dir string, valid time.Duration) error {
	if _, err := os.Stat(filepath.Join(dir, CAKeyFile)); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s already holds a CA; replacing it would void every certificate", dir)
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Plimsoll CA " + rand.Text()[:8]},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	return create(template, valid, nil, dir, link.CAFile, CAKeyFile)
}

// Request describes a certificate.
type Request struct {
	Role  link.Role
	Name  string   // for a host, its --host
	Addrs []string // other names and IP addresses that clients reach it by
	Valid time.Duration
}

// Check refuses a role or a name that no certificate can have.
func (req Request) Check() error {
	if !slices.Contains(link.Roles, req.Role) {
		return fmt.Errorf("the role %q is not one of %v", req.Role, link.Roles)
	}
	if err := event.CheckHost(req.Name); err != nil && (req.Role == link.Host || req.Name == "") {
		return err
	}
	return nil
}

// Issue fills dir, which can then be given as --tls-dir. It replaces an earlier certificate.
func Issue(caDir, dir string, req Request) error {
	if err := req.Check(); err != nil {
		return err
	}
	ca, err := tls.LoadX509KeyPair(filepath.Join(caDir, link.CAFile), filepath.Join(caDir, CAKeyFile))
	if err != nil {
		return fmt.Errorf("%s holds no CA, which `plimsoll certs ca` makes: %w", caDir, err)
	}
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: req.Name, OrganizationalUnit: []string{string(req.Role)}},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	addrs := req.Addrs                                     // a reader or an operator needs them only to serve metrics
	if req.Role == link.Replica || req.Role == link.Host { // a host's agent may listen on a port
		addrs = append([]string{req.Name}, addrs...)
	}
	if len(addrs) > 0 {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		for _, addr := range addrs {
			if host, _, err := net.SplitHostPort(addr); err == nil {
				addr = host
			}
			if ip := net.ParseIP(strings.Trim(addr, "[]")); ip != nil {
				template.IPAddresses = append(template.IPAddresses, ip)
			} else {
				template.DNSNames = append(template.DNSNames, addr)
			}
		}
	}
	if err := create(template, req.Valid, &ca, dir, link.CertFile, link.KeyFile); err != nil {
		return err
	}
	// The whole file is copied, so that it can list an old and a new CA while one is replaced.
	trusted, err := os.ReadFile(filepath.Join(caDir, link.CAFile))
	if err != nil {
		return err
	}
	return disk.Replace(disk.OS{}, filepath.Join(dir, link.CAFile), trusted)
}

// create makes a key and its certificate, which signs itself if ca is nil.
func create(template *x509.Certificate, valid time.Duration, ca *tls.Certificate, dir, certFile, keyFile string) error {
	if valid <= 0 {
		return fmt.Errorf("a certificate must be valid for some time, not %v", valid)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if ca == nil {
		ca = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdate), time.Now().Add(valid)
	if template.NotAfter.After(ca.Leaf.NotAfter) { // so that its expiry, which is watched, is the one that counts
		template.NotAfter = ca.Leaf.NotAfter
	}
	certDER, err := x509.CreateCertificate(rand.Reader, template, ca.Leaf, key.Public(), ca.PrivateKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := (disk.OS{}).MkdirAll(dir); err != nil {
		return err
	}
	if err := disk.Replace(disk.OS{}, filepath.Join(dir, certFile), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER})); err != nil {
		return err
	}
	return disk.Replace(disk.OS{}, filepath.Join(dir, keyFile), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}))
}
