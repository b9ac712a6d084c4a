package certs

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// Revoke adds certificates to the CA's list. Other CAs' lists in that file stay.
func Revoke(caDir string, revoked []*x509.Certificate) error {
	return withAuthority(caDir, func(a *authority) error { return a.revoke(revoked) })
}

func (a *authority) revoke(revoked []*x509.Certificate) error {
	for _, cert := range revoked {
		if err := a.checkIssued(cert); err != nil {
			return err
		}
	}
	for _, cert := range revoked {
		if err := a.noteRevoked(cert); err != nil {
			return err
		}
	}
	return a.publish()
}

func (a *authority) checkIssued(cert *x509.Certificate) error {
	if !cert.IsCA && slices.ContainsFunc(a.signers, func(ca tls.Certificate) bool { return cert.CheckSignatureFrom(ca.Leaf) == nil }) {
		return nil
	}
	issued, err := records(a.lineage, issuedDir) // by an earlier CA, whose key is gone
	if err == nil && !slices.ContainsFunc(issued, cert.Equal) {
		err = fmt.Errorf("the CA in %s did not issue the certificate %X of %q", a.dir, cert.SerialNumber, cert.Subject.CommonName)
	}
	return err
}

func (a *authority) noteRevoked(cert *x509.Certificate) error {
	if !a.locked {
		return errNotLocked
	}
	a.revoked = append(a.revoked, cert)
	return record(a.dir, revokedDir, cert.Raw)
}

// uncopied returns what the lists name, and revokedDir lacks.
func (a *authority) uncopied(lists ...*x509.RevocationList) link.Revoked {
	listed := link.RevokedBy(lists...)
	for _, cert := range a.revoked {
		listed.Remove(cert)
	}
	return listed
}

// completeRevoked fills revokedDir, which release 0.2 did not keep.
func (a *authority) completeRevoked() error {
	lacking := a.uncopied(a.lists...)
	if len(lacking) == 0 {
		return nil
	}
	issued, err := records(a.lineage, issuedDir)
	for _, cert := range issued {
		if err == nil && lacking.Has(cert) {
			err = a.noteRevoked(cert)
		}
	}
	return err
}

// refuseRevokedKey fails for the key of a revoked certificate, under whatever name. It fails for any key
// if an earlier CA has revoked some, and its directory, which says which, has been left behind.
func (a *authority) refuseRevokedKey(key crypto.PublicKey) error {
	for _, cert := range a.revoked {
		if its, ok := cert.PublicKey.(interface{ Equal(crypto.PublicKey) bool }); ok && its.Equal(key) {
			return fmt.Errorf("its key is that of the revoked certificate %X of %s: make a new one with `plimsoll certs request` in an empty directory", cert.SerialNumber, link.PeerOfCertificate(cert))
		}
	}
	for _, list := range a.lists {
		earlier := strings.HasPrefix(list.Issuer.CommonName, caName) && !bytes.Equal(list.RawIssuer, a.signers[0].Leaf.RawSubject)
		if earlier && len(a.lineage) == 1 && len(a.uncopied(list)) > 0 {
			return fmt.Errorf("its key may be one that %q revoked: move that CA's directory to %s; if it is lost, make an empty one there, and sign only requests with new keys",
				list.Issuer.CommonName, filepath.Join(a.dir, previousDir))
		}
	}
	return nil
}

// publish makes the CA's list name all that is known to be revoked, even if the file was lost or is an old one.
func (a *authority) publish() error {
	lists, changed := slices.Clone(a.own), false
	for _, list := range a.lists[len(a.own):] {
		if !link.RevokedBy(lists...).Covers(list) {
			lists, changed = append(lists, list), true
		}
	}
	listed := link.RevokedBy(lists...)
	unlisted := slices.DeleteFunc(slices.Clone(a.revoked), listed.Has)
	for _, ca := range a.signers {
		its := func(cert *x509.Certificate) bool { return link.CanRevoke(ca.Leaf, cert) }
		if !slices.ContainsFunc(unlisted, its) {
			continue
		}
		next, err := relist(ca, lists, unlisted)
		if err != nil {
			return err
		}
		lists = slices.DeleteFunc(lists, func(list *x509.RevocationList) bool { return bytes.Equal(list.RawIssuer, next.RawIssuer) })
		lists, unlisted, changed = append(lists, next), slices.DeleteFunc(unlisted, its), true
	}
	if changed && !a.locked {
		return errNotLocked
	}
	if changed {
		if err := writeLists(a.dir, lists); err != nil {
			return err
		}
	}
	return a.refuseTrusted(unlisted)
}

// refuseTrusted fails if processes would accept one of these certificates, which no key at hand can list.
func (a *authority) refuseTrusted(unlisted []*x509.Certificate) error {
	trusted := link.Authorities(a.dir)
	for _, cert := range unlisted {
		if link.IsJoined(cert) { // neither its dates nor its CA matter, since the key can join again
			return fmt.Errorf("the CA in %s: %s lacks the revoked %q, which only a joining CA can list: make one with `plimsoll certs signer`",
				a.dir, link.RevokedFile, cert.Subject.CommonName)
		}
		if time.Now().Before(cert.NotAfter) && slices.ContainsFunc(trusted, func(ca *x509.Certificate) bool { return cert.CheckSignatureFrom(ca) == nil }) {
			return fmt.Errorf("the CA in %s: %s lacks the revoked certificate %X of %s, which only %q can list: move that CA's directory to %s, or take it out of %s",
				a.dir, link.RevokedFile, cert.SerialNumber, link.PeerOfCertificate(cert), cert.Issuer.CommonName, filepath.Join(a.dir, previousDir), link.CAFile)
		}
	}
	return nil
}

// relist signs one list of all that is on ca's own lists, and of those certificates that it can revoke.
func relist(ca tls.Certificate, lists []*x509.RevocationList, certs []*x509.Certificate) (*x509.RevocationList, error) {
	now := time.Now()
	next := &x509.RevocationList{Number: big.NewInt(now.UnixNano()), ThisUpdate: now, NextUpdate: ca.Leaf.NotAfter}
	if next.NextUpdate.Before(now) { // an earlier CA may have expired
		next.NextUpdate = now
	}
	seen := map[string]bool{}
	add := func(its bool, entry x509.RevocationListEntry) {
		if serial := entry.SerialNumber.String(); its && !seen[serial] {
			seen[serial], next.RevokedCertificateEntries = true, append(next.RevokedCertificateEntries, entry)
		}
	}
	for _, list := range lists {
		for _, entry := range list.RevokedCertificateEntries {
			add(bytes.Equal(list.RawIssuer, ca.Leaf.RawSubject), entry)
		}
	}
	for _, cert := range certs {
		add(link.CanRevoke(ca.Leaf, cert), x509.RevocationListEntry{SerialNumber: cert.SerialNumber, RevocationTime: now})
	}
	ca.Leaf.KeyUsage |= x509.KeyUsageCRLSign // which a CA of release 0.1 lacks
	der, err := x509.CreateRevocationList(rand.Reader, next, ca.Leaf, ca.PrivateKey.(crypto.Signer))
	if err != nil {
		return nil, err
	}
	return x509.ParseRevocationList(der)
}
