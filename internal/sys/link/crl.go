package link

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
)

// RevocationBlock is the PEM type of a revocation list.
const RevocationBlock = "X509 CRL"

// ReadRevocations returns the lists in a directory's RevokedFile, which need not exist. With an error
// it returns those that can be read all the same. Their dates are not checked: a list that nobody
// has renewed must not stop a cell.
func ReadRevocations(dir string) ([]*x509.RevocationList, error) {
	text, err := ReadPEM(filepath.Join(dir, RevokedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return parseRevocations(text, Authorities(dir))
}

// Authorities returns the certificates in a directory that may have signed a list.
func Authorities(dir string) (signers []*x509.Certificate) {
	for _, name := range []string{CAFile, HostCAFile, CertFile} {
		text, _ := ReadPEM(FileIn(dir, name)) // whoever needs that file reports its faults
		for _, cert := range ParseCertificates(text) {
			if cert.IsCA {
				signers = append(signers, cert)
			}
		}
	}
	return signers
}

func parseRevocations(text []byte, signers []*x509.Certificate) (lists []*x509.RevocationList, fault error) {
	blocks, rest := 0, text
	for {
		block, after := pem.Decode(rest)
		if block == nil {
			break
		}
		blocks, rest = blocks+1, after
		list, err := x509.ParseRevocationList(block.Bytes)
		if err == nil {
			lists, err = append(lists, list), checkSignature(list, signers)
		}
		if err != nil && fault == nil {
			fault = fmt.Errorf("%s: list %d is damaged: %w", RevokedFile, blocks, err)
		}
	}
	// pem.Decode passes over a block that is broken.
	if blocks == 0 || len(bytes.TrimSpace(rest)) > 0 || bytes.Count(text, []byte("-----BEG")) != blocks || bytes.Count(text, []byte("-----END")) != blocks {
		fault = fmt.Errorf("%s is cut short or damaged, or is not in PEM form, to which `openssl crl -inform DER` converts", RevokedFile)
	}
	return lists, fault
}

// checkSignature finds damage, not forgery: whoever can write the list can write CAFile. So a list of an
// unknown authority passes, and so does one of a CA of release 0.1, whose certificate does not allow lists.
func checkSignature(list *x509.RevocationList, signers []*x509.Certificate) (fault error) {
	for _, ca := range signers {
		named := bytes.Equal(list.RawIssuer, ca.RawSubject)
		if len(list.AuthorityKeyId) > 0 && len(ca.SubjectKeyId) > 0 {
			named = bytes.Equal(list.AuthorityKeyId, ca.SubjectKeyId)
		}
		if !named {
			continue
		}
		err := ca.CheckSignature(list.SignatureAlgorithm, list.RawTBSRevocationList, list.Signature)
		if _, weak := errors.AsType[x509.InsecureAlgorithmError](err); err == nil || weak || errors.Is(err, x509.ErrUnsupportedAlgorithm) {
			return nil
		}
		fault = fmt.Errorf("its signature is not that of %q: %w", ca.Subject.CommonName, err)
	}
	return fault
}
