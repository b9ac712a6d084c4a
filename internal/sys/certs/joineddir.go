package certs

import (
	"crypto"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// EnsureKey returns the key in a TLS directory. It makes the directory and the key, durably, if need be.
func EnsureKey(dir string) (signer crypto.Signer, err error) {
	err = withOutput(dir, func() error {
		key, err := keyOf(dir)
		if err != nil {
			return err
		}
		var signs bool
		if signer, signs = key.(crypto.Signer); !signs {
			return fmt.Errorf("%s is not a key that can sign", filepath.Join(dir, link.KeyFile))
		}
		return nil
	})
	return signer, err
}

// InstallJoined puts what a signer gave beside the key in a TLS directory. The certificate is written last, so a
// directory that has a certificate is complete.
func InstallJoined(dir string, cert *x509.Certificate, roots []*x509.Certificate, lists []*x509.RevocationList) error {
	blocks := map[string][][]byte{link.CertFile: {cert.Raw}}
	for _, root := range roots {
		file := link.CAFile
		if link.IsJoiningCA(root) {
			file = link.HostCAFile
		}
		blocks[file] = append(blocks[file], root.Raw)
	}
	for _, list := range lists {
		blocks[link.RevokedFile] = append(blocks[link.RevokedFile], list.Raw)
	}
	return withOutput(dir, func() error {
		if len(lists) > 0 {
			if err := writePEM(filepath.Join(dir, link.RevokedFile), link.RevocationBlock, blocks[link.RevokedFile]...); err != nil {
				return err
			}
		}
		for _, file := range []string{link.CAFile, link.HostCAFile, link.CertFile} {
			if err := writePEM(filepath.Join(dir, file), "CERTIFICATE", blocks[file]...); err != nil {
				return err
			}
		}
		return nil
	})
}

// Life returns for how long a certificate that this package signed was valid from its signing.
func Life(cert *x509.Certificate) time.Duration { return cert.NotAfter.Sub(cert.NotBefore) - backdate }

// RawOf returns the certificates in DER form.
func RawOf(certs []*x509.Certificate) (blocks [][]byte) {
	for _, cert := range certs {
		blocks = append(blocks, cert.Raw)
	}
	return blocks
}
