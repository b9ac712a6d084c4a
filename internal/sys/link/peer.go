package link

import (
	"crypto/x509"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
)

// Role is what a certificate allows. It is the subject's organizational unit.
type Role string

// The roles.
const (
	Replica  Role = "replica"
	Host     Role = "host"
	Reader   Role = "reader"
	Operator Role = "operator"
	// Biller is a Reader that also speaks for a billing database. Its certificate is a reader's with BillerURI,
	// so whatever takes a reader's takes it.
	Biller Role = "biller"
	// Anyone is the caller on a connection without TLS. No certificate gives this role.
	Anyone Role = "anyone"
)

// Roles are those that an organizational unit can give.
var Roles = []Role{Replica, Host, Reader, Operator}

// BillerURI is the alternative name that makes a reader's certificate a biller's.
var BillerURI = url.URL{Scheme: "plimsoll", Host: "role", Path: "/biller"}

// Peer is the other end of a connection.
type Peer struct {
	Role Role
	Name string // the certificate's common name; without TLS, the IP address
	// Bills says that a Reader is also a Biller.
	Bills bool
}

// PeerAs returns the holder of a certificate that was issued for a role, which may be Biller.
func PeerAs(role Role, name string) Peer {
	if role == Biller {
		return Peer{Role: Reader, Name: name, Bills: true}
	}
	return Peer{Role: role, Name: name}
}

func (p Peer) String() string {
	if p.Bills {
		return fmt.Sprintf("%s %q", Biller, p.Name)
	}
	return fmt.Sprintf("%s %q", p.Role, p.Name)
}

// SameHolder reports whether two certificates are for one holder. A biller is the same as the reader of its name.
func (p Peer) SameHolder(other Peer) bool { return p.Role == other.Role && p.Name == other.Name }

// Is reports whether the peer may act in one of the roles.
func (p Peer) Is(roles ...Role) bool {
	return p.Role == Anyone || slices.Contains(roles, p.Role) || p.Bills && slices.Contains(roles, Biller)
}

// PeerOfCertificate returns whom a certificate is for.
func PeerOfCertificate(cert *x509.Certificate) Peer {
	peer := Peer{Role: "unknown role", Name: cert.Subject.CommonName}
	if units := cert.Subject.OrganizationalUnit; len(units) == 1 && slices.Contains(Roles, Role(units[0])) {
		// In a request, an empty name stands for every host.
		if role := Role(units[0]); role != Host || peer.Name != "" {
			peer.Role = role
		}
	}
	peer.Bills = peer.Role == Reader && slices.ContainsFunc(cert.URIs, func(uri *url.URL) bool { return uri.String() == BillerURI.String() })
	return peer
}

// PeerOf returns who made the request.
func PeerOf(r *http.Request) Peer {
	if r.TLS == nil {
		return Peer{Role: Anyone, Name: hostOf(r.RemoteAddr)}
	}
	if caller, ok := r.Context().Value(callerKey{}).(Peer); ok {
		return caller
	}
	return PeerOfCertificate(r.TLS.PeerCertificates[0])
}

// Require refuses callers that have none of the roles.
func Require(next http.HandlerFunc, roles ...Role) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if peer := PeerOf(r); !peer.Is(roles...) {
			httpapi.Fail(w, cell.Errorf(cell.Forbidden, "%s %s needs a certificate with a role in %v, and this one is for %s", r.Method, r.URL.Path, roles, peer))
			return
		}
		next(w, r)
	}
}
