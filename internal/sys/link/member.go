package link

import (
	"context"
	"crypto/x509"
	"net/http"
	"net/url"
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
)

// A replica that forwards a request names its caller in this header. A reply has callerRefused in it
// if the replica may not do that.
const callerHeader, callerRefused = "Plimsoll-Caller", "refused"

type callerKey struct{}

// Members tells a cell's replicas from others. Cells share a CA and may share a machine, so neither a
// role nor a name does that. A member has the key that serves at one of the cell's addresses.
type Members struct {
	net   *Net
	addrs func() []string
}

// Members follows the addresses that addrs gives.
func (n *Net) Members(addrs func() []string) Members { return Members{n, addrs} }

func (m Members) include(ctx context.Context, cert *x509.Certificate) bool {
	if checkCell(cert, m.net.keys.wantedCell()) != nil {
		return false
	}
	addrs := slices.DeleteFunc(slices.Clone(m.addrs()), func(addr string) bool { return !isReplicaAt(cert, addr) })
	if slices.ContainsFunc(addrs, func(addr string) bool { return m.net.servers.had(addr, cert) }) {
		return true
	}
	// It may have a new key. The look has as long as any dial, and an address that hangs delays no other.
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	found := make(chan bool, len(addrs))
	for _, addr := range addrs {
		go func() {
			if conn, err := m.net.connect(ctx, addr); err == nil {
				_ = (&Conn{socket: conn}).Close() // the handshake was all that was needed
			}
			found <- m.net.servers.had(addr, cert)
		}()
	}
	for range addrs {
		if <-found {
			return true
		}
	}
	return false
}

// serverKeys has the keys that this process found at the addresses that it dialled. It keeps the last
// two of each, as connections from before a renewal stay open.
type serverKeys struct {
	mu     sync.Mutex
	byAddr map[string][2]string
}

func (s *serverKeys) note(addr string, cert *x509.Certificate) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if key, last := string(cert.RawSubjectPublicKeyInfo), s.byAddr[addr][0]; key != last {
		s.byAddr[addr] = [2]string{key, last}
	}
}

func (s *serverKeys) had(addr string, cert *x509.Certificate) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	keys := s.byAddr[addr]
	return slices.Contains(keys[:], string(cert.RawSubjectPublicKeyInfo))
}

// Forwardable is Require for a route that a member may ask for in its caller's name.
func (m Members) Forwardable(next http.HandlerFunc, roles ...Role) http.HandlerFunc {
	direct := Require(next, roles...)
	forwarded := m.require(func(w http.ResponseWriter, r *http.Request) {
		named, _ := url.ParseQuery(r.Header.Get(callerHeader)) // what does not parse has no role
		caller := Peer{Role: Role(named.Get("role")), Name: named.Get("name"), Bills: named.Get("bills") == "true"}
		if !PeerOf(r).MayName(caller) {
			httpapi.Fail(w, cell.Errorf(cell.Forbidden, "no certificate gives the role %.40q", caller.Role))
			return
		}
		direct(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, caller)))
	})
	return func(w http.ResponseWriter, r *http.Request) {
		if r.TLS != nil && r.Header.Get(callerHeader) != "" {
			forwarded(w, r)
		} else {
			direct(w, r)
		}
	}
}

// MayName reports whether a member can have had such a caller. Under TLS none is Anyone.
func (p Peer) MayName(caller Peer) bool {
	return p.Role == Anyone || slices.Contains(Roles, caller.Role)
}

// Handle serves a stream to members only.
func (m Members) Handle(mux *http.ServeMux, service string, serve func(context.Context, *Conn, Peer)) {
	mux.HandleFunc("GET "+streamPath+service, m.require(upgradeTo(serve)))
}

func (m Members) require(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.TLS != nil && !m.include(r.Context(), r.TLS.PeerCertificates[0]) {
			w.Header().Set("Connection", "close") // a new one may have a newer key
			w.Header().Set(callerHeader, callerRefused)
			httpapi.Fail(w, cell.Errorf(cell.Forbidden, "only a replica of this cell may speak for another caller, and this is %v", PeerOf(r)))
			return
		}
		next(w, r)
	}
}

// MayBeFrom reports whether the other end has a certificate for a replica at addr. Without TLS anyone may be.
func (c *Conn) MayBeFrom(addr string) bool {
	cert := c.certificate()
	return cert == nil || isReplicaAt(cert, addr)
}

func isReplicaAt(cert *x509.Certificate, addr string) bool {
	return PeerOfCertificate(cert).Role == Replica && cert.VerifyHostname(hostOf(addr)) == nil
}
