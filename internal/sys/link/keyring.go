package link

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// The files of a TLS directory.
const (
	CAFile   = "ca.pem"
	CertFile = "cert.pem"
	KeyFile  = "key.pem"
	// RevokedFile has certificate revocation lists, and need not exist.
	RevokedFile = "crl.pem"
)

// reloadEvery is how long the files' content is trusted before they are read again.
const reloadEvery = time.Second

// keyring follows a TLS directory as its files are replaced.
type keyring struct {
	dir string

	mu     sync.Mutex
	config *tls.Config // the last that loaded
	readAt time.Time
	fault  string // the last that was logged
}

func (k *keyring) current() (*tls.Config, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.config != nil && time.Since(k.readAt) < reloadEvery {
		return k.config, nil
	}
	k.readAt = time.Now()
	config, err := k.load()
	switch {
	case err == nil:
		k.config, k.fault = config, ""
	case k.config == nil:
		return nil, fmt.Errorf("TLS directory %s: %w", k.dir, err)
	case err.Error() != k.fault: // perhaps the certificate has been replaced and the key not yet
		k.fault = err.Error()
		slog.Warn("keeping the previous certificates", "dir", k.dir, "error", err)
	}
	return k.config, nil
}

func (k *keyring) load() (*tls.Config, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(k.dir, CertFile), filepath.Join(k.dir, KeyFile))
	if err != nil {
		return nil, err
	}
	ca, err := os.ReadFile(filepath.Join(k.dir, CAFile))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(ca) {
		return nil, errors.New(CAFile + " holds no certificate")
	}
	if k.config != nil && roots.Equal(k.config.RootCAs) {
		roots = k.config.RootCAs // so that open connections need no second look
	}
	revoked, err := loadRevoked(k.dir)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{pair},
		RootCAs: roots, ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert, VerifyConnection: revoked.refuse,
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}, nil
}

// clientConfig trusts only a server of that name and role, so a host cannot pose as the store.
func (k *keyring) clientConfig(server string, role Role) (*tls.Config, error) {
	config, err := k.current()
	if err != nil {
		return nil, err
	}
	config = config.Clone()
	config.ServerName = server
	refuseRevoked := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if peer := PeerOfCertificate(state.PeerCertificates[0]); peer.Role != role {
			return &tls.CertificateVerificationError{Err: fmt.Errorf("the server is %s, not a %s", peer, role)}
		}
		return refuseRevoked(state)
	}
	return config, nil
}
