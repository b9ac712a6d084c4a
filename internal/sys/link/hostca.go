package link

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
)

const (
	// HostCAFile has the certificates of joining CAs, and need not exist in a TLS directory. A joining CA's key is
	// online, in the signer, so only the role Host is accepted from a joining CA. See journal/480-joining.md.
	HostCAFile = "host-ca.pem"
	// JoiningCAName begins the common name of every joining CA.
	JoiningCAName = "Plimsoll joining CA "
)

// IsJoiningCA reports whether a certificate is a joining CA's. loadRoots says why its usage matters.
func IsJoiningCA(ca *x509.Certificate) bool {
	onlyServers := slices.Equal(ca.ExtKeyUsage, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth})
	return strings.HasPrefix(ca.Subject.CommonName, JoiningCAName) && ca.IsCA && onlyServers
}

// IsJoined reports whether a certificate names a joining CA as its issuer.
func IsJoined(cert *x509.Certificate) bool {
	return strings.HasPrefix(cert.Issuer.CommonName, JoiningCAName)
}

// refuseJoinedRole fails for a certificate in which a joining CA gives any role but Host.
func refuseJoinedRole(chain []*x509.Certificate) error {
	peer := PeerOfCertificate(chain[0])
	if !IsJoined(chain[0]) || peer.Role == Host {
		return nil
	}
	err := fmt.Errorf("a joining CA can give only the role host, and this certificate is for %s", peer)
	return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
}

// ParseCertificates returns the certificates in PEM text, and passes over everything else.
func ParseCertificates(text []byte) (certs []*x509.Certificate) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			certs = append(certs, cert)
		}
	}
	return certs
}

// ReadRoots returns the certificates in a directory's CAFile, followed by the certificates in its HostCAFile.
func ReadRoots(dir string) ([]*x509.Certificate, error) {
	text, err := ReadPEM(FileIn(dir, CAFile))
	if err != nil {
		return nil, err
	}
	roots := ParseCertificates(text)
	if len(roots) == 0 {
		return nil, errors.New(CAFile + " holds no certificate")
	}
	joining, err := ReadJoiningCAs(dir)
	return append(roots, joining...), err
}

// ReadJoiningCAs returns the certificates in a directory's HostCAFile, or none if there is no such file.
func ReadJoiningCAs(dir string) ([]*x509.Certificate, error) {
	text, err := ReadPEM(filepath.Join(dir, HostCAFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	joining := ParseCertificates(text)
	if len(joining) == 0 || slices.ContainsFunc(joining, func(ca *x509.Certificate) bool { return !IsJoiningCA(ca) }) {
		return nil, fmt.Errorf("%s must hold joining CAs only, whose common name begins with %q and whose only extended key usage is server authentication", HostCAFile, JoiningCAName)
	}
	return joining, nil
}

// loadRoots returns the authorities that a directory trusts.
//
// A joining CA's certificate does not allow client authentication. So a program that lacks refuseJoinedRole, as
// release 0.3 does, admits no caller under a joining CA, even if the CA has been put in CAFile. loadRoots lifts
// that restriction, in memory only. It also lets a joining CA sign no other CA, so that IsJoined is true of every
// certificate that is valid under a joining CA.
func loadRoots(dir string) (*x509.CertPool, error) {
	roots, err := ReadRoots(dir)
	pool := x509.NewCertPool()
	for _, root := range roots {
		if IsJoiningCA(root) {
			root.ExtKeyUsage = append(root.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
			root.MaxPathLen, root.MaxPathLenZero = 0, true
		}
		pool.AddCert(root)
	}
	return pool, err
}
