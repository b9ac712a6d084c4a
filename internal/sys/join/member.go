package join

import (
	"bytes"
	"context"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// Config says how a host joins.
type Config struct {
	Signer    string       // https://host:port
	TokenFile string       // needed only while Dir has no certificate, or when a CA is replaced
	Dir       string       // the host's TLS directory, which is made if need be
	Log       *slog.Logger // required by Join
}

// CheckNames refuses a Signer or a TokenFile that cannot be right. It reads no file.
func (c Config) CheckNames() error {
	if _, err := endpointOf(c.Signer); err != nil {
		return err
	}
	return CheckTokenPath(c.TokenFile)
}

// Check returns why the host could not join or renew, as far as its own files show. It changes nothing.
func (c Config) Check() error {
	m, err := open(c)
	if err != nil || m.cert != nil {
		return err
	}
	_, err = m.token()
	return err
}

// Member is a host that has a certificate from a joining CA.
type Member struct {
	cfg      Config
	endpoint string
	name     string
	key      crypto.Signer
	cert     *x509.Certificate // the one in use; nil until the host has joined
	renewed  *link.Renewed

	failingSince atomic.Pointer[time.Time] // the first failed renewal since the last success, or nil
}

// open takes the host's identity from its directory, if the directory has a certificate.
func open(cfg Config) (*Member, error) {
	endpoint, err := endpointOf(cfg.Signer)
	if err != nil {
		return nil, err
	}
	m := &Member{cfg: cfg, endpoint: endpoint}
	cert, _ := certs.Read(link.FileIn(cfg.Dir, link.CertFile)) // joining again replaces a damaged certificate
	if cert == nil {
		return m, nil
	}
	if !link.IsJoined(cert) {
		return nil, fmt.Errorf("%s has a certificate for %v that no signer gave, and joining would replace it: a host with such a certificate needs --host, and not --join", cfg.Dir, link.PeerOfCertificate(cert))
	}
	pair, err := link.LoadPair(cfg.Dir)
	if err != nil {
		return nil, fmt.Errorf("%s lacks the key of %v, and a new key would have another name: put the key back, or land the journal with `plimsoll host adopt` and start with empty directories: %w", cfg.Dir, link.PeerOfCertificate(cert), err)
	}
	m.cert, m.key, m.name = cert, pair.PrivateKey.(crypto.Signer), cert.Subject.CommonName
	return m, nil
}

// Join returns at once if the host has joined before, even if its certificate has expired, so that the host can save events
// with no signer. Otherwise it tries until the signer grants or refuses a certificate, or ctx ends.
func Join(ctx context.Context, cfg Config) (*Member, error) {
	m, err := open(cfg)
	if err != nil {
		return nil, err
	}
	m.renewed = link.Renew(cfg.Dir)
	// Such a list would stop the host from saving events. The journal keeps what was revoked, and the signer sends the list again.
	if _, fault := link.ReadRevocations(cfg.Dir); fault != nil && os.Remove(filepath.Join(cfg.Dir, link.RevokedFile)) == nil {
		cfg.Log.Warn("removed a revocation list that does not load", "error", fault)
	}
	if m.cert != nil {
		if _, err := link.ReadRoots(cfg.Dir); err != nil {
			return nil, fmt.Errorf("TLS directory %s: %w; remove %s there, and a token with the same prefix gives the host its name again", cfg.Dir, err, link.CertFile)
		}
		return m, nil
	}
	token, err := m.token()
	if err != nil {
		return nil, err
	}
	if m.key, err = certs.EnsureKey(cfg.Dir); err != nil {
		return nil, err
	}
	if m.name, err = certs.JoinedName(token.Prefix, m.key.Public()); err != nil {
		return nil, err
	}
	if err := m.awaitFirst(ctx); err != nil {
		return nil, fmt.Errorf("joining at %s: %w", cfg.Signer, err)
	}
	cfg.Log.Info("this host has joined", "host", m.name, "until", m.cert.NotAfter)
	return m, nil
}

// Name returns the host's name.
func (m *Member) Name() string { return m.name }

// token reads the file each time, so a new token needs no restart.
func (m *Member) token() (Token, error) {
	if m.cfg.TokenFile == "" {
		return Token{}, errors.New("a host that has not joined needs --join-token-file")
	}
	return ReadToken(m.cfg.TokenFile)
}

// obtain makes one attempt to get a certificate and install it.
func (m *Member) obtain(ctx context.Context) error {
	subject := pkix.Name{CommonName: m.name, OrganizationalUnit: []string{string(link.Host)}}
	asked, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: subject}, m.key)
	if err != nil {
		return err
	}
	token, tokenErr := m.token()
	held, _ := link.ReadRoots(m.cfg.Dir) // if those are missing or damaged, the token's pins remain
	pins := slices.Concat(pinsOf(held), token.Pins)
	byToken := func() error {
		return m.exchange(ctx, request{Request: asked, Token: token.Secret()}, token.Pins)
	}
	if m.cert == nil && tokenErr != nil {
		return tokenErr
	}
	if m.cert == nil {
		return byToken()
	}
	refusal := m.exchange(ctx, request{Request: asked, Certificate: m.cert.Raw}, pins)
	if cell.CodeOf(refusal) != cell.Forbidden || tokenErr != nil {
		return refusal
	}
	// The joining CA may have been replaced. A token with the same prefix gives this key the same name.
	if err := byToken(); err != nil {
		return fmt.Errorf("%w; and with the token: %w", refusal, err)
	}
	return nil
}

// exchange sends a request, and installs the grant.
func (m *Member) exchange(ctx context.Context, req request, pins []string) error {
	granted, err := call(ctx, m.endpoint, pins, req)
	if err != nil {
		return err
	}
	roots, lists, err := granted.trusted(pins)
	if err != nil {
		return err
	}
	cert, err := x509.ParseCertificate(granted.Certificate)
	if err != nil {
		return fmt.Errorf("the signer's certificate: %w", err)
	}
	if err := m.checkSuccessor(cert); err != nil {
		return err
	}
	unsaved := certs.JoinedFiles(cert, roots)
	switch err := certs.InstallJoined(m.cfg.Dir, unsaved, lists); {
	case err == nil:
		unsaved = nil
	case m.cert == nil:
		return err
	default: // a full disk gets room only by shipping
		m.cfg.Log.Warn("the renewed certificate cannot be saved, so it is kept in memory", "error", err)
	}
	m.cert = cert
	m.renewed.Installed(unsaved)
	return nil
}

// checkSuccessor refuses a certificate that would leave the host worse off. Without this check, a signer with a wrong
// clock would replace every working certificate in the fleet within an hour. The wrong clock may be the host's own,
// so a certificate that the cell turns away does not count as working.
func (m *Member) checkSuccessor(next *x509.Certificate) error {
	key, err := x509.MarshalPKIXPublicKey(m.key.Public())
	if err != nil {
		return err
	}
	own := link.Peer{Role: link.Host, Name: m.name}
	if link.PeerOfCertificate(next) != own || !link.IsJoined(next) || !bytes.Equal(next.RawSubjectPublicKeyInfo, key) {
		return errors.New("the signer gave a certificate that is not for this host's name and key")
	}
	if m.cert != nil && m.isInDate(m.cert) && !m.renewed.Refused() && !m.isInDate(next) {
		return fmt.Errorf("the signer gave a certificate that is valid only from %s to %s: its clock or this host's is wrong",
			next.NotBefore.Format(time.RFC3339), next.NotAfter.Format(time.RFC3339))
	}
	return nil
}

func (m *Member) isInDate(cert *x509.Certificate) bool {
	return slices.ContainsFunc(m.renewed.Times(), func(now time.Time) bool { return !now.Before(cert.NotBefore) && !now.After(cert.NotAfter) })
}
