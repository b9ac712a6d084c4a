package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// authority is a CA's directory, locked, with all that it and the CAs before it have revoked.
type authority struct {
	dir     string
	lineage []string
	signers []tls.Certificate      // its own first, and then the earlier ones whose keys are kept
	own     []*x509.RevocationList // in its own file
	lists   []*x509.RevocationList // those, and the earlier CAs'
	revoked []*x509.Certificate
}

// withAuthority has the CA in dir to itself while use runs.
func withAuthority(dir string, use func(*authority) error) error {
	ca, err := loadCA(dir)
	if err != nil {
		return err
	}
	lock, err := awaitLock(dir)
	if err != nil {
		return fmt.Errorf("the CA in %s: %w", dir, err)
	}
	defer lock.Close()
	a := &authority{dir: dir, signers: []tls.Certificate{ca}}
	if err := a.load(); err != nil {
		return err
	}
	return use(a)
}

// awaitLock lets commands that run side by side take turns.
func awaitLock(dir string) (io.Closer, error) {
	const poll, patience = 10 * time.Millisecond, 5 * time.Minute
	for start := time.Now(); ; time.Sleep(poll) {
		lock, err := disk.OS{}.Lock(filepath.Join(dir, "lock"))
		if !errors.Is(err, disk.ErrLocked) || time.Since(start) > patience {
			return lock, err
		}
	}
}

func (a *authority) load() (err error) {
	if a.lineage, err = lineage(a.dir); err != nil {
		return err
	}
	for _, dir := range a.lineage {
		lists, err := link.ReadRevocations(dir)
		if err != nil {
			return fmt.Errorf("the CA in %s: %w; put back a copy from any --tls-dir, or else remove it, and what is in %s/ is listed again", dir, err, revokedDir)
		}
		if a.lists = append(a.lists, lists...); dir == a.dir {
			a.own = lists
		} else if _, err := os.Stat(filepath.Join(dir, CAKeyFile)); !errors.Is(err, fs.ErrNotExist) {
			earlier, err := loadCA(dir)
			if err != nil {
				return err
			}
			a.signers = append(a.signers, earlier)
		}
	}
	if a.revoked, err = records(a.lineage, revokedDir); err != nil {
		return err
	}
	return a.completeRevoked()
}
