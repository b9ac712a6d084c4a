package link

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/localuser"
)

// monitoringPaths have no events and change nothing. Monitoring runs as a user of its own, so every user may get them.
var monitoringPaths = []string{"/metrics", "/healthz", "/readyz"}

// refuseOtherUsers closes a loopback port with no TLS to the machine's other users. The user is
// looked up once for each connection.
func (s *serving) refuseOtherUsers(r *http.Request, conn *meteredConn) error {
	options := s.net.options
	if !s.loopback || r.TLS != nil || options.Insecure || options.AnyLocalUser || conn.userAdmitted {
		return nil
	}
	if slices.Contains(monitoringPaths, r.URL.Path) {
		return nil
	}
	client, isTCP := conn.RemoteAddr().(*net.TCPAddr)
	if !isTCP { // a simulated network, within this process
		return nil
	}
	server := conn.LocalAddr().(*net.TCPAddr)
	if err := s.net.localUsers.Admit(client.AddrPort(), server.AddrPort()); err != nil {
		return cell.Errorf(cell.Forbidden, "%s has no TLS, and %v: run this as root, as the service's user, or as a user whom /etc/group lists in the group %s "+
			"or in the service's --allow-group (an agent's --socket-group); a port does not show a process's own groups, as an agent's Unix socket does", server, err, localuser.ServiceGroup)
	}
	conn.userAdmitted = true
	return nil
}

// refuseImpostor closes a connection with no TLS to a loopback port that another user has taken from a packaged service.
func (n *Net) refuseImpostor(ctx context.Context, conn net.Conn) (net.Conn, error) {
	server, isTCP := conn.RemoteAddr().(*net.TCPAddr)
	if !isTCP || n.options.Insecure {
		return conn, nil
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	err := n.localUsers.Trust(ctx, conn.LocalAddr().(*net.TCPAddr).AddrPort(), server.AddrPort())
	if errors.Is(err, localuser.ErrNotAService) {
		err = cell.Errorf(cell.Forbidden, "%s has no TLS, and %v: if that user is meant to run the service, add it to the group %s, or give --insecure",
			server, err, localuser.ServiceGroup)
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}
