// Package link connects Plimsoll's processes: JSON over HTTP and streams of frames on one port,
// under mutual TLS unless the address is a Unix socket or the operator has said otherwise.
package link

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/localuser"
)

const dialTimeout = 5 * time.Second

// LoopbackVariable allows TCP without TLS on loopback, if it is true in the environment. It does nothing else that Insecure does.
// That saves certificates on one machine. It is off because any user of the machine can then listen on a stopped service's
// port, and take events or give false ones. Set it where every user is trusted. See journal/1351-no-plain-tcp-by-default.md.
const LoopbackVariable = "PLIMSOLL_INSECURE_LOOPBACK"

// Options say how a process connects.
type Options struct {
	TLSDir   string // holds ca.pem, cert.pem and key.pem; empty for no TLS
	Cell     string // if set, a replica whose certificate names another cell is refused
	Insecure bool   // allow TCP without TLS

	// A loopback port with no TLS admits root, this process's user and the group plimsoll, unless Insecure is set.
	LocalGroup   string // a further group to admit
	AnyLocalUser bool   // admit every user, to a port that serves only monitoring

	MaxConnections  int64 // on each listener; more are closed at once. Zero means 32,768.
	ServerRole      Role  // what a server's certificate must be for. Empty means Replica.
	OtherServerRole Role  // a second role that a server may have, as a biller may be a reader or an operator

	// Dial and WrapListener replace the network under TLS. Both may be nil.
	// A wrapped connection can be parked only if it has a method NetConn, as tls.Conn does.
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
	handshakes handshakeQueues
}

// New loads the certificates, if there are any.
func New(options Options) (*Net, error) {
	n := &Net{options: options, beat: clock.NewBeat(), lapses: new(lapses), dates: &dates{began: time.Now()}, servers: &serverKeys{byAddr: map[string][2]string{}}}
	n.handshakes = newHandshakeQueues(handshakeSlots)
	var err error
	if n.localUsers, err = localuser.NewPolicy(options.LocalGroup); err != nil {
		return nil, err
	}
	if options.Dial == nil {
		n.options.Dial = dial
	}
	if options.TLSDir != "" {
		n.keys = newKeyring(options.TLSDir)
		n.SetCell(options.Cell)
		n.reviewer = &reviewer{beat: n.beat, keys: n.keys, dates: n.dates, open: map[*reviewedConn]*admission{}}
		if _, err := n.keys.current(); err != nil {
			return nil, err
		}
	}
	// connect does the handshake, so that each connection uses the newest certificates.
	connect := func(ctx context.Context, _, host string) (net.Conn, error) {
		return n.connect(ctx, addrOfURLHost(host))
	}
	n.client = &http.Client{Transport: &http.Transport{
		DialContext: connect, DialTLSContext: connect, MaxIdleConnsPerHost: 16, IdleConnTimeout: idleTimeout / 2,
	}}
	return n, nil
}

// Beat is when the Net reviews its connections. Other periodic work that keeps to it costs no further wake-up.
func (n *Net) Beat() clock.Beat { return n.beat }

// Allow refuses an address at which nothing would show who is listening.
func (n *Net) Allow(addr string) error {
	plainLoopback, _ := strconv.ParseBool(os.Getenv(LoopbackVariable)) // anything else is refused below, with the remedy
	switch {
	case IsSocket(addr) && n.keys != nil:
		return cell.Errorf(cell.Forbidden, "%s is a Unix socket, which has no TLS: give host:port, or leave out --tls-dir", addr)
	case IsSocket(addr), n.keys != nil, n.options.Insecure, plainLoopback && IsLoopback(addr):
		return nil
	case IsLoopback(addr):
		return cell.Errorf(cell.Forbidden, "%s has no TLS, so any user of this machine could pose as its service: give --tls-dir, or use a Unix socket; "+
			"if you trust every user, set %s=true, or give --insecure", addr, LoopbackVariable)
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
	if err != nil || n.keys == nil {
		return conn, err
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

// Refuses reports whether the machine at addr says that nothing listens there.
func (n *Net) Refuses(ctx context.Context, addr string) bool {
	if n.Allow(addr) != nil {
		return false
	}
	conn, err := n.options.Dial(ctx, addr)
	if err == nil {
		_ = conn.Close() // nothing was sent
	}
	return errors.Is(err, syscall.ECONNREFUSED)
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
