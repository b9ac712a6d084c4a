// Package link connects Plimsoll's processes: JSON over HTTP and streams of frames on one port,
// under mutual TLS unless the address is loopback or the operator has said otherwise.
package link

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/localuser"
)

const dialTimeout = 5 * time.Second

// Options say how a process connects.
type Options struct {
	TLSDir   string // holds ca.pem, cert.pem and key.pem; empty for no TLS
	Insecure bool   // without TLS, allow addresses other than loopback

	// A loopback port with no TLS admits root, this process's user and the group plimsoll, unless Insecure is set.
	LocalGroup   string // a further group to admit
	AnyLocalUser bool   // admit every user, to a port that serves only monitoring

	MaxConnections  int64 // on each listener; more are closed at once. Zero means 32,768.
	ServerRole      Role  // what a server's certificate must be for. Empty means Replica.
	OtherServerRole Role  // a second role that a server may have, as a biller may be a reader or an operator

	// Dial and WrapListener replace the network under TLS. Both may be nil.
	Dial         func(ctx context.Context, addr string) (net.Conn, error)
	WrapListener func(net.Listener) net.Listener
}

// Net is one process's way onto the network.
type Net struct {
	options  Options
	keys     *keyring // nil without TLS
	client   *http.Client
	lapses   *lapses
	dates    *dates
	reviewer *reviewer // nil without TLS
	servers  *serverKeys
	rank     Rank
	beat     clock.Beat

	localUsers localuser.Policy
}

// New loads the certificates, if there are any.
func New(options Options) (*Net, error) {
	n := &Net{options: options, beat: clock.NewBeat(), lapses: new(lapses), dates: &dates{began: time.Now()}, servers: &serverKeys{byAddr: map[string][2]string{}}}
	var err error
	if n.localUsers, err = localuser.NewPolicy(options.LocalGroup); err != nil {
		return nil, err
	}
	if options.Dial == nil {
		n.options.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			return (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", addr)
		}
	}
	if options.TLSDir != "" {
		n.keys = newKeyring(options.TLSDir)
		n.reviewer = &reviewer{beat: n.beat, keys: n.keys, dates: n.dates, open: map[*reviewedConn]*admission{}}
		if _, err := n.keys.current(); err != nil {
			return nil, err
		}
	}
	// connect does the handshake, so that each connection uses the newest certificates.
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) { return n.connect(ctx, addr) }
	n.client = &http.Client{Transport: &http.Transport{
		DialContext: dial, DialTLSContext: dial, MaxIdleConnsPerHost: 16, IdleConnTimeout: idleTimeout / 2,
	}}
	return n, nil
}

// Beat is when the Net reviews its connections. Other periodic work that keeps to it costs no further wake-up.
func (n *Net) Beat() clock.Beat { return n.beat }

// Allow refuses an address that would be neither loopback nor secured.
func (n *Net) Allow(addr string) error {
	if n.keys != nil || n.options.Insecure || IsLoopback(addr) {
		return nil
	}
	return cell.Errorf(cell.Forbidden, "%s is not a loopback address: give --tls-dir for mutual TLS, or --insecure to go without", addr)
}

// IsLoopback reports whether a host, with or without a port, is this machine by definition.
func IsLoopback(addr string) bool {
	host := hostOf(addr)
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

func hostOf(addr string) string {
	if host, _, err := net.SplitHostPort(addr); err == nil {
		return host
	}
	return strings.Trim(addr, "[]")
}

func (n *Net) connect(ctx context.Context, addr string) (net.Conn, error) {
	if err := n.Allow(addr); err != nil {
		return nil, err
	}
	conn, err := n.options.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	if n.keys == nil {
		return n.refuseImpostor(ctx, conn)
	}
	config, err := n.keys.clientConfig(hostOf(addr), cmp.Or(n.options.ServerRole, Replica), n.options.OtherServerRole)
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	if n.rank != FirstRank {
		config.NextProtos = []string{string(n.rank)}
	}
	reviewed := &reviewedConn{Conn: conn, by: n.reviewer}
	secured := tls.Client(reviewed, reviewed.secure(config, false))
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = reviewed.Close() // the handshake's error says more
		return nil, err
	}
	n.servers.note(addr, secured.ConnectionState().PeerCertificates[0])
	return secured, nil
}

// unreachable gives a failure to reach addr its code: Forbidden if the certificates are at fault.
func (n *Net) unreachable(addr string, err error) error {
	if coded, ok := errors.AsType[*cell.Error](err); ok {
		return coded
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	op, ok := errors.AsType[*net.OpError](err)
	refused := ok && op.Op == "remote error"
	if refused && strings.Contains(op.Err.Error(), "certificate") { // crypto/tls gives an alert only as text
		renewalOf(n.options.TLSDir).refused.Store(true)
	}
	if untrusted || refused {
		return cell.Errorf(cell.Forbidden, "%s: %v", addr, err)
	}
	if _, ok := errors.AsType[tls.RecordHeaderError](err); ok || errors.Is(err, http.ErrSchemeMismatch) {
		return cell.Errorf(cell.Forbidden, "%s does not use TLS, and --tls-dir was given", addr)
	}
	return cell.Errorf(cell.Unavailable, "%s: %v", addr, err)
}
