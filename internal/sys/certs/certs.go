// Package certs makes a CA and the certificates that give processes their roles.
package certs

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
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

// caName begins the name of each CA that NewCA makes.
const caName = "Plimsoll CA "

// backdate lets a machine whose clock is behind accept a new certificate.
const backdate = 24 * time.Hour

// NewCA makes a CA in dir. It refuses to replace one.
func NewCA(dir string, valid time.Duration) error {
	if _, err := os.Stat(filepath.Join(dir, CAKeyFile)); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s already holds a CA; replacing it would void every certificate", dir)
	}
	der, key, err := selfSign(caTemplate(caName), valid)
	if err != nil {
		return err
	}
	if err := (disk.OS{}).MkdirAll(dir); err != nil {
		return err
	}
	if err := writePEM(filepath.Join(dir, link.CAFile), "CERTIFICATE", der); err != nil {
		return err
	}
	return writeKey(filepath.Join(dir, CAKeyFile), key)
}

// caTemplate returns the fields of a CA whose name begins with kind. The CA can sign no other CA.
func caTemplate(kind string) *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: kind + rand.Text()[:8]},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	}
}

// selfSign returns a CA's certificate and its new key.
func selfSign(template *x509.Certificate, valid time.Duration) ([]byte, crypto.PrivateKey, error) {
	key, err := newKey()
	if err != nil {
		return nil, nil, err
	}
	der, err := create(template, valid, key.Public(), tls.Certificate{Leaf: template, PrivateKey: key})
	return der, key, err
}

// Request describes a certificate.
type Request struct {
	Role  link.Role
	Name  string   // for a host, its --host
	Cell  string   // for a replica, the only cell that it may serve
	Addrs []string // other names and IP addresses that clients reach it by
	Valid time.Duration
}

// Check refuses a role or a name that no certificate can have.
func (req Request) Check() error {
	if roles := append([]link.Role{link.Biller}, link.Roles...); !slices.Contains(roles, req.Role) {
		return fmt.Errorf("the role %q is not one of %v", req.Role, roles)
	}
	if req.Cell != "" && req.Role != link.Replica {
		return errors.New("only a replica's certificate names a cell")
	}
	if err := event.CheckHost(req.Name); err != nil && (req.Role == link.Host || req.Name == "") {
		return err
	}
	return nil
}

// template returns the fields of the certificate, but for its key and dates.
func (req Request) template() *x509.Certificate {
	holder := link.PeerAs(req.Role, req.Name)
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: req.Name, OrganizationalUnit: []string{string(holder.Role)}},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if req.Cell != "" {
		template.URIs = []*url.URL{link.CellURI(req.Cell)}
	}
	if holder.Bills {
		template.URIs = []*url.URL{&link.BillerURI}
	}
	addrs := req.Addrs                                     // a reader or an operator needs them only to serve metrics
	if req.Role == link.Replica || req.Role == link.Host { // a host's agent may listen on a port
		addrs = append([]string{req.Name}, addrs...)
	}
	if len(addrs) > 0 {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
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
	return template
}

// Issue fills dir, which can then be given as --tls-dir. It replaces an earlier certificate and key.
func Issue(caDir, dir string, req Request) error {
	if err := req.Check(); err != nil {
		return err
	}
	key, err := newKey()
	if err != nil {
		return err
	}
	a, err := issuer(caDir, func(*authority) error { return nil })
	if err != nil {
		return err
	}
	return withOutput(dir, func() error {
		der, err := a.certify(dir, req, key.Public())
		if err != nil {
			return err
		}
		return replacePair(dir, der, key)
	})
}

// certify returns a certificate, and gives dir all that it needs but that and the key.
func (a *authority) certify(dir string, req Request, key crypto.PublicKey) ([]byte, error) {
	der, err := create(req.template(), req.Valid, key, a.signers[0])
	if err != nil {
		return nil, err
	}
	if err := record(a.dir, issuedDir, der); err != nil {
		return nil, err
	}
	return der, copyTrust(a.dir, dir)
}

// create dates a certificate and signs it.
func create(template *x509.Certificate, valid time.Duration, key crypto.PublicKey, ca tls.Certificate) ([]byte, error) {
	if valid <= 0 {
		return nil, fmt.Errorf("a certificate must be valid for some time, not %v", valid)
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdate), time.Now().Add(valid)
	if template.NotAfter.After(ca.Leaf.NotAfter) { // so that its expiry, which is watched, is the one that counts
		template.NotAfter = ca.Leaf.NotAfter
	}
	return x509.CreateCertificate(rand.Reader, template, ca.Leaf, key, ca.PrivateKey)
}
