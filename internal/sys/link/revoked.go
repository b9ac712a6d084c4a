package link

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// ReadRevocations returns the lists in a directory's RevokedFile, which need not exist. Their signatures
// are not checked, as whoever can write that file can write CAFile. Nor are their dates: a list that
// nobody has renewed must not stop a cell.
func ReadRevocations(dir string) (lists []*x509.RevocationList, err error) {
	rest, err := os.ReadFile(filepath.Join(dir, RevokedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for len(lists) == 0 || len(bytes.TrimSpace(rest)) > 0 {
		var block *pem.Block
		if block, rest = pem.Decode(rest); block == nil {
			return nil, fmt.Errorf("%s is cut short, or is not in PEM form, to which `openssl crl -inform DER` converts", RevokedFile)
		}
		list, err := x509.ParseRevocationList(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", RevokedFile, err)
		}
		lists = append(lists, list)
	}
	return lists, nil
}

// revoked is a set of certificates.
type revoked map[certificateID]bool

type certificateID struct{ issuer, serial string }

func loadRevoked(dir string) (revoked, error) {
	lists, err := ReadRevocations(dir)
	set := revoked{}
	for _, list := range lists {
		issuer := string(list.RawIssuer)
		for _, entry := range list.RevokedCertificateEntries {
			set[certificateID{issuer, entry.SerialNumber.String()}] = true
		}
	}
	return set, err
}

// refuse fails a peer whose certificate, or one that it sent with it, is in the set.
func (set revoked) refuse(peer tls.ConnectionState) error {
	if len(set) == 0 {
		return nil
	}
	for _, cert := range peer.PeerCertificates {
		if set[certificateID{string(cert.RawIssuer), cert.SerialNumber.String()}] {
			err := fmt.Errorf("the certificate %X of %q is revoked in %s", cert.SerialNumber, cert.Subject.CommonName, RevokedFile)
			return &tls.CertificateVerificationError{UnverifiedCertificates: peer.PeerCertificates, Err: err}
		}
	}
	return nil
}
