package link

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Use is what a process needs its certificate for. The zero value is any connection to a replica.
type Use struct {
	Roles  []Role // it must have one of these, if there are any
	Host   string // the name that it must have, if its role is Host
	Serves bool   // it is shown to clients
	Addr   string // who reach it there, if that is known
}

// CheckCertificate returns why a peer with the same CA would refuse this process's certificate,
// if it has one.
func (n *Net) CheckCertificate(use Use) error {
	if n.keys == nil {
		return nil
	}
	config, _ := n.keys.current() // it has loaded before
	chain := ownChain(config)
	revoked := config.VerifyConnection(tls.ConnectionState{PeerCertificates: chain})
	if err := cmp.Or(use.check(chain, config.RootCAs, time.Now()), revoked); err != nil {
		return fmt.Errorf("%s: %w", FileIn(n.keys.dir, CertFile), err)
	}
	return nil
}

func (use Use) check(chain []*x509.Certificate, roots *x509.CertPool, now time.Time) error {
	leaf := chain[0]
	if end, genuine := expiry(chain, roots); genuine && now.After(end) {
		return fmt.Errorf("it, or a certificate that signed it, expired at %s: renew it with `plimsoll certs issue`", end.UTC().Format(time.RFC3339))
	}
	if _, err := verifyChain(chain, roots, now, x509.ExtKeyUsageClientAuth); err != nil {
		return fmt.Errorf("it is not valid under %s: %w", CAFile, err)
	}
	own := PeerOfCertificate(leaf)
	if len(use.Roles) > 0 && !own.Is(use.Roles...) {
		return fmt.Errorf("it is for %v, and this command needs the role %s", own, use.Roles[0])
	}
	if use.Host != "" && own.Role == Host && own.Name != use.Host {
		return fmt.Errorf("it is for %v, and --host is %q", own, use.Host)
	}
	if !use.Serves {
		return nil
	}
	if _, err := verifyChain(chain, roots, now, x509.ExtKeyUsageServerAuth); err != nil {
		return fmt.Errorf("a port cannot be served with it: issue it again with --addr (%w)", err)
	}
	if use.Addr == "" {
		return nil
	}
	return leaf.VerifyHostname(hostOf(use.Addr))
}

// ownChain returns the certificates in CertFile, up to any that cannot be parsed.
func ownChain(config *tls.Config) []*x509.Certificate {
	pair := config.Certificates[0]
	chain := []*x509.Certificate{pair.Leaf}
	for _, der := range pair.Certificate[1:] {
		cert, err := x509.ParseCertificate(der)
		if err != nil {
			break
		}
		chain = append(chain, cert)
	}
	return chain
}

// verifyChain returns the paths from a leaf, through the certificates that follow it, to the roots.
func verifyChain(chain []*x509.Certificate, roots *x509.CertPool, at time.Time, usage x509.ExtKeyUsage) ([][]*x509.Certificate, error) {
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), CurrentTime: at, KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, cert := range chain[1:] {
		options.Intermediates.AddCert(cert)
	}
	return chain[0].Verify(options)
}

// expiry returns when the first certificate on a leaf's most lasting path to the roots expires, or
// expired. If there never was such a path, it is not genuine, and the time is that of the chain alone.
func expiry(chain []*x509.Certificate, roots *x509.CertPool) (end time.Time, genuine bool) {
	// A path that has expired was valid at its end, or else at the leaf's start if a root ended it.
	for _, at := range []time.Time{time.Now(), firstEnd(chain), chain[0].NotBefore} {
		paths, err := verifyChain(chain, roots, at, x509.ExtKeyUsageAny)
		if err == nil {
			return lastingEnd(paths), true
		}
	}
	return firstEnd(chain), false
}

func lastingEnd(paths [][]*x509.Certificate) time.Time {
	return firstEnd(slices.MaxFunc(paths, func(a, b []*x509.Certificate) int { return firstEnd(a).Compare(firstEnd(b)) }))
}

func firstEnd(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

// Expiry returns when this process's certificate stops being valid. It is zero without one.
func (n *Net) Expiry() time.Time {
	if n.keys == nil {
		return time.Time{}
	}
	config, _ := n.keys.current() // it has loaded before
	end, _ := expiry(ownChain(config), config.RootCAs)
	return end
}

// Register adds the metrics of this process's TLS directory, if it has one.
func (n *Net) Register(metrics prometheus.Registerer) {
	if n.keys == nil {
		return
	}
	metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "plimsoll_certificate_expiry_timestamp_seconds", Help: "When the certificate in --tls-dir, or one that signed it, expires.",
	}, func() float64 { return float64(n.Expiry().Unix()) }))
	metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "plimsoll_tls_directory_loaded", Help: "1 unless a file in --tls-dir cannot be read or is damaged.",
	}, func() float64 {
		if n.TLSFault() != nil {
			return 0
		}
		return 1
	}))
}
