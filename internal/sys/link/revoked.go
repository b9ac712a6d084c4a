package link

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// KeepRevocations makes revocations outlast this process and RevokedFile, by a copy in dir once that exists.
func (n *Net) KeepRevocations(dir string) {
	if n.keys != nil {
		n.keys.revoked.keepIn(filepath.Join(dir, disk.KeptRevocations))
		lists, _ := ReadRevocations(n.keys.dir) // the keyring reports its faults
		n.keys.revoked.add(lists)               // which logs what the file has lost meanwhile
	}
}

// RevocationKeeper does what Net.KeepRevocations does, for a program that reads the lists itself.
type RevocationKeeper struct{ seen revocations }

// NewRevocationKeeper keeps its copy in dir, or only in memory if dir is empty.
func NewRevocationKeeper(dir string) *RevocationKeeper {
	k := new(RevocationKeeper)
	if dir != "" {
		k.seen.keepIn(filepath.Join(dir, disk.KeptRevocations))
	}
	return k
}

// Keep takes the present lists, and returns every certificate which has ever been on one.
func (k *RevocationKeeper) Keep(lists []*x509.RevocationList) Revoked {
	k.seen.add(lists)
	k.seen.save()
	k.seen.mu.Lock()
	defer k.seen.mu.Unlock()
	return k.seen.set
}

// Revoked is a set of certificates.
type Revoked map[certificateID]bool

type certificateID struct{ issuer, serial string }

// issuerID takes all joining CAs for one issuer. A joined host has the same serial number under each of them, and may hold
// an earlier joining CA's certificate when it is revoked.
func issuerID(name pkix.Name, raw []byte) string {
	if strings.HasPrefix(name.CommonName, JoiningCAName) {
		return JoiningCAName
	}
	return string(raw)
}

// CanRevoke reports whether a list that ca signs counts for the certificate.
func CanRevoke(ca, cert *x509.Certificate) bool {
	return issuerID(ca.Subject, ca.RawSubject) == issuerID(cert.Issuer, cert.RawIssuer)
}

// RevokedBy returns the certificates on the lists.
func RevokedBy(lists ...*x509.RevocationList) Revoked {
	set := Revoked{}
	for _, list := range lists {
		issuer := issuerID(list.Issuer, list.RawIssuer)
		for _, entry := range list.RevokedCertificateEntries {
			set[certificateID{issuer, entry.SerialNumber.String()}] = true
		}
	}
	return set
}

// Has reports whether the certificate is in the set.
func (set Revoked) Has(cert *x509.Certificate) bool {
	return len(set) > 0 && set[certificateID{issuerID(cert.Issuer, cert.RawIssuer), cert.SerialNumber.String()}]
}

// HasJoined reports whether any joining CA has listed the serial number.
func (set Revoked) HasJoined(serial *big.Int) bool {
	return set[certificateID{JoiningCAName, serial.String()}]
}

// Remove takes the certificate out of the set.
func (set Revoked) Remove(cert *x509.Certificate) {
	delete(set, certificateID{issuerID(cert.Issuer, cert.RawIssuer), cert.SerialNumber.String()})
}

// Covers reports whether all that the list names is in the set.
func (set Revoked) Covers(list *x509.RevocationList) bool {
	for id := range RevokedBy(list) {
		if !set[id] {
			return false
		}
	}
	return true
}

// revocations is all that a process has seen revoked. It never shrinks, whatever becomes of the file.
type revocations struct {
	mu      sync.Mutex
	lists   []*x509.RevocationList // each has a certificate that those before it lack
	set     Revoked                // replaced, never changed
	missing int                    // how many of those RevokedFile lacked when it was last read

	path    string // of the copy, or empty
	unsaved bool
	fault   string // the last failure to save that was logged
}

// saving serializes the Nets of one process, which may share a copy.
var saving sync.Mutex

// refuse fails a peer whose certificate, or one that it sent with it, is revoked.
func (r *revocations) refuse(peer tls.ConnectionState) error {
	r.mu.Lock()
	set := r.set
	r.mu.Unlock()
	if i := slices.IndexFunc(peer.PeerCertificates, set.Has); i >= 0 {
		cert := peer.PeerCertificates[i]
		err := fmt.Errorf("the certificate %X of %q is revoked in %s", cert.SerialNumber, cert.Subject.CommonName, RevokedFile)
		return &tls.CertificateVerificationError{UnverifiedCertificates: peer.PeerCertificates, Err: err}
	}
	return nil
}

// add takes what can be read of RevokedFile.
func (r *revocations) add(lists []*x509.RevocationList) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.merge(lists)
	missing := len(r.set) - len(RevokedBy(lists...))
	if missing > r.missing {
		slog.Warn(RevokedFile+" lacks certificates that it had, which stay revoked: copy it from the CA again", "certificates", missing)
	}
	r.missing = missing
}

func (r *revocations) merge(lists []*x509.RevocationList) {
	var needed []*x509.RevocationList
	set := Revoked{}
	for _, list := range slices.Concat(lists, r.lists) {
		before := len(set)
		if maps.Copy(set, RevokedBy(list)); len(set) > before {
			needed = append(needed, list)
		}
	}
	if len(set) > len(r.set) {
		r.lists, r.set, r.unsaved = needed, set, true
	}
}

func (r *revocations) keepIn(path string) {
	r.mu.Lock()
	r.path, r.unsaved = path, true
	r.mu.Unlock()
	r.save()
}

// save makes the copy and this set each hold the other. After a failure the next call tries again.
func (r *revocations) save() {
	r.mu.Lock()
	path, due := r.path, r.unsaved && r.path != ""
	r.unsaved = r.unsaved && !due
	r.mu.Unlock()
	if !due {
		return
	}
	err := r.exchange(path)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		return
	}
	if r.unsaved = true; err.Error() != r.fault && !errors.Is(err, fs.ErrNotExist) {
		r.fault = err.Error()
		slog.Warn("cannot keep a copy of the revocations yet", "error", err)
	}
}

func (r *revocations) exchange(path string) error {
	saving.Lock()
	defer saving.Unlock()
	old, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	kept, err := parseRevocations(old, nil)
	if err != nil && len(old) > 0 {
		slog.Error("the copy of the revocations is damaged: see that "+RevokedFile+" has them all", "file", path)
	}
	var text []byte
	r.mu.Lock()
	r.merge(kept)
	for _, list := range r.lists {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: RevocationBlock, Bytes: list.Raw})...)
	}
	whole := len(RevokedBy(kept...)) == len(r.set) && err == nil
	r.mu.Unlock()
	if whole || bytes.Equal(text, old) {
		return nil
	}
	return disk.Replace(disk.OS{}, path, text)
}
