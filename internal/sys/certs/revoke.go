package certs

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/sha256"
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

// Directories in the CA's.
const (
	// issuedDir has a copy of each certificate. A stolen machine does not give its own back.
	issuedDir = "issued"
	// revokedDir has a copy of each that was revoked, since a list does not give the key, and may be lost.
	revokedDir = "revoked"
)

func record(caDir, kind string, der []byte) error {
	path := filepath.Join(caDir, kind, fmt.Sprintf("%x.pem", sha256.Sum256(der)))
	if _, err := Read(path); err == nil {
		return nil
	}
	return writePEM(path, "CERTIFICATE", der)
}

func records(caDir, kind string) (certs []*x509.Certificate, err error) {
	files, err := os.ReadDir(filepath.Join(caDir, kind))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".pem" {
			continue
		}
		cert, err := Read(filepath.Join(caDir, kind, file.Name()))
		if err != nil {
			return nil, err
		}
		certs = append(certs, cert)
	}
	return certs, nil
}

// IssuedTo returns the certificates of a peer that the CA has on record. Release 0.1 kept none.
func IssuedTo(caDir string, peer link.Peer) ([]*x509.Certificate, error) {
	issued, err := records(caDir, issuedDir)
	return slices.DeleteFunc(issued, func(cert *x509.Certificate) bool { return link.PeerOfCertificate(cert) != peer }), err
}

// revokedSoFar returns the CA's lists, and the revoked certificates that it has a copy of. It first
// completes revokedDir, which release 0.2 did not keep.
func revokedSoFar(caDir string) (lists []*x509.RevocationList, revoked []*x509.Certificate, err error) {
	if lists, err = link.ReadRevocations(caDir); err != nil {
		return nil, nil, fmt.Errorf("the CA in %s: %w", caDir, err)
	}
	if revoked, err = records(caDir, revokedDir); err != nil {
		return nil, nil, err
	}
	listed := link.RevokedBy(lists...)
	recorded := slices.DeleteFunc(slices.Clone(revoked), func(cert *x509.Certificate) bool { return !listed.Has(cert) })
	if len(recorded) >= len(listed) {
		return lists, revoked, nil
	}
	issued, err := records(caDir, issuedDir)
	for _, cert := range issued {
		if err == nil && listed.Has(cert) && !slices.ContainsFunc(recorded, cert.Equal) {
			revoked, err = append(revoked, cert), record(caDir, revokedDir, cert.Raw)
		}
	}
	return lists, revoked, err
}

// refuseRevokedKey fails for the key of a revoked certificate, under whatever name.
func refuseRevokedKey(caDir string, key crypto.PublicKey) error {
	_, revoked, err := revokedSoFar(caDir)
	for _, cert := range revoked {
		if its, ok := cert.PublicKey.(interface{ Equal(crypto.PublicKey) bool }); ok && its.Equal(key) {
			return fmt.Errorf("its key is that of the revoked certificate %X of %s: make a new one with `plimsoll certs request` in an empty directory", cert.SerialNumber, link.PeerOfCertificate(cert))
		}
	}
	return err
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
	lists, earlier, err := revokedSoFar(caDir)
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
	}
	for _, cert := range revoked {
		if err := record(caDir, revokedDir, cert.Raw); err != nil {
			return err
		}
	}
	for _, cert := range slices.Concat(earlier, revoked) {
		listed := func(e x509.RevocationListEntry) bool { return e.SerialNumber.Cmp(cert.SerialNumber) == 0 }
		if bytes.Equal(cert.RawIssuer, ca.Leaf.RawSubject) && !slices.ContainsFunc(next.RevokedCertificateEntries, listed) {
			entry := x509.RevocationListEntry{SerialNumber: cert.SerialNumber, RevocationTime: now}
			next.RevokedCertificateEntries = append(next.RevokedCertificateEntries, entry)
		}
	}
	ca.Leaf.KeyUsage |= x509.KeyUsageCRLSign // which a CA of release 0.1 lacks
	der, err := x509.CreateRevocationList(rand.Reader, next, ca.Leaf, ca.PrivateKey.(crypto.Signer))
	if err != nil {
		return err
	}
	return writePEM(filepath.Join(caDir, link.RevokedFile), link.RevocationBlock, append(blocks, der)...)
}
