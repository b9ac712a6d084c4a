package link

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"sync"
	"time"
)

// admitted is a listener's connections that have passed the handshake. A stream lasts for months,
// so without a second look it would outlive its certificate and the CA that signed it.
type admitted struct{ conns sync.Map } // from *tls.Conn to *admission

type admission struct {
	chain []*x509.Certificate
	roots *x509.CertPool // that it was last verified against
	until time.Time      // the end of what was verified then
}

func (a *admitted) add(conn *tls.Conn, state *tls.ConnectionState) {
	if _, ok := a.conns.Load(conn); !ok {
		a.conns.Store(conn, &admission{chain: state.PeerCertificates})
	}
}

// review closes the connections that a handshake would now refuse, until ctx ends.
func (a *admitted) review(ctx context.Context, keys *keyring, refused *lapses) {
	for tick := time.Tick(reloadEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		config, _ := keys.current() // it has loaded before
		now := time.Now()
		a.conns.Range(func(conn, entry any) bool {
			if err := entry.(*admission).verify(config, now); err != nil {
				slog.Warn("closing a connection whose certificate is no longer valid", "peer", PeerOfCertificate(entry.(*admission).chain[0]).String(), "error", err)
				refused.note(entry.(*admission).chain, config.ClientCAs)
				a.conns.Delete(conn)
				_ = conn.(*tls.Conn).NetConn().Close() // it may have closed already
			}
			return true
		})
	}
}

func (a *admission) verify(config *tls.Config, now time.Time) error {
	if err := config.VerifyConnection(tls.ConnectionState{PeerCertificates: a.chain}); err != nil {
		return err
	}
	roots := config.ClientCAs
	if roots == a.roots && !now.After(a.until) {
		return nil
	}
	paths, err := verifyChain(a.chain, roots, now, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return err
	}
	a.roots, a.until = roots, lastingEnd(paths)
	return nil
}
