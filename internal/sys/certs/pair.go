package certs

import (
	"crypto"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// replacePair gives dir a certificate and its key. The certificate goes last, and until then the old
// one's key is in link.PreviousKeyFile, so dir has a pair that works wherever this stops.
func replacePair(dir string, cert []byte, key crypto.PrivateKey) (err error) {
	if err := settlePair(dir); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, settlePair(dir)) }()
	old, err := os.ReadFile(filepath.Join(dir, link.KeyFile))
	if err == nil {
		err = disk.Replace(disk.OS{}, filepath.Join(dir, link.PreviousKeyFile), old)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := writeKey(filepath.Join(dir, link.KeyFile), key); err != nil {
		return err
	}
	return writePEM(filepath.Join(dir, link.CertFile), "CERTIFICATE", cert)
}

// settlePair leaves the certificate's key in link.KeyFile, and no other. It needs no free space.
func settlePair(dir string) error {
	previous := filepath.Join(dir, link.PreviousKeyFile)
	if _, err := os.Stat(previous); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if _, err := link.LoadPairFrom(dir, link.CertFile, link.KeyFile); err != nil {
		return os.Rename(previous, filepath.Join(dir, link.KeyFile))
	}
	if err := (disk.OS{}).SyncDir(dir); err != nil { // a crash could still bring back the old certificate
		return err
	}
	return os.Remove(previous)
}
