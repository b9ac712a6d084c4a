package link

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// reviewer looks again at a Net's connections, of both directions, every reloadEvery. A stream lasts
// for months, so it would otherwise outlive its peer's certificate and the CA that signed it.
type reviewer struct {
	keys  *keyring
	dates *dates
	beat  clock.Beat

	wasUnsure bool // the keyring was, at the last review

	mu        sync.Mutex
	open      map[*reviewedConn]*admission
	listeners int
	ticking   bool // while there is a connection or a listener, so a Net needs no closing
}

// reviewedConn is a socket under TLS. It is reviewed from its handshake until it is closed.
type reviewedConn struct {
	net.Conn
	by     *reviewer
	closed bool // under by.mu
}

// NetConn returns the connection that c wraps.
func (c *reviewedConn) NetConn() net.Conn { return c.Conn }

func (c *reviewedConn) Close() error {
	c.by.mu.Lock()
	c.closed = true
	delete(c.by.open, c)
	c.by.mu.Unlock()
	return c.Conn.Close()
}

// secure returns config for this connection's handshake.
func (c *reviewedConn) secure(config *tls.Config, inbound bool) *tls.Config {
	verify, config := config.VerifyConnection, config.Clone()
	// The library checks a chain at one time only. Where one is enough, its alerts tell the peer more.
	_, twoTimes := c.by.dates.other()
	if twoTimes {
		config.InsecureSkipVerify, config.ClientAuth = true, tls.RequireAnyClientCert
	}
	config.VerifyConnection = func(state tls.ConnectionState) (err error) {
		if twoTimes {
			if state.VerifiedChains, err = c.by.verifyPeer(state.PeerCertificates, config, inbound); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
		}
		if err := verify(state); err != nil {
			return err
		}
		admitted := &admission{chain: state.PeerCertificates, inbound: inbound, roots: config.RootCAs, until: lastingEnd(state.VerifiedChains)}
		c.by.change(func() {
			if !c.closed {
				c.by.open[c] = admitted
			}
		})
		return nil
	}
	return config
}

// verifyPeer makes the checks of a handshake that the library has been told to leave out.
func (r *reviewer) verifyPeer(chain []*x509.Certificate, config *tls.Config, inbound bool) ([][]*x509.Certificate, error) {
	if inbound {
		return r.dates.verify(chain, config.ClientCAs, x509.ExtKeyUsageClientAuth)
	}
	if err := chain[0].VerifyHostname(config.ServerName); err != nil {
		return nil, err
	}
	return r.dates.verify(chain, config.RootCAs, x509.ExtKeyUsageServerAuth)
}

// listen keeps the directory followed until stop, so that a server with no connection misses no revocation.
func (r *reviewer) listen() (stop func()) {
	r.change(func() { r.listeners++ })
	return func() { r.change(func() { r.listeners-- }) }
}

func (r *reviewer) change(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if do(); !r.ticking && len(r.open)+r.listeners > 0 {
		r.ticking = true
		time.AfterFunc(r.beat.Until(reloadEvery), r.review)
	}
}

// review closes the connections whose peers are no longer trusted.
func (r *reviewer) review() {
	config, _ := r.keys.loadedWithin(0) // it has loaded before
	r.mu.Lock()
	open := maps.Clone(r.open)
	r.mu.Unlock()
	own := errors.Join(r.checkOwn(config), r.keys.unsureAsReplica())
	unsure := r.keys.unsure()
	for conn, admitted := range open {
		err := admitted.verify(config, r.dates)
		if !admitted.inbound {
			err = cmp.Or(err, own)
		} else if !r.wasUnsure { // later connections can only ask why
			err = cmp.Or(err, unsure)
		}
		if err != nil {
			_ = conn.Close() // it may have closed already
			slog.Warn("closing a connection whose certificate is no longer valid", "peer", PeerOfCertificate(admitted.chain[0]).String(), "error", err)
		}
	}
	r.wasUnsure = unsure != nil
	r.change(func() { r.ticking = false })
	r.keys.revoked.save() // last, so that a slow disk delays no review
}

// checkOwn fails if this is a replica whose certificate has expired. Its peers may have admitted it under an
// earlier one that lasts longer, and it would go on leading though no host or reader could connect.
func (r *reviewer) checkOwn(config *tls.Config) error {
	chain := ownChain(config)
	if !PeerOfCertificate(chain[0]).Is(Replica) || !time.Now().After(firstEnd(chain)) {
		return nil
	}
	if _, err := r.dates.verify(chain, config.RootCAs, x509.ExtKeyUsageClientAuth); err != nil {
		return fmt.Errorf("this replica's own: %w", err)
	}
	return nil
}

type admission struct {
	chain   []*x509.Certificate
	inbound bool
	roots   *x509.CertPool // that it was last verified against
	until   time.Time      // the end of what was verified then
}

// verify leaves the expiry of a server's certificate aside, so that a host's wrong clock does not cut it off.
func (a *admission) verify(config *tls.Config, dates *dates) error {
	if err := config.VerifyConnection(tls.ConnectionState{PeerCertificates: a.chain}); err != nil {
		return err
	}
	switch roots := config.RootCAs; {
	case roots == a.roots && (!a.inbound || !time.Now().After(a.until)):
	case a.inbound:
		paths, err := dates.verify(a.chain, roots, x509.ExtKeyUsageClientAuth)
		if err != nil {
			return err
		}
		a.roots, a.until = roots, lastingEnd(paths)
	default:
		if _, genuine := expiry(a.chain, roots); !genuine {
			return errors.New("its authority is no longer in " + CAFile)
		}
		a.roots = roots
	}
	return nil
}
