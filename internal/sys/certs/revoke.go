package certs

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// issuedDir, in the CA's directory, has a copy of each certificate. A stolen machine does not give its own back.
const issuedDir = "issued"

// IssuedTo returns the certificates of a peer that the CA has on record. Release 0.1 kept none.
func IssuedTo(caDir string, peer link.Peer) (issued []*x509.Certificate, err error) {
	files, err := os.ReadDir(filepath.Join(caDir, issuedDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".pem" {
			continue
		}
		cert, err := Read(filepath.Join(caDir, issuedDir, file.Name()))
		if err != nil {
			return nil, err
		}
		if link.PeerOfCertificate(cert) == peer {
			issued = append(issued, cert)
		}
	}
	return issued, nil
}

// Read returns a file's first certificate.
func Read(path string) (*x509.Certificate, error) { return readPEM(path, x509.ParseCertificate) }

// Revoke adds certificates to the CA's list. Other CAs' lists in that file stay.
func Revoke(caDir string, revoked []*x509.Certificate) error {
	ca, err := loadCA(caDir)
	if err != nil {
		return err
	}
	lock, err := disk.OS{}.Lock(filepath.Join(caDir, "lock")) // two at once would each drop the other's
	if err != nil {
		return fmt.Errorf("the CA in %s: %w", caDir, err)
	}
	defer lock.Close()
	lists, err := link.ReadRevocations(caDir)
	if err != nil {
		return err
	}
	now := time.Now()
	next := &x509.RevocationList{Number: big.NewInt(now.UnixNano()), ThisUpdate: now, NextUpdate: ca.Leaf.NotAfter}
	var blocks [][]byte
	for _, list := range lists {
		if bytes.Equal(list.RawIssuer, ca.Leaf.RawSubject) {
			next.RevokedCertificateEntries = append(next.RevokedCertificateEntries, list.RevokedCertificateEntries...)
		} else {
			blocks = append(blocks, list.Raw)
		}
	}
	for _, cert := range revoked {
		if err := cert.CheckSignatureFrom(ca.Leaf); err != nil || cert.IsCA {
			return fmt.Errorf("the CA in %s did not issue the certificate %X of %q", caDir, cert.SerialNumber, cert.Subject.CommonName)
		}
		listed := func(e x509.RevocationListEntry) bool { return e.SerialNumber.Cmp(cert.SerialNumber) == 0 }
		if !slices.ContainsFunc(next.RevokedCertificateEntries, listed) {
			entry := x509.RevocationListEntry{SerialNumber: cert.SerialNumber, RevocationTime: now}
			next.RevokedCertificateEntries = append(next.RevokedCertificateEntries, entry)
		}
	}
	ca.Leaf.KeyUsage |= x509.KeyUsageCRLSign // which a CA of release 0.1 lacks
	der, err := x509.CreateRevocationList(rand.Reader, next, ca.Leaf, ca.PrivateKey.(crypto.Signer))
	if err != nil {
		return err
	}
	return writePEM(filepath.Join(caDir, link.RevokedFile), "X509 CRL", append(blocks, der)...)
}
