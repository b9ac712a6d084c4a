package certs

import (
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// Directories in the CA's.
const (
	// issuedDir has a copy of each certificate. A stolen machine does not give its own back.
	issuedDir = "issued"
	// revokedDir has a copy of each that was revoked, since a list does not give the key, and may be lost.
	revokedDir = "revoked"
	// previousDir is the whole directory of the CA that this one replaces. It is only read.
	previousDir = "previous"
)

// lineage returns caDir, and then the directories of the CAs before it.
func lineage(caDir string) (dirs []string, err error) {
	for dir := caDir; ; {
		dirs, dir = append(dirs, dir), filepath.Join(dir, previousDir)
		if _, err := os.Lstat(dir); errors.Is(err, fs.ErrNotExist) {
			return dirs, nil
		}
		if _, err := os.Stat(dir); err != nil { // such as a link that leads nowhere
			return nil, err
		}
	}
}

func record(caDir, kind string, der []byte) error {
	path := filepath.Join(caDir, kind, fmt.Sprintf("%x.pem", sha256.Sum256(der)))
	if _, err := Read(path); err == nil {
		return nil
	}
	if err := (disk.OS{}).MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	return writePEM(path, "CERTIFICATE", der)
}

func records(caDirs []string, kind string) (certs []*x509.Certificate, err error) {
	for _, caDir := range caDirs {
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
	}
	return certs, nil
}

// IssuedTo returns the certificates of a peer that the CA, or one before it, has on record. Release 0.1 kept none.
func IssuedTo(caDir string, peer link.Peer) ([]*x509.Certificate, error) {
	dirs, err := lineage(caDir)
	if err != nil {
		return nil, err
	}
	issued, err := records(dirs, issuedDir)
	return slices.DeleteFunc(issued, func(cert *x509.Certificate) bool { return !link.PeerOfCertificate(cert).SameHolder(peer) }), err
}

// Read returns a file's first certificate.
func Read(path string) (*x509.Certificate, error) { return readPEM(path, x509.ParseCertificate) }
