package agent

import (
	"cmp"
	"fmt"
	"net"
	"os/user"
	"path/filepath"
	"strings"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// SocketName is the agent's socket in its journal's directory.
const SocketName = "agent.sock"

// IsPath tells a socket's path from a host:port.
func IsPath(addr string) bool { return strings.Contains(addr, "/") || !strings.Contains(addr, ":") }

// CheckSocket refuses a Config's Listen, Dir and SocketGroup if no such socket could be made.
func CheckSocket(addr, dir, group string) (err error) {
	switch addr = cmp.Or(addr, filepath.Join(dir, SocketName)); {
	case !IsPath(addr):
	case len(addr) > link.MaxSocketPathBytes:
		err = fmt.Errorf("the socket's path %s is over %d bytes: give a shorter one with --listen", addr, link.MaxSocketPathBytes)
	case group != "":
		_, err = user.LookupGroup(group)
	}
	return err
}

// listen opens a port, or a socket that may be in the journal's directory.
func listen(network *link.Net, addr, dir, group string) (net.Listener, error) {
	switch err := CheckSocket(addr, dir, group); {
	case err != nil:
		return nil, err
	case !IsPath(addr):
		return network.Listen(addr)
	case strings.HasPrefix(addr, "@"):
		addr = "./" + addr // an abstract socket would be open to everyone
	}
	if err := (disk.OS{}).MkdirAll(dir); err != nil {
		return nil, err
	}
	var l net.Listener
	err := disk.WithSpareInode(disk.OS{}, dir, func() (err error) {
		l, err = link.ListenSocket(addr, group)
		return err
	})
	return l, err
}
