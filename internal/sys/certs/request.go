package certs

import (
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// RequestFile is a signing request, beside the key that it is for.
const RequestFile = "request.pem"

// WriteRequest writes a signing request in dir. It keeps the key that is there, so that a running
// process can use the old certificate until the new one comes, and otherwise makes one.
func WriteRequest(dir string, req Request) error {
	if err := req.Check(); err != nil {
		return err
	}
	if err := (disk.OS{}).MkdirAll(dir); err != nil {
		return err
	}
	key, err := keyOf(dir)
	if err != nil {
		return err
	}
	wanted := req.template()
	template := &x509.CertificateRequest{Subject: wanted.Subject, DNSNames: wanted.DNSNames, IPAddresses: wanted.IPAddresses, URIs: wanted.URIs}
	der, err := x509.CreateCertificateRequest(rand.Reader, template, key)
	if err != nil {
		return err
	}
	return writePEM(filepath.Join(dir, RequestFile), "CERTIFICATE REQUEST", der)
}

func keyOf(dir string) (any, error) {
	if err := settlePair(dir); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, link.KeyFile)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		key, err := newKey()
		if err != nil {
			return nil, err
		}
		return key, writeKey(path, key)
	}
	return readPEM(path, x509.ParsePKCS8PrivateKey)
}

// Sign is Issue for the key of a signing request, and writes no key. The request comes from the
// machine that it is for, so it may ask for nothing that req does not give.
func Sign(caDir, dir, requestFile string, req Request) error {
	if err := req.Check(); err != nil {
		return err
	}
	asked, err := readPEM(requestFile, x509.ParseCertificateRequest)
	if err != nil {
		return err
	}
	if err := checkAsked(asked, req.template()); err != nil {
		return fmt.Errorf("%s: %w", requestFile, err)
	}
	a, err := issuer(caDir, func(a *authority) error {
		if err := a.refuseRevokedKey(asked.PublicKey); err != nil {
			return fmt.Errorf("%s: %w", requestFile, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return withOutput(dir, func() error {
		der, err := a.certify(dir, req, asked.PublicKey)
		if err != nil {
			return err
		}
		return writePEM(filepath.Join(dir, link.CertFile), "CERTIFICATE", der)
	})
}

func checkAsked(asked *x509.CertificateRequest, given *x509.Certificate) error {
	if err := asked.CheckSignature(); err != nil {
		return err
	}
	if asked.Subject.CommonName != given.Subject.CommonName || !slices.Equal(asked.Subject.OrganizationalUnit, given.Subject.OrganizationalUnit) {
		return fmt.Errorf("it asks for %.300q, and not %q", asked.Subject.String(), given.Subject.String())
	}
	if peer := link.PeerOfCertificate(&x509.Certificate{Subject: asked.Subject, URIs: asked.URIs}); peer.Bills && !link.PeerOfCertificate(given).Bills {
		return fmt.Errorf("it asks for the role %s, and not %s", link.Biller, link.Reader)
	}
	if cell := link.CellOf(&x509.Certificate{URIs: asked.URIs}); cell != "" && cell != link.CellOf(given) {
		return fmt.Errorf("it asks for cell %.300q, and not %q", cell, link.CellOf(given))
	}
	for _, name := range asked.DNSNames {
		if !slices.Contains(given.DNSNames, name) {
			return fmt.Errorf("it also asks for the address %.300q: give that with --addr if it may have it", name)
		}
	}
	for _, ip := range asked.IPAddresses {
		if !slices.ContainsFunc(given.IPAddresses, func(other net.IP) bool { return other.Equal(ip) }) {
			return fmt.Errorf("it also asks for the address %v: give that with --addr if it may have it", ip)
		}
	}
	return nil
}
