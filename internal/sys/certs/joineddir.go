package certs

import (
	"crypto"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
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

// JoinedFiles returns, by name, the files of a TLS directory that hold the certificates which a signer gave.
func JoinedFiles(cert *x509.Certificate, roots []*x509.Certificate) map[string][]byte {
	files := map[string][]byte{link.CertFile: encodePEM("CERTIFICATE", cert.Raw)}
	for _, root := range roots {
		name := link.CAFile
		if link.IsJoiningCA(root) {
			name = link.HostCAFile
		}
		files[name] = append(files[name], encodePEM("CERTIFICATE", root.Raw)...)
	}
	return files
}

// InstallJoined puts JoinedFiles and the signer's lists beside the key in a TLS directory. The certificate is written
// last, so a directory that has a certificate is complete.
func InstallJoined(dir string, files map[string][]byte, lists []*x509.RevocationList) error {
	return withOutput(dir, func() error {
		if len(lists) > 0 {
			if err := writeLists(dir, lists); err != nil {
				return err
			}
		}
		for _, name := range []string{link.CAFile, link.HostCAFile, link.CertFile} {
			if err := disk.Replace(publicFS{}, filepath.Join(dir, name), files[name]); err != nil {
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
