package link

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"sync"
	"time"
)

// lapseMemory is how long a refused certificate explains its host's absence. An agent that is running
// tries every replica again well within it.
const lapseMemory = 30 * time.Second

// lapses remembers the hosts that were turned away for an expired certificate. Such a host cannot
// say so itself, and would pass for dead.
//
// A certificate is refused before its holder has proved that it has the key. So a lapse may explain a
// stall or keep the rescuer off, and must never move the watermark.
type lapses struct {
	mu     sync.Mutex
	byHost map[string]lapse // only names that the CA has signed, so it is bounded
}

type lapse struct{ expired, refused time.Time }

// noteHandshake takes a server's connection that has closed.
func (l *lapses) noteHandshake(conn *tls.Conn, keys *keyring) {
	// The handshake is over or the connection is closed, so this only repeats its result.
	if refusal, ok := errors.AsType[*tls.CertificateVerificationError](conn.Handshake()); ok {
		config, _ := keys.current() // it has loaded before
		l.note(refusal.UnverifiedCertificates, config.ClientCAs)
	}
}

// note takes a chain that has just been refused.
func (l *lapses) note(chain []*x509.Certificate, roots *x509.CertPool) {
	peer, now := PeerOfCertificate(chain[0]), time.Now()
	end, genuine := expiry(chain, roots)
	if peer.Role != Host || !genuine || !now.After(end) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byHost == nil {
		l.byHost = map[string]lapse{}
	}
	if !l.byHost[peer.Name].expired.Equal(end) {
		slog.Warn("refusing a host whose certificate has expired", "host", peer.Name, "expired", end)
	}
	l.byHost[peer.Name] = lapse{end, now}
}

// forget takes a peer that has been let in.
func (l *lapses) forget(peer Peer) {
	if peer.Role != Host {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.byHost, peer.Name)
}

// Lapsed returns when a host's certificate expired, if this process has lately turned it away for that.
func (n *Net) Lapsed(host string) (expired time.Time, ok bool) {
	n.lapses.mu.Lock()
	defer n.lapses.mu.Unlock()
	l, ok := n.lapses.byHost[host]
	return l.expired, ok && time.Since(l.refused) < lapseMemory
}
