package link

import (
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
