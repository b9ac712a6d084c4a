package link

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/stamps"
)

// The files of a TLS directory.
const (
	CAFile   = "ca.pem"
	CertFile = "cert.pem"
	KeyFile  = "key.pem"
	// RevokedFile has certificate revocation lists, and need not exist.
	RevokedFile = "crl.pem"
	// PreviousKeyFile has the key of CertFile while KeyFile is being replaced, and after a crash in that.
	PreviousKeyFile = "key-previous.pem"
)

// reloadEvery is how long the files' content is trusted before they are read again.
const reloadEvery = time.Second

// ReadPEM returns a file without the byte-order marks that editors write, each of which would hide a block.
// A renewal that could not be written stands in for its file.
func ReadPEM(path string) ([]byte, error) {
	if unsaved := renewalOf(filepath.Dir(path)).unsaved.Load(); unsaved != nil && (*unsaved)[filepath.Base(path)] != nil {
		return (*unsaved)[filepath.Base(path)], nil
	}
	text, err := os.ReadFile(path)
	return bytes.ReplaceAll(text, []byte("\uFEFF"), nil), err
}

// LoadPair returns a directory's certificate and its key.
func LoadPair(dir string) (tls.Certificate, error) {
	pair, err := LoadPairFrom(dir, CertFile, KeyFile)
	if err != nil {
		if previous, err := LoadPairFrom(dir, CertFile, PreviousKeyFile); err == nil {
			return previous, nil
		}
	}
	return pair, err
}

// LoadPairFrom is tls.LoadX509KeyPair through ReadPEM.
func LoadPairFrom(dir, certFile, keyFile string) (tls.Certificate, error) {
	cert, certErr := ReadPEM(FileIn(dir, certFile))
	key, keyErr := ReadPEM(FileIn(dir, keyFile))
	if err := cmp.Or(certErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}

// keyring follows a TLS directory as its files are replaced.
type keyring struct {
	cell atomic.Pointer[string] // as in Options

	dir     string
	revoked revocations

	mu     sync.Mutex
	config *tls.Config // of each part, the last that loaded
	readAt time.Time
	stamps *stamps.Set // of followedFiles, which are read only after a change
	files  string      // a digest of those that config was loaded from, if all loaded
	fault  string      // why the last reading failed, or empty

	unsaved    *map[string][]byte // as in Renewed, at the last reading
	faultSince time.Time          // when the readings began to fail

	listsFailedAt time.Time // when the readings of RevokedFile began to fail, or zero
	listsFault    atomic.Pointer[error]
}

var followedFiles = [...]string{CAFile, HostCAFile, CertFile, KeyFile, RevokedFile, secretCAFile, secretCertFile, secretKeyFile}

func newKeyring(dir string) *keyring {
	var paths []string
	for _, name := range followedFiles {
		paths = append(paths, filepath.Join(dir, name))
	}
	return &keyring{dir: dir, stamps: stamps.Follow(os.Stat, paths...)}
}

func (k *keyring) current() (*tls.Config, error) { return k.loadedWithin(reloadEvery) }

// loadedWithin fails only if the directory has never loaded.
func (k *keyring) loadedWithin(age time.Duration) (*tls.Config, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.config != nil && time.Since(k.readAt) < age {
		return k.config, nil
	}
	k.readAt = time.Now()
	if unsaved := renewalOf(k.dir).unsaved.Load(); unsaved != k.unsaved {
		k.unsaved, k.files = unsaved, ""
	}
	if k.stamps.Unchanged(k.readAt) && k.files != "" {
		return k.config, nil
	}
	// A lack of descriptors says nothing about files whose stamps are as they were.
	files, noDescriptor := k.digest()
	if files == k.files || noDescriptor && k.stamps.WasRoutine() && k.files != "" {
		return k.config, nil
	}
	config, err := k.load()
	switch k.files = ""; {
	case err == nil:
		k.fault = ""
		if after, _ := k.digest(); files == after {
			k.files = files
		}
	case k.config == nil:
		return nil, fmt.Errorf("TLS directory %s: %w", k.dir, err)
	case err.Error() != k.fault: // perhaps the certificate has been replaced and the key not yet
		if k.fault == "" {
			k.faultSince = k.readAt
		}
		k.fault = err.Error()
		slog.Warn("keeping the previous certificates", "dir", k.dir, "error", err)
	}
	k.config = config
	return config, nil
}

// TLSFault returns why the TLS directory is not in force as it stands, and would stop the next start. Readiness
// depends on it, since the process may be admitting a peer whom the directory shuts out. A fault counts
// once it has outlasted the copying of a few files.
func (n *Net) TLSFault() error {
	k := n.keys
	if k == nil {
		return nil
	}
	config, _ := k.current() // it has loaded before
	if err := checkCell(config.Certificates[0].Leaf, *k.cell.Load()); err != nil {
		return cell.Errorf(cell.Unavailable, "%s: %v: issue it again with the right --cell", FileIn(k.dir, CertFile), err)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.fault == "" || k.readAt.Sub(k.faultSince) < reloadEvery {
		return nil
	}
	return cell.Errorf(cell.Unavailable, "the TLS directory %s does not load, so its newest certificates or revocations are not in force: %s", k.dir, k.fault)
}

// digest spares parsing files that have not changed.
func (k *keyring) digest() (files string, noDescriptor bool) {
	sum := sha256.New()
	for _, name := range followedFiles {
		text, err := os.ReadFile(filepath.Join(k.dir, name))
		fmt.Fprintf(sum, "%v %d %s", err, len(text), text)
		noDescriptor = noDescriptor || disk.NoDescriptor(err)
	}
	return string(sum.Sum(nil)), noDescriptor
}

// load keeps the last of each part that fails, so that a half-made renewal holds up no revocation.
func (k *keyring) load() (*tls.Config, error) {
	pair, pairErr := LoadPair(k.dir)
	roots, rootsErr := loadRoots(k.dir)
	lists, listsErr := ReadRevocations(k.dir)
	if k.config != nil && pairErr == nil { // with another cell's certificate, a replica would be shut out of its own
		pairErr = checkCell(pair.Leaf, *k.cell.Load())
	}
	if k.config != nil && pairErr != nil {
		pair = k.config.Certificates[0]
	}
	if k.config != nil && (rootsErr != nil || roots.Equal(k.config.RootCAs)) {
		roots = k.config.RootCAs // the same pool, so that open connections need no second look
	}
	k.revoked.add(lists)
	k.noteLists(listsErr)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{pair},
		RootCAs: roots, ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert, VerifyConnection: k.refuse,
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}, cmp.Or(pairErr, rootsErr, listsErr)
}

// refuse fails a peer whose chain is valid, but revoked or for a role that its CA may not give.
func (k *keyring) refuse(peer tls.ConnectionState) error {
	if err := refuseJoinedRole(peer.PeerCertificates); err != nil {
		return err
	}
	return k.revoked.refuse(peer)
}

// clientConfig trusts only a server of that name and role, so a host cannot pose as the store.
func (k *keyring) clientConfig(server string, role, otherRole Role) (*tls.Config, error) {
	config, err := k.current()
	if err := errors.Join(err, k.unsureAsReplica()); err != nil {
		return nil, err
	}
	config = config.Clone()
	config.ServerName = server
	refuseRevoked := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if peer := PeerOfCertificate(state.PeerCertificates[0]); peer.Role != role && peer.Role != cmp.Or(otherRole, role) {
			return &tls.CertificateVerificationError{Err: fmt.Errorf("the server is %s, not a %s", peer, role)}
		}
		if err := checkCell(state.PeerCertificates[0], k.wantedCell()); err != nil {
			return &tls.CertificateVerificationError{Err: err}
		}
		return refuseRevoked(state)
	}
	return config, nil
}
