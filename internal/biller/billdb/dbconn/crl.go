package dbconn

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// revocationLists is where libpq's sslcrl and sslcrldir point. The lists are read for each
// connection, so a new list needs no restart.
type revocationLists struct{ file, dir string }

// paths returns the files of lists. With neither setting, that is libpq's default file, if it exists.
func (r revocationLists) paths() ([]string, error) {
	if r.file == "" && r.dir == "" {
		home, _ := os.UserHomeDir()
		path := filepath.Join(home, ".postgresql", "root.crl")
		if _, err := os.Stat(path); home != "" && err == nil {
			return []string{path}, nil
		}
		return nil, nil
	}
	var paths []string
	if r.file != "" {
		paths = append(paths, r.file)
	}
	if r.dir == "" {
		return paths, nil
	}
	hashed, _ := filepath.Glob(filepath.Join(r.dir, "*.r[0-9]*")) // a bad pattern finds none
	if len(hashed) == 0 {
		return nil, fmt.Errorf("the PostgreSQL setting sslcrldir: %s has no list that `openssl rehash` has named", r.dir)
	}
	return append(paths, hashed...), nil
}

func (r revocationLists) read() (lists []*x509.RevocationList, err error) {
	paths, err := r.paths()
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		some, err := readRevocationLists(path)
		if err != nil {
			return nil, fmt.Errorf("the PostgreSQL setting sslcrl: %w", err)
		}
		lists = append(lists, some...)
	}
	return lists, nil
}

func readRevocationLists(path string) (lists []*x509.RevocationList, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "X509 CRL" {
			continue
		}
		list, err := x509.ParseRevocationList(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		lists = append(lists, list)
	}
	if len(lists) == 0 {
		return nil, fmt.Errorf("%s has no revocation list in PEM", path)
	}
	return lists, nil
}

// verify refuses a server if any certificate of its chain is revoked, or has an issuer whose lists have all expired.
// If there are any lists, every issuer needs one, as in libpq.
func (r revocationLists) verify(state tls.ConnectionState) error {
	lists, err := r.read()
	if err != nil {
		return err
	}
	for _, cert := range slices.Concat(state.PeerCertificates, slices.Concat(state.VerifiedChains...)) {
		if err := checkNotRevoked(cert, lists); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
	}
	return nil
}

func checkNotRevoked(cert *x509.Certificate, lists []*x509.RevocationList) error {
	listed, current := false, false
	for _, list := range lists {
		if !bytes.Equal(list.RawIssuer, cert.RawIssuer) {
			continue
		}
		if slices.ContainsFunc(list.RevokedCertificateEntries, func(e x509.RevocationListEntry) bool { return e.SerialNumber.Cmp(cert.SerialNumber) == 0 }) {
			return fmt.Errorf("the certificate of %s is revoked", cert.Subject)
		}
		listed, current = true, current || list.NextUpdate.IsZero() || time.Now().Before(list.NextUpdate)
	}
	if !listed && len(lists) > 0 && !bytes.Equal(cert.RawIssuer, cert.RawSubject) {
		return fmt.Errorf("there is no revocation list of %s", cert.Issuer)
	}
	if listed && !current {
		return fmt.Errorf("the revocation list of %s has expired", cert.Issuer)
	}
	return nil
}
