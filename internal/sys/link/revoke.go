package link

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// admitted is a listener's connections that have passed the handshake. A stream lasts for months,
// so without a second look it would outlive its certificate and the CA that signed it.
type admitted struct{ conns sync.Map } // from *tls.Conn to *admission

type admission struct {
	chain []*x509.Certificate
	roots *x509.CertPool // that it was last verified against
}

func (a *admitted) add(conn *tls.Conn, state *tls.ConnectionState) {
	if _, ok := a.conns.Load(conn); !ok {
		a.conns.Store(conn, &admission{chain: state.PeerCertificates})
	}
}

// review closes the connections that a handshake would now refuse, until ctx ends.
func (a *admitted) review(ctx context.Context, keys *keyring) {
	for tick := time.Tick(reloadEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		config, _ := keys.current() // it has loaded before
		now := time.Now()
		a.conns.Range(func(conn, entry any) bool {
			if err := entry.(*admission).verify(config.ClientCAs, now); err != nil {
				slog.Warn("closing a connection whose certificate is no longer valid", "peer", peerOfCertificate(entry.(*admission).chain[0]).String(), "error", err)
				a.conns.Delete(conn)
				_ = conn.(*tls.Conn).NetConn().Close() // it may have closed already
			}
			return true
		})
	}
}

func (a *admission) verify(roots *x509.CertPool, now time.Time) error {
	if roots == a.roots && !now.After(a.chain[0].NotAfter) {
		return nil
	}
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), CurrentTime: now, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for _, cert := range a.chain[1:] {
		options.Intermediates.AddCert(cert)
	}
	a.roots = roots
	_, err := a.chain[0].Verify(options)
	return err
}

// Register adds the time at which this process's certificate expires, if it has one.
func (n *Net) Register(metrics prometheus.Registerer) {
	if n.keys == nil {
		return
	}
	metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "plimsoll_certificate_expiry_timestamp_seconds", Help: "When the certificate in --tls-dir expires.",
	}, func() float64 {
		config, _ := n.keys.current() // it has loaded before
		return float64(config.Certificates[0].Leaf.NotAfter.Unix())
	}))
}
