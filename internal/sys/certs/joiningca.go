package certs

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// HostCAKeyFile is the joining CA's private key. It is in the CA's directory and in the signer's.
const HostCAKeyFile = "host-ca-key.pem"

const joiningCALife = 10 * 365 * 24 * time.Hour

// The DNS names that a joining CA gives. They are in a reserved domain, so no real server has them.
const (
	joiningDomain = "plimsoll.invalid"
	// SignerName is in the certificate that a signer serves with, and in no host's.
	SignerName = "signer." + joiningDomain
	// JoinedHostName is in every joined host's certificate, for a scraper to expect.
	JoinedHostName = "host." + joiningDomain
)

// JoiningCA is the authority that signs the certificates of hosts that join.
type JoiningCA struct{ pair tls.Certificate }

// LoadJoiningCA reads the joining CA from the CA's directory or a signer's.
func LoadJoiningCA(dir string) (*JoiningCA, error) {
	pair, err := link.LoadPairFrom(dir, link.HostCAFile, HostCAKeyFile)
	if err != nil {
		return nil, fmt.Errorf("%s holds no joining CA, which `plimsoll certs signer` makes: %w", dir, err)
	}
	return &JoiningCA{pair}, nil
}

// AddJoiningCA makes a joining CA in caDir, unless caDir has a joining CA's key already. Earlier joining CAs stay in
// link.HostCAFile, after the new one. Of the fleet's CA, caDir needs only the certificate.
func AddJoiningCA(caDir string) (added bool, err error) {
	if _, err := link.ReadRoots(caDir); err != nil {
		return false, fmt.Errorf("%s is not the directory of a CA, which `plimsoll certs ca` makes: %w", caDir, err)
	}
	lock, err := awaitLock(caDir)
	if err != nil {
		return false, err
	}
	defer lock.Close()
	if _, err := os.Stat(filepath.Join(caDir, HostCAKeyFile)); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	return true, newJoiningCA(caDir)
}

func newJoiningCA(dir string) error {
	earlier, err := link.ReadJoiningCAs(dir)
	if err != nil {
		return err
	}
	// A program that knows nothing of joining CAs takes no client from this CA, and no server at a real address.
	template := caTemplate(link.JoiningCAName)
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	template.PermittedDNSDomains = []string{joiningDomain, "localhost"}
	template.PermittedDNSDomainsCritical = true
	template.ExcludedIPRanges = []*net.IPNet{
		{IP: net.IPv4zero.To4(), Mask: net.CIDRMask(0, 32)},
		{IP: net.IPv6zero, Mask: net.CIDRMask(0, 128)},
	}
	der, key, err := selfSign(template, joiningCALife)
	if err != nil {
		return err
	}
	blocks := append([][]byte{der}, RawOf(earlier)...)
	if err := writePEM(filepath.Join(dir, link.HostCAFile), "CERTIFICATE", blocks...); err != nil {
		return err
	}
	return writeKey(filepath.Join(dir, HostCAKeyFile), key)
}

// IssueSigner fills a signer's directory. The directory gets the joining CA's key, and never the fleet CA's. Unless the
// fleet's CA is an outside one, the directory also gets a certificate with which to serve metrics at addrs. That
// certificate's role is host, since a signer can make hosts anyway.
func IssueSigner(caDir, dir string, addrs []string) error {
	ca, err := LoadJoiningCA(caDir)
	if err != nil {
		return err
	}
	if _, err = loadCA(caDir); errors.Is(err, fs.ErrNotExist) {
		err = withAuthorityOf(ca.pair, caDir, func(a *authority) error {
			if err := a.publish(); err != nil {
				return err
			}
			return withOutput(dir, func() error { return copyTrust(caDir, dir) })
		})
	} else {
		err = Issue(caDir, dir, Request{Role: link.Host, Name: "plimsoll-signer", Addrs: addrs, Valid: joiningCALife})
	}
	if err != nil {
		return err
	}
	return writeKey(filepath.Join(dir, HostCAKeyFile), ca.pair.PrivateKey)
}

// Certificate returns the joining CA's own certificate.
func (ca *JoiningCA) Certificate() *x509.Certificate { return ca.pair.Leaf }

// TokenKey returns the secret that authenticates join tokens. It is derived from the joining CA's private key.
func (ca *JoiningCA) TokenKey() ([]byte, error) {
	key, ok := ca.pair.PrivateKey.(*ecdsa.PrivateKey)
	if !ok {
		return nil, errors.New(HostCAKeyFile + " is not a key that `plimsoll certs` made")
	}
	secret, err := key.Bytes()
	if err != nil {
		return nil, err
	}
	return hkdf.Key(sha256.New, secret, nil, "plimsoll join token", sha256.Size)
}

// SignHost returns a certificate for a joined host. The caller must have checked that the name is the key's.
func (ca *JoiningCA) SignHost(name string, key crypto.PublicKey, valid time.Duration) ([]byte, error) {
	template := Request{Role: link.Host, Name: name}.template()
	template.SerialNumber = JoinedSerial(name)
	template.DNSNames = []string{JoinedHostName, "localhost"}
	return create(template, valid, key, ca.pair)
}

// ServerPair returns a new key and chain for a signer to serve with. The chain ends with the joining CA, since a new
// host has only that certificate's hash.
func (ca *JoiningCA) ServerPair() (*tls.Certificate, error) {
	key, err := newKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: SignerName}, DNSNames: []string{SignerName},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		NotBefore: ca.pair.Leaf.NotBefore, NotAfter: ca.pair.Leaf.NotAfter,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, ca.pair.Leaf, key.Public(), ca.pair.PrivateKey)
	return &tls.Certificate{Certificate: [][]byte{der, ca.pair.Leaf.Raw}, PrivateKey: key}, err
}

// RevokeJoined lists the serial number of a joined host or a join token as revoked. The CA has no copy of a joined
// host's certificates, so it records a stand-in certificate with that number, whose key is thrown away.
func RevokeJoined(caDir, name string, serial *big.Int) error {
	ca, err := LoadJoiningCA(caDir)
	if err != nil {
		return err
	}
	key, err := newKey()
	if err != nil {
		return err
	}
	der, err := create(&x509.Certificate{Subject: pkix.Name{CommonName: name}, SerialNumber: serial}, time.Nanosecond, key.Public(), ca.pair)
	if err != nil {
		return err
	}
	standIn, err := x509.ParseCertificate(der)
	if err != nil {
		return err
	}
	first, err := loadCA(caDir)
	if errors.Is(err, fs.ErrNotExist) { // the fleet's CA is an outside one
		first = ca.pair
	} else if err != nil {
		return err
	}
	return withAuthorityOf(first, caDir, func(a *authority) error { return a.revoke([]*x509.Certificate{standIn}) })
}
