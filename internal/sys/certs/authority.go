package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// authority is a CA's directory, with all that it and the CAs before it have revoked.
type authority struct {
	dir     string
	locked  bool // otherwise its revocations are only read
	lineage []string
	signers []tls.Certificate      // its own first, and then the earlier CAs and the joining CAs whose keys are kept
	own     []*x509.RevocationList // in its own file
	lists   []*x509.RevocationList // those, and the earlier CAs'
	revoked []*x509.Certificate
}

// errNotLocked says that the CA's revocations need a change, which takes its lock.
var errNotLocked = errors.New("the CA is not locked")

// withAuthority has the CA in dir to itself while use runs.
func withAuthority(dir string, use func(*authority) error) error {
	ca, err := loadCA(dir)
	if err != nil {
		return err
	}
	return withAuthorityOf(ca, dir, use)
}

// withAuthorityOf is withAuthority for a CA that has been loaded.
func withAuthorityOf(ca tls.Certificate, dir string, use func(*authority) error) error {
	lock, err := awaitLock(dir)
	if err != nil {
		return fmt.Errorf("the CA in %s: %w", dir, err)
	}
	defer lock.Close()
	a := &authority{dir: dir, locked: true, signers: []tls.Certificate{ca}}
	if err := a.load(); err != nil {
		return err
	}
	return use(a)
}

// issuer returns the CA in dir once it has passed check, and its list names all that it has revoked. That is
// nearly always so already, and then no lock is taken, so any number of certificates can be issued at once.
func issuer(dir string, check func(*authority) error) (*authority, error) {
	ca, err := loadCA(dir)
	if err != nil {
		return nil, err
	}
	a := &authority{dir: dir, signers: []tls.Certificate{ca}}
	if a.load() == nil && check(a) == nil && a.publish() == nil {
		return a, nil
	}
	err = withAuthority(dir, func(locked *authority) error {
		a = locked
		if err := check(a); err != nil {
			return err
		}
		return a.publish()
	})
	return a, err
}

func (a *authority) load() (err error) {
	for _, name := range trustFiles { // release 0.4.0 closed them to other users
		makePublic(filepath.Join(a.dir, name))
	}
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
		if joining, err := LoadJoiningCA(dir); err == nil {
			a.signers = append(a.signers, joining.pair)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if a.revoked, err = records(a.lineage, revokedDir); err != nil {
		return err
	}
	return a.completeRevoked()
}
